# Detecting an omitted statement entry

## Problem

Each entry had a receipt, but a node could leave one out. A bank needs the opening and closing balance of a day, and evidence that the entries connect them.

## Options

The last three were built.

| Option | Cost | Detects |
|---|---|---|
| Nodes prove past balances | Every old version of the state trie | Omissions with a nonzero sum |
| A hash chain in each balance | A protocol version, 32 more bytes per balance, and a serial hash on every hot account | Every omitted movement |
| The client reads every block | About 70 GB a day at 3,000 tx/s | Everything |
| The client compares several nodes' statements | One statement per node | Everything, if one node is correct |
| The client stores a balance proof on each run | One small file per run | Omissions with a nonzero sum |

The first idea was to open a day with the previous run's closing proof. That fails, because a run happens after midnight, so its proof lies inside the next day. The client therefore keeps every proof, selects the nearest one on each side of the period, and derives the period's balances from the entries in between. This also needs no search from time to height. The price is that a daily run reads two days of entries.

The first version compared only the final sum, so it accepted a statement whose running balance fell to -138.00 between an omitted credit and an equal omitted debit. The balance is now checked after each entry. It may be negative between the legs of a settlement, which are netted.

## Omissions that sum to zero

Balances cannot show those, and the state commits to nothing else per account: there is no sequence number, and a key entry exists only for the payer of a keyed payment. A counter in each balance would enlarge the state and every write. So `reconcile` now reads whole blocks by default, as `credits` does, and the index is a switch.

With the index it reads the statement of every listed node and compares a hash of the IDs. Taking the union would also be sound, because each entry is proven, but it would hide a faulty node from the bank. A node that does not answer fails the run, because skipping it would silently leave only the faulty one.

## Credits

A stream of credits reads whole blocks by default, because that is complete by proof and its cost does not depend on the number of accounts. A filter on the node would save bandwidth and lose that proof. Polling one account's statement is a switch, for limited tokens and slow links.

## References

The node filters an account's entries by reference while it reads them. A second index would add keys to every payment for a rare query, and would make every table of release 4 incomplete. A lookup is therefore linear in the account's entries within the range.
