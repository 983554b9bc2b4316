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
- Waiting for an ID stays open, because failover uses it and a result does not name its accounts. An ID with a random nonce cannot be guessed.
- The rate limit on new balances still reveals whether a recipient is new. Charging every transfer would hide that, and cap a participant's whole rate.

Release 4 gives a token with an unknown attribute no scope, so a rollback denies it everything.
