# A damaged unarchived file was neither reported nor repaired

**Found by** a model that tested the operator's tools.

**Symptom.** After 256 KiB of a file in `data/blocks/unarchived/` were zeroed, the node's archive stayed at the damaged height, although a peer of the node had the blocks. The node logged nothing and reported `damaged_file_count` 0, and every full backup failed.

**Cause.** `ReadPruned` opens a temporary log, so the damage never reached the node's list. The scrub and the repairer knew only the log.

**Fix.** `ReadPruned` and a second scrub record the damage, and the node logs and counts it. `RepairPrunedFile` writes a copy from the intact records and fetched ones, and renames it over the file. These files may be the last copies, or hold an abandoned chain, so the rename requires all of these:

- The copy has every height that the file's footer lists, linked by parent hashes.
- A fetched block is certified, and has the time and the section checksums that the footer records. If the stored header is readable, it has that hash too.
- The file was not moved or shortened meanwhile.

Overwriting only the damaged bytes was rejected, because certificates and index runs differ between nodes. Damaged index runs are omitted, since a pruned file is read only by height.

**Still open.** A file whose own header or footer is damaged, which includes a truncated one, is reported but not repaired. Without the footer nothing proves where the file ended, because the files of this directory may overlap or have gaps, so a replacement could lose blocks. A repair would have to salvage the records and keep the original. That was not attempted. A deleted file is not detected, because operators may delete these files.

**Cost.** The scrub also reads the unarchived files, at the rates of the log's scrub. A repair waits until the volume has twice the file's size free.

**Test.** `TestUnarchivedDamageIsCountedAndRepairedInTheBackground` failed with a count of 0 before the repairer used the new code. `pruned_repair_test.go` covers each field of a record, and the refusals. `TestPrunedFileWithADamagedFooterIsRepaired` is the expected failure. In a rerun of the original case on three processes, the archive followed after 3 s and the backup succeeded.
