# A full validator served no blocks to the archive that it waited for

**Found by** a model that tested operations.

**Symptom.** A validator's volume filled while its archive was down. The archive returned and stayed at height 4 of about 7,000, and the validator waited for its proof.

**Cause.** While a node waits for space it has no replica, and nothing else announced its height or answered a block request.

**Fix.** In that phase it announces the range of its log, and answers with the server that a replica uses. The status lists no protocol version, which peers of every release take as "height unknown" for freshness and "not ready" for an activation. It still answers no handshake.

**Cost.** None measured. A full node still offers no snapshot, so a new archive without the genesis balances needs another peer for its state.

**Test.** `TestFullValidatorFeedsTheArchivesThatItWaitsFor`.
