# Validators with different damaged pages waited for each other

**Found by** a model that tested storage, from the code. A test then showed it.

**Symptom.** With one damaged page on each validator, all stayed in `comparing_peers`, although any two held the whole state.

**Cause.** A node that finds damage stops, and a stopped node offers nothing. Serving a snapshot also exposed latent damage, which stopped one source after another.

**Fix.** If no peer offers a state, some refuse, and no block can commit, a node resumes on its damaged state after 10 to 20 s. That is safe, because a damaged page gives an error and never a value. The random delay lets one node go first, and the others load from it. A running node postpones its own repair until 15 s after a peer's last lease.

Serving from the stopped node was rejected: savepoints have different heights, so their chunks verify against different roots.

**Cost.** A peer that keeps downloading delays a repair, and reads of the damaged accounts fail at that node meanwhile. Execution that needs a damaged page still stops the node at once.

**Test.** `TestValidatorsWithDifferentDamagedPagesRepairEachOther`.

## If every start needs a damaged page

No node could then resume, so the deadlock remained.

**Fix.** Such a node executes its block log from genesis into a staged state, and activates that as a restore does. By default some node has every block, since pruning waits for archives. Meanwhile it keeps asking its peers and reading its own state again, and uses whichever succeeds first.

**Rejected.** A stopped node could offer its savepoint. An import discards the receiver's unreadable pages, however, so a read error that would have ended becomes a loss if the source lacks the same page.

Fetching single pages from a stopped peer by their hash would need no common height, and discard nothing. An experiment refuted it: after two restarts each, two validators had savepoints at heights 11 and 15 and no equal page in their small states. A replay needs the root and the pages that blocks change, and those differ between savepoints. The peer could supply them only by a replay to that exact height, which needs its own damaged pages.

**What failed.** A model that tested the fix restarted the nodes during the repair, and added space after a failure. Neither began another rebuild, because it depended on this process's first error and ran once. It now follows every failed verification, after a pause as long as the last attempt. A node that may run on its state waits 30 s first, or the rebuild would preempt the mutual repair (`TestRebuildDoesNotPreemptAMutualRepair`).

**Cost.** Space for a second state, and the time of a full replay. If no node has every block, the genesis balances and that space, the network still needs a backup.

**Test.** `TestRebuildIsRepeatedAfterARestartAndAFailure` and `TestValidatorsRecoverIfEveryReplayNeedsADamagedPage`. `TestDamagedValidatorsRecoverWithoutTheGenesisBalances` shows the remainder, and is expected to fail.
