# The outbox recorded a paid row as canceled on another network

**Found by** a model that tested the clients.

**Symptom.** The example paid a row and crashed. One start with another network's flags then canceled the key there, and recorded `canceled`. Another `-key` paid the row again.

**Cause.** A key belongs to one account of one network, and a record stored neither.

**Fix.** Each record stores both. While a record is pending, the outbox neither pays nor adds anything with others. For a record of an earlier build, they come from its transaction.

**Cost.** A row that was first entered with wrong flags must be removed from the database.

**Test.** `TestPendingRecordIsBoundToItsNetworkAndAccount`.
