# Scrapes a node on the same machine. The alerts expect the job name "nerova".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml
  # For a validator with a remote signer:
  # - signer_alerts.yml
  # For a gateway:
  # - gateway_alerts.yml

scrape_configs:
  - job_name: nerova
    static_configs:
      - targets: ["127.0.0.1:7401"]
    # From: nerova token create --scope monitor --output /etc/prometheus/nerova.token prometheus
    authorization: {credentials_file: /etc/prometheus/nerova.token}
    # For a node with api.tls_certificate:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/nerova.crt}
  # For a remote signer:
  # - job_name: nerova-signer
  #   static_configs:
  #     - targets: ["127.0.0.1:7403"]
  # For a gateway, with a token from: nerova gateway token create --scope monitor
  # - job_name: nerova-gateway
  #   static_configs:
  #     - targets: ["127.0.0.1:7410"]
  #   authorization: {credentials_file: /etc/prometheus/nerova-gateway.token}
