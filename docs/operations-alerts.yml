# Prometheus rules for a cluster. Scrape each node's --listen-ops under the job "regioncheck".
groups:
  - name: regioncheck
    rules:
      - alert: RegioncheckNodeDown
        expr: up{job="regioncheck"} == 0 or regioncheck_node_ready == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. See regioncheck status."
      - alert: RegioncheckWorkerFailing
        expr: increase(regioncheck_worker_failures_total[10m]) > 2
        annotations:
          summary: "{{ $labels.instance }} keeps losing the process that serves reads. Its log says why."
      - alert: RegioncheckNodeNotCheckingIn
        expr: time() - regioncheck_node_check_in_timestamp_seconds > 60
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} reaches no coordinator, so it hears of no revocation."
      - alert: RegioncheckCertificateNotRenewed
        expr: regioncheck_node_certificate_expiry_timestamp_seconds - time() < 150 * 86400
        annotations:
          summary: "{{ $labels.instance }} should have renewed its certificate a month ago. Is its credentials folder writable?"
      - alert: RegioncheckPublicCertificateExpiring
        expr: regioncheck_node_public_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        annotations:
          summary: "The --tls-cert of {{ $labels.instance }} has expired, or will within two days. Renew its files."
      - alert: RegioncheckRefusingChecks
        expr: |
          sum by (result) (rate(regioncheck_asks_total{result=~"overloaded|no_coverage|unavailable"}[5m]))
            / ignoring (result) group_left sum(rate(regioncheck_asks_total{result!="unauthorized"}[5m])) > 0.01
        for: 5m
        annotations:
          summary: "Over 1% of requests for a challenge get {{ $labels.result }}."
      - alert: RegioncheckRegionUncovered
        expr: sum by (region) (rate(regioncheck_verdicts_total{reason="verifiers_down"}[5m])) > 0
        for: 5m
        annotations:
          summary: "Nobody can be confirmed in {{ $labels.region }}, because verifiers are down."
      - alert: RegioncheckSlowVerdicts
        expr: histogram_quantile(0.99, sum by (le) (rate(regioncheck_submission_seconds_bucket[5m]))) > 0.1
        for: 5m
        annotations:
          summary: "The p99 of submissions is over 100 ms. Look at regioncheck_ledger_sync_seconds."
      - alert: RegioncheckDiskFailing
        expr: increase(regioncheck_ledger_disk_failures_total[10m]) > 0 or increase(regioncheck_ledger_damaged_entries_total[10m]) > 0
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or corrupt."
      - alert: RegioncheckPackLost
        expr: regioncheck_ledger_lost_packs > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has found old verdicts missing or altered, and no replica has a copy. Its log names the pack."
      - alert: RegioncheckArchiveFailing
        expr: regioncheck_ledger_archive_failing > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} cannot reach, write or purge the archive. `regioncheck status` says why."
      - alert: RegioncheckArchiveLate
        expr: regioncheck_ledger_archive_wait_seconds > 1800
        annotations:
          summary: "{{ $labels.instance }} has a pack that has waited half an hour for the archive, so its disk is filling."
      - alert: RegioncheckPurgeLate
        expr: regioncheck_ledger_pending_removals > 0
        for: 1d
        annotations:
          summary: "{{ $labels.instance }} has had erased or expired data to purge for a day."
      - alert: RegioncheckStorageFailing
        expr: increase(regioncheck_ledger_storage_failures_total[5m]) > 0
        for: 30m
        annotations:
          summary: "{{ $labels.instance }} cannot {{ $labels.work }}. Its log says why."
      - alert: RegioncheckVerifierStalling
        expr: increase(regioncheck_verifier_stalls_total[10m]) > 10
        annotations:
          summary: "{{ $labels.instance }} keeps stalling, which voids its reports. Give it a core of its own."
      - alert: RegioncheckVerifierUnreachable
        expr: max by (verifier, route, cause) (regioncheck_verifier_route_failing{cause!="untested"}) == 1
        for: 30s
        annotations:
          summary: "Provers cannot use {{ $labels.verifier }} by {{ $labels.route }}: {{ $labels.cause }}. See regioncheck status."
      - alert: RegioncheckRouteUntested
        expr: count by (instance, route) (regioncheck_verifier_route_failing{cause="untested"}) > 0
        for: 1h
        annotations:
          summary: "{{ $labels.instance }} has no network for {{ $labels.route }}, so it would not notice a verifier failing there."
      - alert: RegioncheckFewVerifiers
        expr: |
          sum by (instance) (regioncheck_verifiers{state="in_service"})
            / sum by (instance) (regioncheck_verifiers{state!="draining"}) < 0.9
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} has under 90% of the verifiers in service. See regioncheck status."
      - alert: RegioncheckRegionNotSurrounded
        expr: min by (region) (regioncheck_region_surrounded == 0 and max_over_time(regioncheck_region_surrounded[7d]) == 1)
        for: 30s
        annotations:
          summary: "{{ $labels.region }} has stopped being surrounded, so nobody can be confirmed there."
      - alert: RegioncheckRegionHasNoVerifierInside
        expr: min by (region) (regioncheck_region_anchored == 0 and max_over_time(regioncheck_region_anchored[7d]) == 1)
        for: 30s
        annotations:
          summary: "{{ $labels.region }} has lost its last verifier inside, so nobody can be confirmed there."
      - record: regioncheck:verdicts:rate5m
        expr: sum by (tenant, region) (rate(regioncheck_verdicts_total[5m]))
      - record: regioncheck:confirmed_share:5m
        expr: |
          (sum by (tenant, region) (rate(regioncheck_verdicts_total{outcome="CONFIRMED"}[5m])) or 0 * regioncheck:verdicts:rate5m)
            / (regioncheck:verdicts:rate5m > 0.1)
      - alert: RegioncheckFewerConfirmed
        expr: regioncheck:confirmed_share:5m < 0.75 * avg_over_time(regioncheck:confirmed_share:5m[1d]) or regioncheck:confirmed_share:5m == 0
        for: 2m
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of {{ $labels.tenant }}'s checks in {{ $labels.region }} are confirmed."
      - alert: RegioncheckDiskFilling
        expr: |
          regioncheck_ledger_disk_free_bytes <= 0.1 * regioncheck_ledger_disk_size_bytes
            or predict_linear(regioncheck_ledger_disk_free_bytes[1d], 7 * 86400) < 0
        for: 10m
        annotations:
          summary: "The disk of {{ $labels.instance }} is 90% full, or will be full within a week."
      - alert: RegioncheckClockOffset
        expr: abs(regioncheck_node_time_seconds - timestamp(regioncheck_node_time_seconds)) > 1
        for: 5m
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a second from Prometheus's. Is its time daemon running?"
