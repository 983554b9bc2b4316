# An enacted proposal was reported as closed

A model that tested the API gave two unrelated proposals their last approvals at once. Both were enacted, and both commands printed `closed`. The command inferred enactment only if the whole governance state equaled the earlier state plus its own actions.

It now reads the verified blocks since it saw the proposal open, and looks for a withdrawal, failed actions, expiry, a departed proposer and outdated parameters. If another change of the set leaves the cause ambiguous, it prints `unknown`. The cost is the download of those blocks when a proposal closes.

Test: `TestProposalsEnactedTogetherAreReportedAsEnacted`. The original case prints `enacted` twice.
