# The published release 5 reported an open ID as canceled

**Found by** a model that tested the clients.

**Symptom.** After a payment of the corrected build had failed for lack of funds, the published build called its ID `canceled`. The user paid under a new ID, and a retry then paid the first one too. Separately, a payment that release 4 made during a run of the corrected build read as `consumed` forever.

**Cause.** Both came from [a fix](payments-across-releases.md) that canceled release 4's key before the payment, and marked that by a cancel of index 1 of its series. The published build does not read the mark. The mark also overwrote the one height that a key range stores, which locates the consumer of index 0.

**Fix.** The old key is canceled only after the ID's key is closed, and the mark is gone. Every build of release 5 prefers a closed ID to a canceled old key.

| Way to close the old key | Release 4 reads a paid ID as | The published release 5 reads |
|---|---|---|
| Cancel before the payment | canceled | an open ID as canceled |
| Consume it with a transfer to oneself | paid | a paid ID as a conflict, which also stops files |
| Cancel after the payment (chosen) | canceled | both correctly |

**Cost.** Release 4 can again pay before the cancel, so the second case above now pays twice, which the commands and the Go SDK report. No order avoids both: to exclude that race, the old key must be closed while the ID is open, and the published build reads every closed old key as the outcome. The race needs a client which the upgrade steps retire, whereas the published build is supported. Its payment files read the ID before the old key, so one can still see `canceled` if a simultaneous run closes both between those reads; a rerun corrects that. A payment takes two transactions instead of three.

**Test.** `TestReleases4And5PayOnce/failed_payment_stays_open`, and "release 4 cannot repeat a payment ID" in TypeScript.
