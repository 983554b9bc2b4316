# A restore installed an abandoned chain, and the node hung

**Found by** a model that tested operations.

**Symptom.** After a fork, `restore` accepted a backup of the abandoned chain although the home had the checkpoint. If that chain had changed the validator set, the node stayed in `catching_up`, reported no conflict, and logged 320 KB of rejected blocks a second.

**Cause.** `restore` never read the checkpoint. The node could not verify the kept chain's next block, which another set had signed, and requested it again at once. The comparison of headers ignored every height up to the checkpoint.

**Fix.**

- `restore` compares the backup with the checkpoint, or with the home's own blocks if those lead to it.
- An archive keeps its blocks after the common height only if they reach the checkpoint and agree with it. The others stay among the previous files.
- A height that was rejected twice is requested once a second.
- A node whose head stays below the checkpoint for 10 s, while a peer claims to have reached it, compares its transitions with that peer from genesis on. The first difference is a conflict.
- On an empty disk, `restore` has only the checkpoint's hash, which says nothing about a chain that ends below it. The node served that chain's receipts, also after it had stopped as diverged. It now withholds everything after the common height from clients until it holds the checkpoint's block.

Refusing every backup between the common height and the checkpoint was rejected, because it may be the kept chain's only copy. Comparing during any replay was too, because a retired quorum could then stop a node that is downloading the true chain.

**Cost.** With an empty disk, such a backup is undecided, and the node runs for 10 s before it stops. A node on the kept chain also withholds those blocks while it is below the checkpoint, and indexes their statements afterwards. An archive on the kept chain that is restored before it reaches the checkpoint downloads those blocks again.

**Tests.** `TestNodeServesNoBlockAfterAForkUntilItHoldsTheCheckpoint`, `TestRestoreRefusesABackupOfAnAbandonedChain`, `TestRestoredArchiveKeepsNoAbandonedBlock`, `TestRepeatedlyRejectedBlockIsRequestedAfterADelay` and `TestChainThatCannotReachTheCheckpointIsRefuted`.
