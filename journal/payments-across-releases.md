# Payments made twice across releases 4 and 5

**Found by** the model that listed the known bugs, with the binaries of both releases.

**Symptom.** Three uses paid twice: a command repeated on a client of release 4, an ID of release 4 repeated with a corrected reference, and a paid file of release 4 that got an ID column.

**Cause.** The releases derive different keys. Release 5 read the old key for equal contents only, and left it open.

**Fix.** A single payment cancels the old key before it pays. It first cancels index 1 of that series, so that a crash or a failed payment does not leave the ID reading as canceled. It also searches the account's recent statement for a key that the ID and an entry's contents derive. A file reads release 4's key of each new row's contents, and is refused if one is closed.

**Rejected, by reasoning.** Consuming the old key after the payment would give release 4 the answer "paid", but a crash between the two is exactly when a command is repeated. Paying under the old key lets two clients pay different contents.

**Cost.** A new single payment takes three transactions and blocks instead of one, and two state entries. A file reads a third key for each row, and a row that really recurs needs `--repeat-release-4-rows`.

**Still open.** Release 4 calls a superseded payment canceled. Payment files and transaction files supersede no key. The search needs a statement index, covers at most 800 entries, and is absent from files and TypeScript. It cannot prove absence, because history is pruned and the key hashes letter case.

**Test.** `TestReleases4And5PayOnce`.
