# A Prometheus for one cluster. Beside this file put operations-alerts.yml, the cluster's ca.pem, and for each role a
# list of its nodes' --listen-ops addresses, such as ledger.yml:
#
#   - targets: [10.0.1.5:9401, 10.0.2.5:9401, 10.0.3.5:9401]
#
# prober.yml lists the probers in the same way. Replicas and coordinators are scraped every 5 s, so that an outage pages within 30 s.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [operations-alerts.yml]
scrape_configs:
  - job_name: regioncheck-ledger
    scrape_interval: 5s
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: ledger.regioncheck.invalid}
    file_sd_configs: [{files: [ledger.yml]}]
    relabel_configs: &one_job [{target_label: job, replacement: regioncheck}]
  - job_name: regioncheck-coordinator
    scrape_interval: 5s
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: coordinator.regioncheck.invalid}
    file_sd_configs: [{files: [coordinator.yml]}]
    relabel_configs: *one_job
  - job_name: regioncheck-verifier
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: verifier.regioncheck.invalid}
    file_sd_configs: [{files: [verifier.yml]}]
    relabel_configs: *one_job
  - job_name: regioncheck-prober
    scrape_interval: 5s
    file_sd_configs: [{files: [prober.yml]}]
    relabel_configs: *one_job
