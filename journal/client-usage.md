# Rate limits and usage of a client

**Problem.** A frozen account with 0.01 EUR committed 50,000 failing transfers in 10 s. Nothing limited them, and no metric or log line named the client.

**Decision.** Admission executes each transaction alone on the values that it has already read. An expected failure takes a token from its client's budget before it enters the mempool, and all others pass. [The manual](../docs/access.md#rate-limits) has the rules.

## Options

| Option | Why not |
|---|---|
| A default rate for all transactions | One that stops 5,000 failures a second also stops a bank's file. |
| Charge failures at their receipts, and refuse a client in debt | The 50,000 are pending before the first receipt, and the debt then blocks the valid payments for minutes. |
| Penalize the account that failed | A bank pays everything from one account, and an attacker has many. |
| Refuse every expected failure | A client needs the receipt of a failure as proof, and funds may arrive in the same block. |
| One bucket for expected and unexpected failures | It was built first. A flood from a frozen account empties it, so one conflict made all payments prepay from a bucket that the flood kept empty. |
| Limits on each token's line | A new token would drop the limit, and release 5.1 denies everything to a token with an unknown attribute. The limit is a comment line for the client's name. |
| Limits in the ledger, set by governance | They would bind all nodes, but a token belongs to one node, and the rules would need a counter for each account. |

## Details

- Admission omits the payment record, so the repetition of a payment that emptied its account looks like an overdraft. An expected failure is therefore executed again with all its keys.
- We once compared the prediction with an execution of each transaction of the conformance scenarios alone. 5,619 agreed, 89 were expected to succeed and failed for their record, key or migration, and two failed with another code. None was expected to fail and succeeded.
- The Go SDK treated `overloaded` as a property of the node, and held back all its transactions for the delay. A frozen customer would have delayed the bank's other payments, so the refusal now says that it concerns one transaction. Clients of releases 4 and 5 still pause for that second.
- `already_paid` and similar results have a burst of their own, because an outbox repeats every pending payment after a crash.
- The first version refused honest clients in two ways. A chain of payments, each funded by a pending one, looked like overdrafts; the meter now counts the client's pending credits, until the client has earned 250,000 tokens and needs no such record. Treating every overdraft as unforeseeable would be simpler, but lets an empty account commit one whole burst. And an excess of 1,000 failures caused an hour of prepayment; it now causes 10 s.

## What remains

- Failures that admission cannot foresee pass in one burst of up to 130,000 in 22 minutes, and again after a restart of the node.
- A payment that another client's pending one funds counts as failing until it succeeds.
- A client with tokens for several nodes has a budget at each.
- Successful transfers have no default limit, so an account that is not frozen can still fill blocks by paying itself. The metrics name its client.
