# In each case the instance named firing must alert, and the one named quiet must not.
rule_files:
  - gateway_alerts.yml
evaluation_interval: 10s

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="nerova-gateway", instance="firing"}', values: '0x10'}
      - {series: 'up{job="nerova-gateway", instance="quiet"}', values: '1x9 0'}
    alert_rule_test:
      - alertname: NerovaGatewayDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-gateway, instance: firing, severity: critical}
            exp_annotations: {summary: "The gateway does not answer."}

  - interval: 1m
    input_series:
      - {series: 'nerova_gateway_ready{job="nerova-gateway", instance="firing"}', values: '0x10'}
      - {series: 'nerova_gateway_ready{job="nerova-gateway", instance="quiet"}', values: '1x9 0'}
    alert_rule_test:
      - alertname: NerovaGatewayNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-gateway, instance: firing, severity: critical}
            exp_annotations: {summary: "The gateway has verified no recent block."}

  - interval: 1m
    input_series:
      - {series: 'nerova_gateway_writes_total{job="nerova-gateway", instance="firing", operation="pay", result="unknown"}', values: '0+5x10'}
      - {series: 'nerova_gateway_writes_total{job="nerova-gateway", instance="quiet", operation="pay", result="unknown"}', values: '0x8 5 5'}
    alert_rule_test:
      - alertname: NerovaGatewayUnknownOutcomes
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-gateway, instance: firing, severity: warning}
            exp_annotations: {summary: "Writes keep ending with an unknown outcome."}

  - interval: 1m
    input_series:
      - {series: 'nerova_gateway_writes_total{job="nerova-gateway", instance="firing", operation="pay", result="overloaded"}', values: '0+5x10'}
      - {series: 'nerova_gateway_writes_total{job="nerova-gateway", instance="quiet", operation="pay", result="overloaded"}', values: '0x8 5 5'}
    alert_rule_test:
      - alertname: NerovaGatewayOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-gateway, instance: firing, severity: warning}
            exp_annotations: {summary: "The gateway keeps refusing writes at its limit."}

  - interval: 1m
    input_series:
      - {series: 'nerova_gateway_credential_expiry_timestamp_seconds{job="nerova-gateway", instance="firing"}', values: '86400x10'}
      - {series: 'nerova_gateway_credential_expiry_timestamp_seconds{job="nerova-gateway", instance="quiet"}', values: '0x10'}
    alert_rule_test:
      - alertname: NerovaGatewayCredentialExpires
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-gateway, instance: firing, severity: warning}
            exp_annotations: {summary: "The certificate or a client token expires within 30 days."}
