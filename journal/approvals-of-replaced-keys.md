# Approvals survive the replacement of a governance key

**Found by** a model that read the governance rules.

**Symptom.** A thief approves a proposal with a validator's governance key. The operator replaces the key, and the approval still counts.

**Cause.** An approval names the validator, not the keys that signed it, and a change of signers does not touch proposals.

**Status.** Open. After a replacement, `account set-signers` names each approval that still counts, with the command that withdraws it.

**A fix that was reverted.** The command first withdrew the approvals with the old keys. A model that tested this found that a replacement which then failed had already closed proposals. With a slow external signer, the further signatures also let the replacement expire, so a stolen key could not be removed at all.

Dropping the approvals in the rules changes the state root, so it needs protocol version 6. No command can substitute for that rule:

- Withdrawals before the replacement are not atomic with it, and delay it in a race with the thief. Afterwards, the command lacks the keys.
- Another validator's `approve` cannot discount an approval, because the state records neither its height nor that of the change of signers, and nodes need not retain the 30 days of blocks that would show them.

**Tests.** `TestSetSignersNamesTheApprovalsOfReplacedKeys`. `TestReplacingGovernanceKeysWithdrawsTheirApprovals` tests the rules, and is expected to fail.
