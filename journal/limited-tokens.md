# Tokens limited to accounts

## Problem

Every token could read the whole ledger. Checking the address in a request is not enough, because a state proof ends in a leaf that holds other accounts' balances, under keys that anyone can compute.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Hash each entry of a leaf separately | Balances have little entropy, so a sibling's hash confirms a guess. It also changes the state root. |
| Salt each entry | Hides them, but needs a secret that all validators share, and a migration of the whole state. |
| Refuse state reads | Payment IDs and payment files would not work. |
| Send the value without a proof | Chosen. The client accepts it only with `TrustsNodeState`. |

The client could infer that setting from the response or the token. Both come from the operator, who could then switch verification off unnoticed, so it is explicit.

## Other channels

- I expected a receipt's effects digest to leak the recipient's balance to a search. It does not, because it hashes differences.
- Admission names an account's signers when it refuses. So the limit applies before admission, and to every debited account of a settlement.
- A divergence report holds values, and is removed from the status. The status's reason, which refusals and heartbeats repeat, still quoted the report's error, and that can name a transaction or an account. It now names only the height and the file.
- Paths are denied unless listed, so a new call is closed by default. The dashboard is not listed.
- Waiting for an ID first stayed open, because a result does not name its accounts and an ID cannot be guessed. But IDs circulate in logs and messages. The node now reads the block and checks the transaction's accounts, at the client's CPU cost. Remembering the IDs that a token submitted was rejected: failover and `receipt wait` ask other nodes. The answer is `unknown`, not a denial, which would end a stream with other entries.
- The rate limit on new balances revealed whether a recipient is new. A limited token is now charged for each leg and key before admission. I had rejected that as a cap on a participant's rate, but the cap is 10,000 plain or 5,000 keyed transfers a second at each node, after a burst of 10 million entries.
- That first left one channel. Admission repeats a refusal for each later transaction of the batch that shares a new entry. After a settlement was refused for an empty balance, a transfer to the same recipient was therefore refused only if that recipient was new. Admission now ignores a limited token's funded entries altogether.
- Denying the header stream would not hide block sizes: each receipt and each state read returns a header, and checkpoints need the headers in between.
- Removing other parties' legs from a statement entry would make it unverifiable, because the ID hashes the whole body. That needs a transaction format with a salted tree of legs.

Release 4 gives a token with an unknown attribute no scope, so a rollback denies it everything.
