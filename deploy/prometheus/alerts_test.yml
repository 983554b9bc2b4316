# In each case the instances named firing-N must alert, and those named quiet-N must not.
rule_files:
  - alerts.yml
evaluation_interval: 10s

tests:
  # Quiet: a restart.
  - interval: 1m
    input_series:
      - {series: 'up{job="nerova", instance="firing-1"}', values: '0x30'}
      - {series: 'up{job="nerova", instance="firing-2"}', values: '1x30'}
      - {series: 'nerova_healthy{job="nerova", instance="firing-2"}', values: '0x30'}
      - {series: 'up{job="nerova", instance="quiet-1"}', values: '1x28 1 0'}
      - {series: 'nerova_healthy{job="nerova", instance="quiet-1"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "The node does not answer, or its event loop is blocked."}
          - exp_labels: {job: nerova, instance: firing-2, severity: critical}
            exp_annotations: {summary: "The node does not answer, or its event loop is blocked."}

  # Quiet: a voting node.
  - interval: 1m
    input_series:
      - {series: 'nerova_status{job="nerova", instance="firing-1", mode="diverged"}', values: '0x29 1'}
      - {series: 'nerova_status{job="nerova", instance="firing-2", mode="duplicate_key"}', values: '1x30'}
      - {series: 'nerova_status{job="nerova", instance="firing-3", mode="unsupported_version"}', values: '1x30'}
      - {series: 'nerova_status{job="nerova", instance="quiet-1", mode="diverged"}', values: '0x30'}
      - {series: 'nerova_status{job="nerova", instance="quiet-1", mode="voting"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaNodeHalted
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "The node has stopped voting and needs an operator."}
          - exp_labels: {job: nerova, instance: firing-2, severity: critical}
            exp_annotations: {summary: "The node has stopped voting and needs an operator."}
          - exp_labels: {job: nerova, instance: firing-3, severity: critical}
            exp_annotations: {summary: "The node has stopped voting and needs an operator."}

  # Quiet: a follower, and a short catch-up.
  - interval: 1m
    input_series:
      - {series: 'nerova_is_validator{job="nerova", instance="firing-1"}', values: '1x30'}
      - {series: 'nerova_status{job="nerova", instance="firing-1", mode="voting"}', values: '0x30'}
      - {series: 'nerova_is_validator{job="nerova", instance="quiet-1"}', values: '0x30'}
      - {series: 'nerova_status{job="nerova", instance="quiet-1", mode="voting"}', values: '0x30'}
      - {series: 'nerova_is_validator{job="nerova", instance="quiet-2"}', values: '1x30'}
      - {series: 'nerova_status{job="nerova", instance="quiet-2", mode="voting"}', values: '1x27 0x2'}
    alert_rule_test:
      - alertname: NerovaValidatorNotVoting
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The validator has not voted for 5 minutes."}

  # Quiet: catch-up.
  - interval: 10s
    input_series:
      - {series: 'nerova_height{job="nerova", instance="firing-1"}', values: '0+10x22 220x7'}
      - {series: 'nerova_ready{job="nerova", instance="firing-1"}', values: '1x22 0x7'}
      - {series: 'nerova_height{job="nerova", instance="quiet-1"}', values: '0+100x30'}
      - {series: 'nerova_ready{job="nerova", instance="quiet-1"}', values: '0x30'}
    alert_rule_test:
      - alertname: NerovaHeightStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "The node commits no blocks."}

  # Quiet: a link that returns.
  - interval: 1m
    input_series:
      - {series: 'nerova_relayed_peers{job="nerova", instance="firing-1"}', values: '2x30'}
      - {series: 'nerova_relayed_peers{job="nerova", instance="quiet-1"}', values: '2x25 0x5'}
    alert_rule_test:
      - alertname: NerovaLinksMissing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The node reaches some validators only through others."}

  # Quiet: a small skew.
  - interval: 1m
    input_series:
      - {series: 'nerova_clock_skew_seconds{job="nerova", instance="firing-1"}', values: '-2x30'}
      - {series: 'nerova_clock_skew_seconds{job="nerova", instance="firing-2"}', values: '2x30'}
      - {series: 'nerova_clock_skew_seconds{job="nerova", instance="quiet-1"}', values: '0.2x30'}
    alert_rule_test:
      - alertname: NerovaClockSkew
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The clock differs from those of the peers by more than 1 s."}
          - exp_labels: {job: nerova, instance: firing-2, severity: warning}
            exp_annotations: {summary: "The clock differs from those of the peers by more than 1 s."}

  # Quiet: catch-up, and past stalls.
  - interval: 1m
    input_series:
      - {series: 'nerova_state_stalls_total{job="nerova", instance="firing-1"}', values: '0+3x30'}
      - {series: 'nerova_ready{job="nerova", instance="firing-1"}', values: '1x30'}
      - {series: 'nerova_state_stalls_total{job="nerova", instance="quiet-1"}', values: '0+3x30'}
      - {series: 'nerova_ready{job="nerova", instance="quiet-1"}', values: '0x30'}
      - {series: 'nerova_state_stalls_total{job="nerova", instance="quiet-2"}', values: '9x30'}
      - {series: 'nerova_ready{job="nerova", instance="quiet-2"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaStateStoreStalls
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "Commits wait for the disk."}

  # Quiet: the smallest quorum, and a follower.
  - interval: 1m
    input_series:
      - {series: 'nerova_live_power{job="nerova", instance="firing-1"}', values: '100x30'}
      - {series: 'nerova_voting_power{job="nerova", instance="firing-1"}', values: '150x30'}
      - {series: 'nerova_live_power{job="nerova", instance="quiet-1"}', values: '101x30'}
      - {series: 'nerova_voting_power{job="nerova", instance="quiet-1"}', values: '150x30'}
      - {series: 'nerova_voting_power{job="nerova", instance="quiet-2"}', values: '150x30'}
    alert_rule_test:
      - alertname: NerovaQuorumLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "No more than two thirds of power is live."}

  # Quiet: a few offline validators.
  - interval: 1m
    input_series:
      - {series: 'nerova_live_power{job="nerova", instance="firing-1"}', values: '3x30'}
      - {series: 'nerova_voting_power{job="nerova", instance="firing-1"}', values: '4x30'}
      - {series: 'nerova_live_power{job="nerova", instance="quiet-1"}', values: '140x30'}
      - {series: 'nerova_voting_power{job="nerova", instance="quiet-1"}', values: '150x30'}
    alert_rule_test:
      - alertname: NerovaQuorumAtRisk
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "A quarter or more of power is not live."}

  # Quiet: a crashed proposer.
  - interval: 1m
    input_series:
      - {series: 'nerova_failed_rounds_total{job="nerova", instance="firing-1"}', values: '0+3x30'}
      - {series: 'nerova_committed_blocks_total{job="nerova", instance="firing-1"}', values: '0+60x30'}
      - {series: 'nerova_failed_rounds_total{job="nerova", instance="quiet-1"}', values: '0x14 2x15'}
      - {series: 'nerova_committed_blocks_total{job="nerova", instance="quiet-1"}', values: '0+60x30'}
    alert_rule_test:
      - alertname: NerovaRoundsFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "More than 2 rounds fail per 100 blocks."}

  # Quiet: an old report, and a new network.
  - interval: 1m
    input_series:
      - {series: 'nerova_divergence_height{job="nerova", instance="firing-1"}', values: '5000x30'}
      - {series: 'nerova_height{job="nerova", instance="firing-1"}', values: '5010x30'}
      - {series: 'nerova_divergence_height{job="nerova", instance="firing-2"}', values: '5000x30'}
      - {series: 'nerova_height{job="nerova", instance="firing-2"}', values: '9000x30'}
      - {series: 'nerova_block_interval_seconds{job="nerova", instance="firing-2"}', values: '0.1x30'}
      - {series: 'nerova_divergence_height{job="nerova", instance="quiet-1"}', values: '5000x30'}
      - {series: 'nerova_height{job="nerova", instance="quiet-1"}', values: '9000x30'}
      - {series: 'nerova_divergence_height{job="nerova", instance="quiet-2"}', values: '0x30'}
      - {series: 'nerova_height{job="nerova", instance="quiet-2"}', values: '10x30'}
    alert_rule_test:
      - alertname: NerovaResultsDisagree
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "Validators computed different results for a block of about the last ten minutes."}
          - exp_labels: {job: nerova, instance: firing-2, severity: critical}
            exp_annotations: {summary: "Validators computed different results for a block of about the last ten minutes."}

  # Quiet: old evidence.
  - interval: 1m
    input_series:
      - {series: 'nerova_evidence_records{job="nerova", instance="firing-1"}', values: '0x20 1x9'}
      - {series: 'nerova_evidence_records{job="nerova", instance="quiet-1"}', values: '4x30'}
    alert_rule_test:
      - alertname: NerovaConflictingVotes
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "A validator signed conflicting votes within the last hour."}

  # Quiet: an upgraded node, and no schedule.
  - interval: 1m
    input_series:
      - {series: 'nerova_upgrade_scheduled_height{job="nerova", instance="firing-1"}', values: '700000x30'}
      - {series: 'nerova_upgrade_supported{job="nerova", instance="firing-1"}', values: '0x30'}
      - {series: 'nerova_upgrade_scheduled_height{job="nerova", instance="quiet-1"}', values: '700000x30'}
      - {series: 'nerova_upgrade_supported{job="nerova", instance="quiet-1"}', values: '1x30'}
      - {series: 'nerova_upgrade_scheduled_height{job="nerova", instance="quiet-2"}', values: '0x30'}
      - {series: 'nerova_upgrade_supported{job="nerova", instance="quiet-2"}', values: '0x30'}
    alert_rule_test:
      - alertname: NerovaUpgradeRequired
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "A protocol version that this release lacks is scheduled."}

  # Quiet: a later activation, and no schedule.
  - interval: 1m
    input_series:
      - {series: 'nerova_upgrade_scheduled_height{job="nerova", instance="firing-1"}', values: '700000x30'}
      - {series: 'nerova_upgrade_supported{job="nerova", instance="firing-1"}', values: '0x30'}
      - {series: 'nerova_height{job="nerova", instance="firing-1"}', values: '500000x30'}
      - {series: 'nerova_block_interval_seconds{job="nerova", instance="firing-1"}', values: '0.4x30'}
      - {series: 'nerova_upgrade_scheduled_height{job="nerova", instance="quiet-1"}', values: '700000x30'}
      - {series: 'nerova_upgrade_supported{job="nerova", instance="quiet-1"}', values: '0x30'}
      - {series: 'nerova_height{job="nerova", instance="quiet-1"}', values: '500000x30'}
      - {series: 'nerova_block_interval_seconds{job="nerova", instance="quiet-1"}', values: '1x30'}
      - {series: 'nerova_upgrade_scheduled_height{job="nerova", instance="quiet-2"}', values: '0x30'}
      - {series: 'nerova_upgrade_supported{job="nerova", instance="quiet-2"}', values: '0x30'}
      - {series: 'nerova_height{job="nerova", instance="quiet-2"}', values: '500000x30'}
      - {series: 'nerova_block_interval_seconds{job="nerova", instance="quiet-2"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaUpgradeImminent
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "A protocol version that this release lacks activates within a day."}

  # Quiet: one digest.
  - interval: 1m
    input_series:
      - {series: 'nerova_upgrade_mismatched_power{job="nerova", instance="firing-1"}', values: '2x30'}
      - {series: 'nerova_upgrade_mismatched_power{job="nerova", instance="quiet-1"}', values: '0x30'}
    alert_rule_test:
      - alertname: NerovaRulesDigestMismatch
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "Validators signal different rules digests for the next version."}

  # Quiet: 0.5% of receipts above 2 s.
  - interval: 1m
    input_series:
      - {series: 'nerova_block_interval_seconds{job="nerova", instance="firing-1"}', values: '1x30'}
      - {series: 'nerova_receipt_latency_seconds_bucket{job="nerova", instance="firing-1", le="2"}', values: '0+980x30'}
      - {series: 'nerova_receipt_latency_seconds_bucket{job="nerova", instance="firing-1", le="5"}', values: '0+1000x30'}
      - {series: 'nerova_receipt_latency_seconds_bucket{job="nerova", instance="firing-1", le="+Inf"}', values: '0+1000x30'}
      - {series: 'nerova_block_interval_seconds{job="nerova", instance="quiet-1"}', values: '1x30'}
      - {series: 'nerova_receipt_latency_seconds_bucket{job="nerova", instance="quiet-1", le="2"}', values: '0+995x30'}
      - {series: 'nerova_receipt_latency_seconds_bucket{job="nerova", instance="quiet-1", le="5"}', values: '0+1000x30'}
      - {series: 'nerova_receipt_latency_seconds_bucket{job="nerova", instance="quiet-1", le="+Inf"}', values: '0+1000x30'}
    alert_rule_test:
      - alertname: NerovaLatencyHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The p99 from admission to receipt exceeds the block interval by more than 1 s."}

  # Quiet: one burst, and a client's own errors.
  - interval: 1m
    input_series:
      - {series: 'nerova_refusals_total{job="nerova", instance="firing-1", code="overloaded"}', values: '0+600x30'}
      - {series: 'nerova_refusals_total{job="nerova", instance="quiet-1", code="overloaded"}', values: '0x26 9000x3'}
      - {series: 'nerova_refusals_total{job="nerova", instance="quiet-1", code="malformed"}', values: '0+600x30'}
    alert_rule_test:
      - alertname: NerovaOverloaded
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The node keeps refusing transactions as overloaded."}

  # The test's clock starts at 0. Quiet: 31 days are left.
  - interval: 1m
    input_series:
      - {series: 'nerova_api_certificate_expiry_timestamp_seconds{job="nerova", instance="firing-1"}', values: '86400x30'}
      - {series: 'nerova_api_certificate_expiry_timestamp_seconds{job="nerova", instance="firing-2"}', values: '60x30'}
      - {series: 'nerova_api_certificate_expiry_timestamp_seconds{job="nerova", instance="quiet-1"}', values: '2678400x30'}
      - {series: 'nerova_api_token_expiry_timestamp_seconds{job="nerova", instance="firing-1", client="bank"}', values: '86400x30'}
      - {series: 'nerova_api_token_expiry_timestamp_seconds{job="nerova", instance="quiet-1", client="bank"}', values: '2678400x30'}
    alert_rule_test:
      - alertname: NerovaCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The API certificate expires within 30 days."}
      - alertname: NerovaCertificateExpired
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-2, severity: critical}
            exp_annotations: {summary: "The API certificate has expired, so clients cannot connect."}
      - alertname: NerovaTokenExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, client: bank, severity: warning}
            exp_annotations: {summary: "A client's last token expires within 30 days, or has expired."}

  # Quiet: one burst.
  - interval: 1m
    input_series:
      - {series: 'nerova_api_limited_transactions_total{job="nerova", instance="firing-1", client="bank", limit="failure_rate"}', values: '0+600x30'}
      - {series: 'nerova_api_limited_transactions_total{job="nerova", instance="quiet-1", client="bank", limit="rate"}', values: '0x27 50000x2'}
    alert_rule_test:
      - alertname: NerovaClientLimited
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, client: bank, limit: failure_rate, severity: warning}
            exp_annotations: {summary: "A client keeps exceeding its limit of transactions or of failing transactions."}

  # Quiet: an archive restarts.
  - interval: 1m
    input_series:
      - {series: 'nerova_archive_operators{job="nerova", instance="firing-1"}', values: '1x30'}
      - {series: 'nerova_archive_operators_required{job="nerova", instance="firing-1"}', values: '2x30'}
      - {series: 'nerova_archive_operators{job="nerova", instance="quiet-1"}', values: '2x25 1x4'}
      - {series: 'nerova_archive_operators_required{job="nerova", instance="quiet-1"}', values: '2x30'}
    alert_rule_test:
      - alertname: NerovaArchivesMissing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "Too few operators run an archive."}

  # Quiet: a node with BBR.
  - interval: 1m
    input_series:
      - {series: 'nerova_bbr_available{job="nerova", instance="firing-1"}', values: '0x30'}
      - {series: 'nerova_bbr_available{job="nerova", instance="quiet-1"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaLacksBBR
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The node runs without BBR, so packet loss can stop its payments."}

  # Quiet: a node that prunes.
  - interval: 1m
    input_series:
      - {series: 'nerova_disk_remaining_seconds{job="nerova", instance="firing-1"}', values: '200000x30'}
      - {series: 'nerova_block_log_bounded{job="nerova", instance="firing-1"}', values: '0x30'}
      - {series: 'nerova_disk_remaining_seconds{job="nerova", instance="quiet-1"}', values: '200000x30'}
      - {series: 'nerova_block_log_bounded{job="nerova", instance="quiet-1"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "The block log fills its volume within 14 days."}

  # Quiet: a pause that has ended.
  - interval: 1m
    input_series:
      - {series: 'nerova_payments_paused{job="nerova", instance="firing-1"}', values: '0x29 1'}
      - {series: 'nerova_payments_paused{job="nerova", instance="quiet-1"}', values: '1x20 0x9'}
    alert_rule_test:
      - alertname: NerovaPaymentsPaused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: critical}
            exp_annotations: {summary: "The node refuses new payments for lack of disk space."}

  # Quiet: a repair in progress.
  - interval: 1m
    input_series:
      - {series: 'nerova_block_log_damaged_files{job="nerova", instance="firing-1"}', values: '1x30'}
      - {series: 'nerova_block_log_damaged_files{job="nerova", instance="quiet-1"}', values: '0x28 1 1'}
    alert_rule_test:
      - alertname: NerovaBlockLogDamaged
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, severity: warning}
            exp_annotations: {summary: "A damaged file has not been repaired for 15 minutes."}

  # Quiet: a ready standby, and one that restarts.
  - interval: 1m
    input_series:
      - {series: 'nerova_partner{job="nerova", instance="firing-1", state="lagging"}', values: '1x30'}
      - {series: 'nerova_partner{job="nerova", instance="quiet-1", state="ready"}', values: '1x30'}
      - {series: 'nerova_partner{job="nerova", instance="quiet-2", state="missing"}', values: '0x29 1'}
      - {series: 'nerova_is_validator{job="nerova", instance="quiet-3"}', values: '1x30'}
      - {series: 'nerova_status{job="nerova", instance="quiet-3", mode="voting"}', values: '0x30'}
      - {series: 'nerova_status{job="nerova", instance="quiet-3", mode="standby"}', values: '1x30'}
    alert_rule_test:
      - alertname: NerovaStandbyNotReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: nerova, instance: firing-1, state: lagging, severity: warning}
            exp_annotations: {summary: "The other node of this validator is lagging."}
      - alertname: NerovaValidatorNotVoting
        eval_time: 30m
