# Approvals survive the replacement of a governance key

**Found by** a model that read the governance rules.

**Symptom.** A thief approves a proposal with a validator's governance key. The operator replaces the key, and the approval still counts.

**Cause.** An approval names the validator, not the keys that signed it, and a change of signers does not touch proposals.

**Status.** Open. Dropping the approvals changes the state root, so it needs protocol version 6. No command can stand in for that rule:

- `set-signers` cannot withdraw afterwards, because it has only the old keys.
- Withdrawing first delays the replacement, which is a race with the thief, and the thief can approve again in between.
- Another validator's `approve` cannot discount the approval, because the state records neither its height nor that of the change of signers.

The proposal still needs over two thirds of the power, and the new keys can withdraw the approval.

**Test.** `TestReplacingGovernanceKeysWithdrawsTheirApprovals` is expected to fail.
