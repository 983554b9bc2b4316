# A log that could not be pruned kept the unarchived files

**Found by** a model that tested operations.

**Symptom.** A full validator with `retained_blocks` kept its unarchived files, and the network stayed halted, although the archive had caught up.

**Cause.** A node has one challenge at a time, and a log above its budget always had priority. Replay protection needed the log's oldest file, and block time stood still, so that challenge was proven and removed nothing for ever.

**Fix.** If the log's challenge expires or removes no file, an unarchived file gets the next one. Two concurrent challenges would not work, because an archive queues one for each requester.

**Cost.** After such a stall, an unarchived file that archives claim but cannot prove delays the log's pruning by two minutes.

**Test.** `TestLogThatCannotBePrunedKeepsNoProvenUnarchivedFile` and `TestUnprovenLogKeepsNoProvenUnarchivedFile`. In the original case, the validator now votes 4 s after the archive connects. Without this fix it was still halted after 150 s.
