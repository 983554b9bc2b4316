# A restore removed an archive's old blocks

**Found by** a model that tested operations.

**Symptom.** A pruned validator's backup was restored onto the only archive. `restore` said to delete the previous files once the node ran, and blocks 1 to 4,096 were then on no node.

**Cause.** `restore` never compared the heights of the backup with those of the home.

**Fix.** If an archive's blocks start before the backup's, `restore` stages the archive's own log through hard links, repairs its newest files from the backup, appends the backup's later blocks, and verifies the result with the backup's state. If that fails, nothing changes. On every node, the advice names the height that the node must pass, and the older blocks that an archive must hold, before the previous files are deleted.

Linking the old files in front of the backup's was rejected: nodes seal files at different heights, and the transaction index spans files.

**Cost.** Such a restore verifies the whole archive, and appends with one fsync for each block. It is refused if the archive has older damage or ends before the backup starts.

**Test.** `TestRestoreLosesNoBlock`, cases `archive` and `older blocks of a validator`.
