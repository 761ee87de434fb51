# Prometheus rules for one cluster. operations-prometheus.yml loads them.
# An alert of the severity "page" needs somebody now. One of the severity "ticket" can wait for working hours.
groups:
  - name: regioncheck-outages
    interval: 5s
    rules:
      - alert: RegioncheckNoLeader
        expr: absent(regioncheck_ledger_leader == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#no-quorum
          summary: "The ledger has no leader, so every check fails."
      - alert: RegioncheckNoCoordinator
        expr: absent(regioncheck_node_ready == 1 and on (instance) regioncheck_node_info{role="coordinator"})
        for: 10s
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-node-is-down
          summary: "No coordinator is ready, so every check fails."
      # Only coordinators count missed checks, so nothing is known of a time when none was ready, or when Prometheus was not
      # looking. An outage can also fit between two scrapes, and then shows only as a restart of every coordinator.
      - record: regioncheck:seconds_since_evaluation
        expr: time() - max_over_time(regioncheck:evaluated_at[1h])
      - record: regioncheck:evaluated_at
        expr: vector(time())
      - record: regioncheck:uncounted_seconds
        expr: |
          regioncheck:seconds_since_evaluation > 60
            or regioncheck:seconds_since_evaluation unless on () (
              regioncheck_node_ready == 1 and on (instance) regioncheck_node_info{role="coordinator"}
                unless on (instance) changes(process_start_time_seconds[20s]) > 0)
            or vector(0)
  - name: regioncheck
    rules:
      # A check is missed if it is refused, fails, or waits over a second for its verdict. The budget is 100 in a million.
      - record: regioncheck:missed:rate2m
        expr: |
          (sum(rate(regioncheck_missed_total[2m])) or vector(0))
            + sum(rate(regioncheck_submission_seconds_count[2m])) - sum(rate(regioncheck_submission_seconds_bucket{le="1.024"}[2m]))
      - record: regioncheck:asks:rate2m
        expr: sum(rate(regioncheck_asks_total{result=~"ok|overloaded|no_coverage|unavailable"}[2m]))
      - alert: RegioncheckBudgetBurningFast
        expr: |
          sum_over_time(regioncheck:missed:rate2m[1h]) / sum_over_time(regioncheck:asks:rate2m[1h]) > 14.4e-4
            and regioncheck:missed:rate2m / regioncheck:asks:rate2m > 14.4e-4
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#checks-are-missed
          summary: "Checks are being missed, and the last hour has spent over 2% of a month's error budget."
      - alert: RegioncheckBudgetBurning
        expr: |
          sum_over_time(regioncheck:missed:rate2m[1d]) / sum_over_time(regioncheck:asks:rate2m[1d]) > 3e-4
            and sum_over_time(regioncheck:missed:rate2m[2h]) / sum_over_time(regioncheck:asks:rate2m[2h]) > 3e-4
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#checks-are-missed
          summary: "Checks are being missed, and the last day has spent over 10% of a month's error budget."
      # Probers see what coordinators cannot count: a dead balancer, blocked provers, or no coordinator at all.
      - record: regioncheck:probes_missed:ratio1h
        expr: sum(increase(regioncheck_probe_checks_total{result!="ok"}[1h])) / sum(increase(regioncheck_probe_checks_total[1h]))
      - record: regioncheck:probes_missed:ratio1d
        expr: sum(increase(regioncheck_probe_checks_total{result!="ok"}[1d])) / sum(increase(regioncheck_probe_checks_total[1d]))
      # A prober makes few checks, so each alert also needs more misses than one hiccup gives.
      - alert: RegioncheckProbesMissedFast
        expr: regioncheck:probes_missed:ratio1h > 14.4e-4 and sum(increase(regioncheck_probe_checks_total{result!="ok"}[2m])) > 5
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#checks-are-missed
          summary: "Whole checks are being missed, and the last hour has spent over 2% of a month's error budget."
      - alert: RegioncheckProbesMissed
        expr: regioncheck:probes_missed:ratio1d > 3e-4 and sum(increase(regioncheck_probe_checks_total{result!="ok"}[2h])) > 5
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#checks-are-missed
          summary: "Whole checks are being missed, and the last day has spent over 10% of a month's error budget."
      - record: regioncheck:replica_failure_tolerance
        expr: sum(regioncheck_ledger_ready and regioncheck_ledger_quorum > 0) - max(regioncheck_ledger_quorum)
      - record: regioncheck:coordinator_failure_tolerance
        expr: sum(regioncheck_node_ready and on (instance) regioncheck_node_info{role="coordinator"}) - 1
      - alert: RegioncheckNoReplicaToSpare
        expr: regioncheck:replica_failure_tolerance == 0 and on () regioncheck_ledger_quorum > 1
        for: 10m
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#no-quorum
          summary: "If one more replica fails, every check will."
      - alert: RegioncheckNodeDown
        expr: up{job="regioncheck"} == 0 or regioncheck_node_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-node-is-down
          summary: "{{ $labels.instance }} is down or not ready. See regioncheck status."
      - alert: RegioncheckWorkerFailing
        expr: increase(regioncheck_worker_failures_total[10m]) > 2
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-node-is-down
          summary: "{{ $labels.instance }} keeps losing the process that serves reads. Its log says why."
      - alert: RegioncheckNodeNotCheckingIn
        expr: time() - regioncheck_node_check_in_timestamp_seconds > 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-node-is-down
          summary: "{{ $labels.instance }} reaches no coordinator, so it hears of no revocation."
      - alert: RegioncheckCertificateNotRenewed
        expr: regioncheck_node_certificate_expiry_timestamp_seconds - time() < 150 * 86400
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#certificates-and-clocks
          summary: "{{ $labels.instance }} should have renewed its certificate a month ago. Is its credentials folder writable?"
      - alert: RegioncheckPublicCertificateExpiring
        expr: regioncheck_node_public_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#certificates-and-clocks
          summary: "The --tls-cert of {{ $labels.instance }} has expired, or will within two days. Renew its files."
      - alert: RegioncheckRefusingChecks
        expr: |
          sum by (result) (rate(regioncheck_asks_total{result=~"overloaded|no_coverage|unavailable"}[5m]))
            / ignoring (result) group_left sum(rate(regioncheck_asks_total{result!="unauthorized"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#checks-are-missed
          summary: "Over 1% of requests for a challenge get {{ $labels.result }}."
      - alert: RegioncheckRegionUncovered
        expr: sum by (region) (rate(regioncheck_verdicts_total{reason="verifiers_down"}[5m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
          summary: "Nobody can be confirmed in {{ $labels.region }}, because verifiers are down."
      - alert: RegioncheckSlowVerdicts
        expr: histogram_quantile(0.99, sum by (le) (rate(regioncheck_submission_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#checks-are-missed
          summary: "The p99 of submissions is over 100 ms. Look at the stages of a check."
      - alert: RegioncheckDiskFailing
        expr: increase(regioncheck_ledger_disk_failures_total[10m]) > 0 or increase(regioncheck_ledger_damaged_entries_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "The disk of {{ $labels.instance }} is full, failing or corrupt."
      - alert: RegioncheckPackLost
        expr: regioncheck_ledger_lost_packs > 0
        for: 5m
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "{{ $labels.instance }} has found old verdicts missing or altered, and no replica has a copy. Its log names the pack."
      - alert: RegioncheckArchiveFailing
        expr: regioncheck_ledger_archive_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "{{ $labels.instance }} cannot reach, write or purge the archive. `regioncheck status` says why."
      - alert: RegioncheckArchiveLate
        expr: regioncheck_ledger_archive_wait_seconds > 1800
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "{{ $labels.instance }} has a pack that has waited half an hour for the archive, so its disk is filling."
      - alert: RegioncheckBackupLate
        expr: max(max_over_time(regioncheck_ledger_backup_age_seconds[1m])) > 10
        for: 3m
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "The bucket lacks the last {{ $value | humanizeDuration }} of verdicts, which would be lost with the replicas' disks."
      - alert: RegioncheckPurgeLate
        expr: regioncheck_ledger_pending_removals > 0
        for: 1d
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "{{ $labels.instance }} has had erased or expired data to purge for a day."
      - alert: RegioncheckStorageFailing
        expr: increase(regioncheck_ledger_storage_failures_total[5m]) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "{{ $labels.instance }} cannot {{ $labels.work }}. Its log says why."
      - alert: RegioncheckVerifierStalling
        expr: increase(regioncheck_verifier_stalls_total[10m]) > 10
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-verifier-is-unwell
          summary: "{{ $labels.instance }} keeps stalling, which voids its reports. Give it a core of its own."
      - alert: RegioncheckVerifierUnreachable
        expr: max by (verifier, route, cause) (regioncheck_verifier_route_failing{cause!="untested"}) == 1
        for: 30s
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-verifier-is-unwell
          summary: "Provers cannot use {{ $labels.verifier }} by {{ $labels.route }}: {{ $labels.cause }}. See regioncheck status."
      - alert: RegioncheckRouteUntested
        expr: count by (instance, route) (regioncheck_verifier_route_failing{cause="untested"}) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-verifier-is-unwell
          summary: "{{ $labels.instance }} has no network for {{ $labels.route }}, so it would not notice a verifier failing there."
      - alert: RegioncheckFewVerifiers
        expr: |
          sum by (instance) (regioncheck_verifiers{state="in_service"})
            / sum by (instance) (regioncheck_verifiers{state!="draining"}) < 0.9
        for: 2m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
          summary: "{{ $labels.instance }} has under 90% of the verifiers in service. See regioncheck status."
      - alert: RegioncheckRegionNotSurrounded
        expr: min by (region) (regioncheck_region_surrounded == 0 and max_over_time(regioncheck_region_surrounded[7d]) == 1)
        for: 30s
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
          summary: "{{ $labels.region }} has stopped being surrounded, so nobody can be confirmed there."
      - alert: RegioncheckRegionHasNoVerifierInside
        expr: min by (region) (regioncheck_region_anchored == 0 and max_over_time(regioncheck_region_anchored[7d]) == 1)
        for: 30s
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
          summary: "{{ $labels.region }} has lost its last verifier inside, so nobody can be confirmed there."
      # A prober need not be inside the regions that it checks.
      - record: regioncheck:verdicts:rate5m
        expr: sum by (tenant, region) (rate(regioncheck_verdicts_total{tenant!="regioncheck-probe"}[5m]))
      - record: regioncheck:confirmed_share:5m
        expr: |
          (sum by (tenant, region) (rate(regioncheck_verdicts_total{outcome="CONFIRMED"}[5m])) or 0 * regioncheck:verdicts:rate5m)
            / (regioncheck:verdicts:rate5m > 0.1)
      - alert: RegioncheckFewerConfirmed
        expr: regioncheck:confirmed_share:5m < 0.75 * avg_over_time(regioncheck:confirmed_share:5m[1d]) or regioncheck:confirmed_share:5m == 0
        for: 2m
        labels: {severity: page}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
          summary: "Only {{ $value | humanizePercentage }} of {{ $labels.tenant }}'s checks in {{ $labels.region }} are confirmed."
      - alert: RegioncheckDiskFilling
        expr: |
          regioncheck_ledger_disk_free_bytes <= 0.1 * regioncheck_ledger_disk_size_bytes
            or predict_linear(regioncheck_ledger_disk_free_bytes[1d], 7 * 86400) < 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
          summary: "The disk of {{ $labels.instance }} is 90% full, or will be full within a week."
      - alert: RegioncheckClockOffset
        expr: abs(regioncheck_node_time_seconds - timestamp(regioncheck_node_time_seconds)) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#certificates-and-clocks
          summary: "The clock of {{ $labels.instance }} is over a second from Prometheus's. Is its time daemon running?"
