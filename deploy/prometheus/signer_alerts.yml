# The alerts of a validator with a remote signer. `make check-deploy` tests them.
groups:
  - name: nerova-signer
    rules:
      # Read its log. A signer with an external key exits when that fails.
      - alert: NerovaSignerDown
        expr: up{job="nerova-signer"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The signer does not answer.
      # `nerova signer status --home NODE` names the cause. Do not restart the node: it needs the signer for new peer connections.
      - alert: NerovaSignerUnreachable
        expr: nerova_signer_available == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node cannot use its signer, and does not vote.
      # No node of this validator votes. Compare `nerova status` of its nodes.
      - alert: NerovaSignerIdle
        expr: changes(nerova_signer_last_signed_height[2m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The signer has signed at no new height for 3 minutes.
      # A fence needs a quorum of the other validators. See docs/runbooks/lost-quorum.md.
      - alert: NerovaSignerRecordStale
        expr: nerova_signer_record_stale == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The signing record is missing or restored, and no node has set a fence.
      # The node is restored from an image, faulty or compromised. Restart it, and read the signer's log.
      - alert: NerovaSignerRefusedBallot
        expr: sum without (result, request) (increase(nerova_signer_requests_total{result=~"conflict|locked"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The signer refused a ballot that contradicts its record.
      # The log has its address. Check the firewall, and the credentials of the nodes.
      - alert: NerovaSignerUnauthorizedClient
        expr: increase(nerova_signer_unauthorized_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A client without a valid credential connected to the signer.
