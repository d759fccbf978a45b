# For the cluster of docs/operators/deployment.md and the example config files. Put alerts.yml and the two files that are named
# below into this file's directory.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tierq-controllers
    scheme: https
    tls_config: &tls
      ca_file: tierq-ca.pem  # The authority of the controllers' `monitoring.tls_certificate_file`.
    static_configs: &controllers
      - targets: ["10.0.0.1:7100", "10.0.0.2:7100", "10.0.0.3:7100"]

  - job_name: tierq-tenants
    metrics_path: /metrics/tenants
    scheme: https
    tls_config: *tls
    authorization:
      credentials_file: tierq-monitoring-token  # A copy of the controllers' `monitoring.token_file`.
    static_configs: *controllers

  - job_name: tierq-nodes
    static_configs:
      - targets: ["10.0.1.1:7101"]

  - job_name: tierq-gateways
    static_configs:
      - targets: ["10.0.2.1:7102"]
