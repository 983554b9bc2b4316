# Scrapes a node on the same machine. The alerts expect the job name "nerova".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: nerova
    static_configs:
      - targets: ["127.0.0.1:7401"]
    # For a node with api.tls_certificate and api.tokens_file:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/nerova.crt}
    # authorization: {credentials_file: /etc/prometheus/nerova.token}
