# The comment above each alert says what to do about it. `make check-deploy` tests them.
groups:
  - name: nerova-node
    rules:
      # Read its log. A failed write names its file.
      - alert: NerovaNodeDown
        expr: up{job="nerova"} == 0 or nerova_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer, or its event loop is blocked.
      # `nerova status` names the cause: divergence, conflicting certificates, a second process with
      # its key, or a missing protocol version.
      - alert: NerovaNodeHalted
        expr: max without (mode) (nerova_status{mode=~"diverged|duplicate_key|unsupported_version"}) == 1
        labels: {severity: critical}
        annotations:
          summary: The node has stopped voting and needs an operator.
      # `nerova status` shows the reason and the progress of catch-up.
      - alert: NerovaValidatorNotVoting
        expr: nerova_is_validator == 1 and ignoring (mode) nerova_status{mode="voting"} == 0 unless ignoring (mode) nerova_status{mode="standby"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The validator has not voted for 5 minutes.
      # "nerova status" on the standby gives the reason. It still takes over, but misses votes while it catches up.
      - alert: NerovaStandbyNotReady
        expr: nerova_partner{state=~"missing|lagging"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The other node of this validator is {{ $labels.state }}.
      # Compare with other nodes: either this one is cut off, or the network has no quorum.
      - alert: NerovaHeightStalled
        expr: changes(nerova_height[45s]) == 0 and nerova_ready == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The node commits no blocks.
      # `nerova status --peers` names them. Check the firewalls and routes with their operators.
      - alert: NerovaLinksMissing
        expr: nerova_relayed_peers > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node reaches some validators only through others.
      # Repair time synchronization. Beyond 5 s the node stops proposing.
      - alert: NerovaClockSkew
        expr: abs(nerova_clock_skew_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock differs from those of the peers by more than 1 s.
      # Run an archive, or reconnect one. See docs/history.md.
      - alert: NerovaArchivesMissing
        expr: nerova_archive_operators < nerova_archive_operators_required
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Too few operators run an archive.
      # Install deploy/sysctl/60-nerova.conf, for a container on its host, and restart the node.
      - alert: NerovaLacksBBR
        expr: nerova_bbr_available == 0
        labels: {severity: warning}
        annotations:
          summary: The node runs without BBR, so packet loss can stop its payments.
      # Add archives, or enlarge the volume.
      - alert: NerovaDiskFilling
        expr: nerova_disk_remaining_seconds < 14 * 86400 and nerova_block_log_bounded == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The block log fills its volume within 14 days.
      # See docs/history.md.
      - alert: NerovaPaymentsPaused
        expr: nerova_payments_paused == 1
        labels: {severity: critical}
        annotations:
          summary: The node refuses new payments for lack of disk space.
      # Connect an archive with `nerova peer add`, and check the disk.
      - alert: NerovaBlockLogDamaged
        expr: nerova_block_log_damaged_files > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A damaged file has not been repaired for 15 minutes.
      # Check the disk's write throughput.
      - alert: NerovaStateStoreStalls
        expr: increase(nerova_state_stalls_total[5m]) > 0 and nerova_ready == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Commits wait for the disk.

  - name: nerova-network
    rules:
      # The dashboard shows which operators are offline. See docs/runbooks/lost-quorum.md.
      - alert: NerovaQuorumLost
        expr: 3 * nerova_live_power <= 2 * nerova_voting_power
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No more than two thirds of power is live.
      # Postpone restarts and contact the operators that are offline.
      - alert: NerovaQuorumAtRisk
        expr: nerova_live_power / nerova_voting_power <= 0.75
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A quarter or more of power is not live.
      # Look for slow stages, dropped messages and divergence reports.
      - alert: NerovaRoundsFailing
        expr: rate(nerova_failed_rounds_total[10m]) / rate(nerova_committed_blocks_total[10m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 2 rounds fail per 100 blocks.
      # Pause upgrades. The dashboard names the transaction and each side's releases. See
      # docs/runbooks/divergence.md.
      - alert: NerovaResultsDisagree
        expr: nerova_divergence_height > 0 and (nerova_height - nerova_divergence_height < 600 or (nerova_height - nerova_divergence_height) * nerova_block_interval_seconds < 600)
        labels: {severity: critical}
        annotations:
          summary: Validators computed different results for a block of about the last ten minutes.
      # Run `nerova evidence` and contact its operator.
      - alert: NerovaConflictingVotes
        expr: delta(nerova_evidence_records[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A validator signed conflicting votes within the last hour.

  - name: nerova-upgrade
    rules:
      # Upgrade before the scheduled height. See docs/runbooks/upgrade.md.
      - alert: NerovaUpgradeRequired
        expr: nerova_upgrade_scheduled_height > 0 and nerova_upgrade_supported == 0
        labels: {severity: warning}
        annotations:
          summary: A protocol version that this release lacks is scheduled.
      # Install the next release now.
      - alert: NerovaUpgradeImminent
        expr: (nerova_upgrade_scheduled_height - nerova_height) * nerova_block_interval_seconds < 86400 and nerova_upgrade_scheduled_height > 0 and nerova_upgrade_supported == 0
        labels: {severity: critical}
        annotations:
          summary: A protocol version that this release lacks activates within a day.
      # Compare the output of `nerova version` with the operators that the dashboard marks.
      - alert: NerovaRulesDigestMismatch
        expr: nerova_upgrade_mismatched_power > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Validators signal different rules digests for the next version.

  - name: nerova-clients
    rules:
      # Compare the stages of `nerova_stage_duration_seconds`.
      - alert: NerovaLatencyHigh
        expr: histogram_quantile(0.99, rate(nerova_receipt_latency_seconds_bucket[5m])) > 1 + nerova_block_interval_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 from admission to receipt exceeds the block interval by more than 1 s.
      # Spread clients over more nodes, or lower their rate.
      - alert: NerovaOverloaded
        expr: sum without (code) (rate(nerova_refusals_total{code="overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node keeps refusing transactions as overloaded.

  - name: nerova-credentials
    rules:
      # Renew it. See docs/access.md.
      - alert: NerovaCertificateExpiring
        expr: 0 < nerova_api_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The API certificate expires within 30 days.
      # Renew it. A scrape that verifies the certificate fails too, and raises `NerovaNodeDown`
      # instead.
      - alert: NerovaCertificateExpired
        expr: nerova_api_certificate_expiry_timestamp_seconds <= time()
        labels: {severity: critical}
        annotations:
          summary: The API certificate has expired, so clients cannot connect.
      # Give the client a new token, or revoke the old one.
      - alert: NerovaTokenExpiring
        expr: nerova_api_token_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A client's last token expires within 30 days, or has expired.
      # Ask the client why it sends more, or more failing, transactions than its limit. Raise that with
      # `nerova token limit`, or revoke its tokens. See docs/access.md.
      - alert: NerovaClientLimited
        expr: rate(nerova_api_limited_transactions_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A client keeps exceeding its limit of transactions or of failing transactions.
