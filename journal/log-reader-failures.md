# A log reader that exits or stalls stopped a validator

A model that tested deployment found that SIGPIPE ended a validator whose log reader had exited, and `transfer` after it had paid. A suspended reader hung the validator.

Go ends a process on EPIPE at descriptors 1 and 2 unless it handles the signal, and the event loop wrote its log synchronously. Every command now handles SIGPIPE, the node logs through a bounded queue, and a committed governance command keeps its exit code if it cannot print.

The cost is that lines beyond 8,192 waiting ones are dropped and counted, and a crash can lose the last queued lines. A payment file whose summary cannot be printed still exits with 1; its rerun pays nothing twice.

Tests: `TestCommittedCommandSucceedsAfterItsOutputIsClosed` and `TestStalledReaderDoesNotBlockLogging`. Both original cases pass on real processes.

A model that tested operations then saw in the code that a node which fails still printed its last error directly, so a stalled reader kept it from exiting and being restarted. That write now ends after 2 s (`TestFailedNodeExitsAlthoughItsLogReaderStalls`).
