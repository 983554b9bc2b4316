# An interrupted repair dropped the newest block file

**Found by** a model that read the block log's repair.

**Symptom.** After a crash at one point of a repair, the log lacked all blocks of its newest file. They remained only under a `*.damaged` name, which no start reads.

**Cause.** The repair renamed the old file aside, and then renamed the new one into place. The next start deleted the new one as a temporary file.

**Fix.** The `*.damaged` name is a hard link, so one rename replaces the file. A file system that refuses hard links gets a copy instead, with zeros for unreadable pages. The first fix kept the two renames there, and a power loss after 34 operations then left a log of height 0.

**Cost.** Without hard links, the repair needs space for one more block file. A file that does not even open is still renamed, since none of its blocks is readable.

**Test.** `TestInterruptedRepairKeepsTheNewestBlockFile` cuts the power after each operation of a repair, with and without hard links. `TestRepairKeepsTheDamagedFileWithoutHardLinks` and `TestRepairWithoutHardLinksCopiesAroundAnUnreadablePage` check the copy.
