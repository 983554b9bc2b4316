# The alerts of a gateway. `make check-deploy` tests them.
groups:
  - name: nerova-gateway
    rules:
      # Read its log. Clients can repeat their requests at another copy.
      - alert: NerovaGatewayDown
        expr: up{job="nerova-gateway"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The gateway does not answer.
      # Its log names the failure of the nodes. Without one, the network is halted.
      - alert: NerovaGatewayNotReady
        expr: nerova_gateway_ready == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The gateway has verified no recent block.
      # The outcomes have the reason. Check the nodes, their limits and the gateway's keys.
      - alert: NerovaGatewayUnknownOutcomes
        expr: sum without (operation, result) (increase(nerova_gateway_writes_total{result="unknown"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Writes keep ending with an unknown outcome.
      # Start another copy, or raise --max-in-flight.
      - alert: NerovaGatewayOverloaded
        expr: sum without (operation, result) (increase(nerova_gateway_writes_total{result="overloaded"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The gateway keeps refusing writes at its limit.
      # Replace the certificate, or create a new token and revoke the old one.
      - alert: NerovaGatewayCredentialExpires
        expr: (nerova_gateway_credential_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate or a client token expires within 30 days.
