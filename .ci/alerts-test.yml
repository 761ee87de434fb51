# promtool test rules .ci/alerts-test.yml
rule_files: [../docs/operations-alerts.yml]
evaluation_interval: 15s
tests:
  - name: one worker ends once, and another every minute
    interval: 1m
    input_series:
      - {series: 'regioncheck_worker_failures_total{instance="c1"}', values: 0x5 1x10}
      - {series: 'regioncheck_worker_failures_total{instance="c2"}', values: 0+1x15}
    alert_rule_test:
      - eval_time: 10m
        alertname: RegioncheckWorkerFailing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: c2}
            exp_annotations:
              summary: c2 keeps losing the process that serves reads. Its log says why.
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-node-is-down
  - name: probes are blocked to two of five verifiers at the tenth minute
    interval: 1m
    input_series:
      - series: 'regioncheck_verifier_route_failing{instance="c1", verifier="den-1", route="udp/ipv4", cause="no_reply"}'
        values: _x10 1x20
      - series: 'regioncheck_verifier_route_failing{instance="c1", verifier="den-2", route="udp/ipv6", cause="untested"}'
        values: 1x30
      - {series: 'regioncheck_verifiers{instance="c1", state="in_service"}', values: 5x9 3x20}
      - {series: 'regioncheck_verifiers{instance="c1", state="unreachable"}', values: _x10 2x20}
      - {series: 'regioncheck_region_surrounded{instance="c1", region="US-CO"}', values: 1x9 0x20}
      - {series: 'regioncheck_region_surrounded{instance="c1", region="acme/atlantis"}', values: 0x30}
      - {series: 'regioncheck_verdicts_total{tenant="northline", region="US-CO", outcome="CONFIRMED"}', values: 0+600x10 6000x20}
      - {series: 'regioncheck_verdicts_total{tenant="northline", region="US-CO", outcome="INCONCLUSIVE"}', values: 0x10 600+600x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: RegioncheckVerifierUnreachable}
      - {eval_time: 9m, alertname: RegioncheckFewVerifiers}
      - {eval_time: 9m, alertname: RegioncheckRegionNotSurrounded}
      - {eval_time: 9m, alertname: RegioncheckFewerConfirmed}
      - eval_time: 11m
        alertname: RegioncheckVerifierUnreachable
        exp_alerts:
          - exp_labels: {severity: ticket, verifier: den-1, route: udp/ipv4, cause: no_reply}
            exp_annotations:
              summary: "Provers cannot use den-1 by udp/ipv4: no_reply. See regioncheck status."
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-verifier-is-unwell
      - eval_time: 11m
        alertname: RegioncheckRegionNotSurrounded
        exp_alerts:
          - exp_labels: {severity: ticket, region: US-CO}
            exp_annotations:
              summary: "US-CO has stopped being surrounded, so nobody can be confirmed there."
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
      - eval_time: 13m
        alertname: RegioncheckFewVerifiers
        exp_alerts:
          - exp_labels: {severity: ticket, instance: c1}
            exp_annotations:
              summary: c1 has under 90% of the verifiers in service. See regioncheck status.
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
      - eval_time: 16m
        alertname: RegioncheckFewerConfirmed
        exp_alerts:
          - exp_labels: {severity: page, tenant: northline, region: US-CO}
            exp_annotations:
              summary: Only 0% of northline's checks in US-CO are confirmed.
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#a-region-confirms-fewer
  - name: one replica's disk is nearly full and its clock is two seconds fast
    interval: 1m
    input_series:
      - {series: 'regioncheck_ledger_disk_size_bytes{instance="l1"}', values: 100x20}
      - {series: 'regioncheck_ledger_disk_free_bytes{instance="l1"}', values: 5x20}
      - {series: 'regioncheck_ledger_disk_size_bytes{instance="l2"}', values: 100x20}
      - {series: 'regioncheck_ledger_disk_free_bytes{instance="l2"}', values: 50x20}
      - {series: 'regioncheck_node_time_seconds{instance="l1"}', values: 2+60x20}
      - {series: 'regioncheck_node_time_seconds{instance="l2"}', values: 0+60x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: RegioncheckDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: l1}
            exp_annotations:
              summary: "The disk of l1 is 90% full, or will be full within a week."
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#storage
      - eval_time: 15m
        alertname: RegioncheckClockOffset
        exp_alerts:
          - exp_labels: {severity: ticket, instance: l1}
            exp_annotations:
              summary: "The clock of l1 is over a second from Prometheus's. Is its time daemon running?"
              runbook_url: file:///usr/share/doc/regioncheck/docs/operations-alerts.md#certificates-and-clocks
  - name: one coordinator restarts, then both do between two scrapes, and then both are down for a minute
    interval: 5s
    input_series:
      - {series: 'regioncheck_node_info{instance="c1", role="coordinator"}', values: 1x120 stale _x11 1x30}
      - {series: 'regioncheck_node_info{instance="c2", role="coordinator"}', values: 1x120 stale _x11 1x30}
      - {series: 'regioncheck_node_info{instance="l1", role="ledger"}', values: 1x170}
      - {series: 'regioncheck_node_ready{instance="c1"}', values: 1x120 stale _x11 1x30}
      - {series: 'regioncheck_node_ready{instance="c2"}', values: 1x120 stale _x11 1x30}
      - {series: 'regioncheck_node_ready{instance="l1"}', values: 1x170}
      - {series: 'process_start_time_seconds{instance="c1"}', values: 0x23 120x47 360x48 stale _x11 660x30}
      - {series: 'process_start_time_seconds{instance="c2"}', values: 0x71 360x48 stale _x11 660x30}
    promql_expr_test:
      - {expr: 'sum_over_time(regioncheck:uncounted_seconds[1h])', eval_time: 5m, exp_samples: [{labels: '{}', value: 0}]}
      - {expr: 'sum_over_time(regioncheck:uncounted_seconds[1h]) > bool 0', eval_time: 9m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'sum_over_time(regioncheck:uncounted_seconds[3m])', eval_time: 12m, exp_samples: [{labels: '{}', value: 60}]}
