# Deposits of a killed run of release 3 were not refunded

**Found by** the model that listed the known bugs, in [the journal](payment-file-ids.md).

**Symptom.** A run of release 3 that was killed inside its claim left one smallest unit in each marker account, and the migration did not return them.

**Cause.** The refund was removed with the markers.

**Fix.** The migration derives the keys of the unfinished claim's markers, waits until each exists or its deposit has expired, and returns its balance.

**Cost.** A block for each deposit, and up to two minutes just after the kill. It needs the account's original key.

**Test.** `TestMigrationRefundsTheDepositsOfAKilledClaim`.
