# Payments made twice across releases 4 and 5

**Found by** the model that listed the known bugs, with the binaries of both releases.

**Symptom.** Three uses paid twice: a command repeated on a client of release 4, an ID of release 4 repeated with a corrected reference, and a paid file of release 4 that got an ID column.

**Cause.** The releases derive different keys. Release 5 read the old key for equal contents only, and left it open.

**Fix.** A single payment cancels the old key before it pays. It first cancels index 1 of that series, so that a crash or a failed payment does not leave the ID reading as canceled. A payment file with `--key` does the same for all rows after its checks, and then repeats the checks. TypeScript does it for settlements too, with the payer's own signers. The Go client also searches each paying account's recent statement for a key that the ID and an entry's contents derive. A file reads release 4's key of each new row's contents, and is refused if one is closed.

**Rejected, by reasoning.** Consuming the old key after the payment would give release 4 the answer "paid", but a crash between the two is exactly when a command is repeated. Paying under the old key lets two clients pay different contents.

**Cost.** A new single payment takes three transactions and blocks instead of one, and two state entries. A row of a file takes three signatures and transactions, and its keys are read twice, and a row that really recurs needs `--repeat-release-4-rows`.

**Still open.** Release 4 calls a superseded payment canceled. If it pays between the read of its key and the first cancel, the payment can read as `consumed`, because the range of both keys stores one height. Two cases still pay twice.

- *An ID of release 4 with other contents.* The old key is a hash of the ID and the contents, and the state stores only a hash of that key, so no read of the state finds it from the ID. Only the history has the contents. Nodes may prune it, and without a statement index a search must download it, which is 65 GB a day at the stated load, for each new payment. A scan of the last few blocks would pass the original case and help nobody who corrects a payment a minute later. No client can therefore prove that release 4 has not paid an ID. The search is a partial guard: it needs an index, covers 800 entries, and is absent from files and TypeScript.
- *Release 4 repeats what an approval or a transaction file paid.* Whoever submits those has no key, so the cancels would have to travel in the file. That needs new formats, which signers with an earlier build could not open, and a third of the rows in an approval. It was not attempted.

**What failed on the way.** The first fix tried each asset of a settlement until a node did not answer `unknown_sender`. That refusal has since become inconclusive, and a faulty node could have used it to skip the cancel. Both SDKs now choose an asset from proven balances, also for the cancel of the ID, which was refused if the payer had never held the first leg's asset.

**Tests.** `TestReleases4And5PayOnce`, `TestRelease4CannotRepeatARow`, `TestRowThatRelease4PaysDuringTheRunIsNotSent`, and "release 4 cannot repeat a payment ID" in TypeScript. `TestCorrectedPaymentOfRelease4IsAConflict` and `TestRelease4AndOfflineSignersPayOnce` are expected to fail.
