# A settlement's cancel left release 4's key open

**Found by** a model that tested the clients.

**Symptom.** `cancel --transaction` succeeded, and release 4 then paid the ID.

**Cause.** The old key belongs to the first leg's payer, and the command dropped the cancels of other accounts.

**Fix.** The cancel, also as a file, inherits that payer's signed cancel from the settlement file, and exits with 6 if release 4 has paid.

**What failed.** A model that tested the fix canceled a settlement that was not yet valid. The inherited cancel was refused, and the command reported an unknown outcome instead of the warning.

**Cost.** One more transaction.

**Test.** `TestSettlementFilesOfSeveralBuildsPayOnce`.

**Still open.** No other account can close the key if that payer has not signed, or outside the file's validity window. The command then warns, and the cases `canceled_unsigned` and `canceled_outside_validity` are expected to fail. The rules accept a cancel only with its account's signatures, and only in the five minutes before its signed expiry. The payer could sign one for every window up to the file's expiry, which is 360 digests for each day, but a cancel may come at any later time, which no finite set of windows covers.
