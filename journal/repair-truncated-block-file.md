# The repair deleted intact blocks after a read error

**Found by** a model that tested storage.

**Symptom.** Three of four validators started while reads of their newest block file returned `EIO`. Each replaced the file by its first block, so an acknowledged payment was in no block log. One zeroed first sector truncated a file in the same way.

**Cause.** The salvage ignored read errors, and the repair took the last record that it had found for the end of the log. Five more places made the same assumption: a read error in the last record counted as a torn write, one unreadable sector hid a whole MiB, any read error during recovery detached the newest file, a second detachment overwrote the first `*.damaged` file, and a file before a snapshot's gap was shortened if the next header was unreadable.

**Fix.** The salvage reports whether it reached the end of the file, and whether a read failed after the last record. A node repeats failed reads. It gives up an unreadable end only after peers have held, for 15 s, the last height that its signing record proves. A file that may hold more than its replacement is kept under an unused `*.damaged` name. A lost marker is taken from the first valid prefix. A transaction could imitate such a prefix, so those records are verified against their certificates.

Keeping the damaged file alone was rejected: no block would be lost, but the network would halt until an operator renamed the files back.

**Cost.** A node whose newest file has a permanently unreadable end starts 15 s later, and waits for a peer that has those blocks. A kept file takes up to 1 GiB.

**Tests.** `internal/storage/blocklog/read_error_test.go`. Its first five tests failed before the fix; the sixth uses a new field.
