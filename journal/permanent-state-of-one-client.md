# One client can add about 40 GB of permanent state a day

**Found by** a model that read [the budgets' journal](client-budgets.md). It is open.

**Symptom.** On a simulated clock, the default limits admit 10,000 new entries a second for a whole day. At 49 bytes each, that is 42 GB at each node where the client has a token.

**Cause.** The ledger has no fees, and never deletes a balance or an idempotency key.

**Options.** None was built.

| Option | Why it is no fix |
|---|---|
| A lower rate or a daily quota | The network must sustain 3,000 payments a second, which may come from one bank, each with a payment ID. That is 259 million entries a day, and the same transactions as the abuse. A quota that stops one refuses the other. |
| Delete empty balances or old keys | It changes the state root, so it needs a new protocol version. A forgotten key pays again, and one unit in each balance defeats the rest. |
| A fee or a deposit for each entry | It would work, but is a new feature and a new protocol version. |

Operators can revoke the token of a client that does this.

**Test.** `TestOneClientAddsLittlePermanentStateInADay` is expected to fail.
