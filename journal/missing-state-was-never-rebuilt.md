# A missing state was never rebuilt

**Found by** a model that tested the core.

**Symptom.** Above height `sync.min_snapshot_gap`, every validator lost `data/state/manifest`. All waited for a snapshot indefinitely, although each had every block and the genesis balances. With an empty manifest they rebuilt the state within seconds.

**Cause.** The reason in `snapshot.json` selects what a node does while no peer offers a state. Only a failed read of the state or of that file started a rebuild.

**Fix.** A missing state starts one too, also if an earlier build wrote the request. The rebuild creates `data/state` if it is absent; without that, the first attempt worked only for a missing manifest.

**Cost.** A node without a state and without an offer uses CPU time and disk space for a rebuild, until it selects a snapshot.

**Test.** `TestMissingStateIsRebuiltWithoutPeers` fails without the fix. The tester's script passes on two processes.

**What remains.** Other requests still end only with a peer's state: one that has selected a snapshot, one that a catch-up made because a snapshot was faster or peers had pruned, and one made while `genesis_balances` was not set. `TestEverySnapshotRequestEndsWithoutPeers` is expected to fail. No fix was attempted. A selected snapshot has invalidated the local state and may have begun to replace the block log, a node whose next block is pruned would alternate between both services, and every new node without the balances would repeat a failing rebuild.
