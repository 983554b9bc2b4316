# Payments made twice across releases 4 and 5

**Found by** the model that listed the known bugs, with the binaries of both releases.

**Symptom.** Three uses paid twice: a command repeated on a client of release 4, an ID of release 4 repeated with a corrected reference, and a paid file of release 4 that got an ID column.

**Cause.** The releases derive different keys. Release 5 read the old key for equal contents only, and left it open.

**Fix.** Once the ID's key is consumed or canceled, the commands, payment files with `--key` and both SDKs cancel the old key. For a settlement they use its payer's own signers. The SDKs and payment files also search each paying account's recent statement for a key that the ID and an entry's contents derive. A file reads release 4's key of each new row's contents, and is refused if one is closed. For a row without a reference it also tries the ID as the reference, because a model that tested the clients suspected, rightly, that renaming that column evaded the check.

**Rejected.** Canceling the old key first left no gap, but [made the published release 5 call open IDs canceled](open-id-reported-canceled.md). Paying under the old key lets two clients pay different contents.

**Cost.** A new payment or row takes two transactions and state entries instead of one, and a single payment a second block. A file reads each row's old key twice and its key of release 4's files once, and a row that really recurs needs `--repeat-release-4-rows`.

**Still open.** Release 4 calls a paid ID canceled. Three cases still pay twice.

- *Release 4 pays before the cancel,* at the same time or after an interruption. A transaction carries one key. A concurrent payment of release 4 has the old key, and one of the published release 5 has that of the ID. To exclude both, a client must pay under one key after another transaction has closed the other, and no rule makes those two atomic. If the payment then fails, is delayed or is interrupted, the released clients read the closed key as final, and [call an ID canceled or in conflict](open-id-reported-canceled.md) that a retry pays. The commands, payment files and both SDKs report a double payment afterwards.
- *An ID of release 4 with other contents.* The old key is a hash of the ID and the contents, and the state stores only a hash of that key, so no read of the state finds it from the ID. Only the history has the contents. Nodes may prune it, and without a statement index a search must download it, which is 65 GB a day at the stated load, for each new payment. A scan of the last few blocks would pass the original case and help nobody who corrects a payment a minute later. No client can therefore prove that release 4 has not paid an ID. The search is a partial guard: it needs an index and covers 800 entries, or fewer for a file of over 1,000 rows. TypeScript verifies no entry, which would take 800 certificates, and instead proves that a matching key is consumed.
- *Release 4 repeats what an earlier build paid or canceled.* That includes its approvals and the transaction files that it signs. Those of the current build [carry the cancels](offline-files-left-release-4-key.md), and [a repetition closes the old key](earlier-build-left-release-4-key.md).

**What failed on the way.** The first fix tried each asset of a settlement until a node did not answer `unknown_sender`. That refusal has since become inconclusive, and a faulty node could have used it to skip the cancel. Both SDKs now choose an asset from proven balances, among all assets if necessary, also for the cancel of the ID, which was refused if the payer had never held the first leg's asset.

TypeScript first read all pages of the search in one attempt of 5 s, and both SDKs discarded their matches when a later page failed. A model that tested the fix paid an ID again over a round trip of 300 ms. Each page now has its own timeout, matches are kept, and a search that outlasts `timeoutMs` fails the call before it pays (`TestSearchKeepsItsPaymentsWhenALaterPageFails`, "each page of a search has its own timeout", "a search keeps its match when a later page fails").

**Tests.** `TestReleases4And5PayOnce`, `TestRelease4CannotRepeatARow`, and in TypeScript "release 4 cannot repeat a payment ID", "an ID of release 4 is not paid again with other contents" and "a simultaneous payment of release 4 is reported". `TestRelease4CannotPayDuringAPayment`, `TestCorrectedPaymentOfRelease4IsAConflict` and four cases of `TestSettlementFilesOfSeveralBuildsPayOnce` are expected to fail.
