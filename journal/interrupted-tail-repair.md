# An interrupted repair dropped the newest block file

**Found by** a model that read the block log's repair.

**Symptom.** After a crash at one point of a repair, the log lacked all blocks of its newest file. They remained only under a `*.damaged` name, which no start reads.

**Cause.** The repair renamed the old file aside, and then renamed the new one into place. The next start deleted the new one as a temporary file.

**Fix.** The `*.damaged` name is a hard link, so one rename replaces the file.

**Cost.** None. A file system that refuses hard links keeps the two renames, and so the defect.

**Test.** `TestInterruptedRepairKeepsTheNewestBlockFile` cuts the power after each operation of a repair. `TestRepairKeepsTheDamagedFileWithoutHardLinks` covers the fallback.
