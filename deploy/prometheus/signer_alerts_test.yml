# In each case the instance named firing must alert, and the one named quiet must not.
rule_files:
  - signer_alerts.yml
evaluation_interval: 10s

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="nerova-signer", instance="firing"}', values: '0x10'}
      - {series: 'up{job="nerova-signer", instance="quiet"}', values: '1x9 0'}
    alert_rule_test:
      - alertname: NerovaSignerDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-signer, instance: firing, severity: critical}
            exp_annotations: {summary: "The signer does not answer."}

  - interval: 1m
    input_series:
      - {series: 'nerova_signer_available{job="nerova", instance="firing"}', values: '0x10'}
      - {series: 'nerova_signer_available{job="nerova", instance="quiet"}', values: '1x9 0'}
    alert_rule_test:
      - alertname: NerovaSignerUnreachable
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing, severity: critical}
            exp_annotations: {summary: "The node cannot use its signer, and does not vote."}

  - interval: 1m
    input_series:
      - {series: 'nerova_signer_last_signed_height{job="nerova-signer", instance="firing"}', values: '5x10'}
      - {series: 'nerova_signer_last_signed_height{job="nerova-signer", instance="quiet"}', values: '5+60x10'}
    alert_rule_test:
      - alertname: NerovaSignerIdle
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-signer, instance: firing, severity: warning}
            exp_annotations: {summary: "The signer has signed at no new height for 3 minutes."}

  - interval: 1m
    input_series:
      - {series: 'nerova_signer_record_stale{job="nerova-signer", instance="firing"}', values: '1x10'}
      - {series: 'nerova_signer_record_stale{job="nerova-signer", instance="quiet"}', values: '0x9 1'}
    alert_rule_test:
      - alertname: NerovaSignerRecordStale
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-signer, instance: firing, severity: critical}
            exp_annotations: {summary: "The signing record is missing or restored, and no node has set a fence."}

  - interval: 1m
    input_series:
      - {series: 'nerova_signer_requests_total{job="nerova-signer", instance="firing", node="primary", request="execute", result="conflict"}', values: '0x9 1'}
      - {series: 'nerova_signer_requests_total{job="nerova-signer", instance="quiet", node="primary", request="execute", result="revoked_epoch"}', values: '0x9 1'}
    alert_rule_test:
      - alertname: NerovaSignerRefusedBallot
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-signer, instance: firing, node: primary, severity: critical}
            exp_annotations: {summary: "The signer refused a ballot that contradicts its record."}

  - interval: 1m
    input_series:
      - {series: 'nerova_signer_unauthorized_total{job="nerova-signer", instance="firing"}', values: '0x9 1'}
      - {series: 'nerova_signer_unauthorized_total{job="nerova-signer", instance="quiet"}', values: '3x10'}
    alert_rule_test:
      - alertname: NerovaSignerUnauthorizedClient
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: nerova-signer, instance: firing, severity: warning}
            exp_annotations: {summary: "A client without a valid credential connected to the signer."}
