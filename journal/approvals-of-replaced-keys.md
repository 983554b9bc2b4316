# Approvals survive the replacement of a governance key

**Found by** a model that read the governance rules.

**Symptom.** A thief approves a proposal with a validator's governance key. The operator replaces the key, and the approval still counts.

**Cause.** An approval names the validator, not the keys that signed it, and a change of signers does not touch proposals.

**Partial fix.** Before `account set-signers` removes a key of a governance account, it withdraws the validator's approvals with the old keys. After the replacement it names each approval that still counts, with the command that withdraws it. That includes one that a thief has repeated in between. We had first rejected this because it delays the replacement, which is a race with the thief. The delay is one block, at most 10 s, and only if approvals are open.

**Cost.** After a routine replacement, the operator approves again. An external signer signs each withdrawal.

**What remains.** Dropping the approvals in the rules changes the state root, so it needs protocol version 6. Until then:

- A transaction file or an SDK call is one signed transaction, and withdraws nothing.
- The validator's own proposal stays if others have approved it, because a proposer's withdrawal would discard their approvals too.
- Another validator's `approve` cannot discount an approval, because the state records neither its height nor that of the change of signers, and nodes need not retain the 30 days of blocks that would show them.

**Tests.** `TestSetSignersWithdrawsTheApprovalsOfReplacedKeys`. `TestReplacingGovernanceKeysWithdrawsTheirApprovals` tests the rules, and is expected to fail.
