# A seed whose clock was ahead dropped its follower's payments

**Found by** a model that tested consensus, on separate processes.

**Symptom.** A validator's clock was 150 s ahead. Its own clients were served, but a transfer through its follower got no receipt.

**Cause.** The seed checked the expiry of a follower's transactions against its wall clock. Admission uses the block time.

**Fix.** As in admission, only the block time expires a transaction. The wall clock can still allow a later expiry, which is needed after a halt.

**Cost.** During a halt, a seed holds transactions that have expired by the wall clock until the next block.

**Test.** `testdata/forwarder/follower.txt` in `internal/consensus/dissemination`. Its case of expired transactions asserted the bug, and now uses transactions that have expired by block time.
