# --idempotency-key reported other contents as an earlier payment

**Found by** a model that read the payment commands.

**Symptom.** A burn with the key of an earlier mint exited with 6, which says that an earlier payment succeeded, although this one was never made.

**Cause.** The commands compared contents only for payment IDs and transaction files.

**Fix.** They resolve a plain key too, and report a conflict with exit code 7. Every other answer is unchanged.

**Cost.** A repeated payment reads one more block. The state holds only the last write to each 256 keys of a series, so a key after which a neighbor was used still exits with 6, uncompared.

**Test.** `TestExactlyOnceManualAndKeyedCommands`, which expected 6 for that burn.
