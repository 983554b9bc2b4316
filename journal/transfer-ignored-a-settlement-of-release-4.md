# A transfer ignored a settlement of release 4 whose first leg had another payer

**Found by** a model that tested the clients.

**Symptom.** Release 4 had paid a settlement under an ID, with a counterparty's leg first. The lowest debited address repeated its own leg under that ID as a transfer or a file row, and paid again. Its cancel exited with 0.

**Cause.** Unless the new payment was a settlement, the search accepted only payments whose key belongs to the account. Release 4 gave that key to the first leg's payer.

**Fix.** Both SDKs also accept a settlement whose lowest debited address is the account, because release 5 gives the ID to that address. Other payers of the settlement keep their own use of the ID.

**Cost.** The commands exit with 1 instead of 7 or 6, because the account cannot sign with the other payer's key. If the ID was the counterparty's own choice, the account must use another, as after a settlement of release 5.

**Test.** `TestCorrectionWithoutTheFirstPayerOfRelease4IsNotPaid`, which had asserted the wrong behavior, and "a settlement of release 4 uses the ID of its lowest debited address" fail without the fix. The original script passes.
