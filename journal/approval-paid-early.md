# An approval paid before its start

**Found by** a model that tested payments.

**Symptom.** An approval paid 223 s before `--valid-from`.

**Cause.** Its windows are counted back from the expiry, so the first one opened one to five minutes early.

**Fix.** `approval create` rounds the expiry down until the first window opens exactly at `--valid-from`. The signed transactions are then invalid before it, whoever holds them. The format is unchanged, so signers with the published build sign the same bytes.

**Cost.** The approval ends up to four minutes before `--expires`, and a period under five minutes is refused. Existing approvals keep the start that `approval inspect` shows.

**Tests.** `TestApprovalIsRefusedBeforeValidFrom`, `TestTwoApproversSignAFileWithoutANode`.
