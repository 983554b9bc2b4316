# Pruning deleted blocks of which no verified copy existed

**Found by** a model that listed the known bugs from the manual and the code. Each case was then reproduced by a test.

**Symptom.** An archive proved a range with one damaged block, so validators could delete the last intact copy. `history.retained_blocks` deleted blocks that no archive held. A stopped node that lost its oldest block file took that for pruning, and never fetched it again.

**Cause.** A proof hashes 16 sampled blocks. Fixed retention had its own path to deletion. The log's first height was that of the first file in the directory.

**Fix.** Before it answers, an archive checks every checksum of the files in the range, from the medium. The proof itself is unchanged, so nodes of release 4 gain too. One function now deletes block files, and only on proofs. Fixed retention takes a file out of the log at the same time as before, but keeps it in `unarchived/` until it is proven. An empty `*.range` file names the oldest block file, and a start lists that file even if it is missing, which is the state that a running node already repairs.

**Rejected.** Keeping unproven files in the log would change what `retained_blocks` means for the API and for backups. Verifying a file for each of 150 challenges would take 120 MB/s, so a verification counts for 1,000 times its duration. A marker with only the oldest name would report all that release 4 pruned during a rollback as damage, so it also names the newest file.

**Cost.** An archive reads each file about once more, at up to 48 MiB/s, and the first proof of 1 GiB takes 21 s (calculated). With `retained_blocks` and neither archives nor `archive_directory`, the volume fills, as it does by default. A file in `unarchived/` that is damaged or holds only a snapshot's records stays. Archives of earlier releases still answer from samples. A loss within a second of a seal or of pruning, followed by a stop, is not detected.

**Test.** `TestArchiveProvesNoRangeWithADamagedBlockOutsideTheSamples`, `TestRetainedBlocksDeletesOnlyWhatArchivesProve` and `TestLostOldestBlockFileIsDamageAfterARestart`. `TestRestartOnFullVolumePrunesFirst` frees space on its only volume once archives have started, and `TestRestartOnFullVolumeMovesBlocksToAnotherVolumeFirst` without archives.
