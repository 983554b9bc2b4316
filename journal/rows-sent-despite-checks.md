# A payment file sent rows after a conflict or without funds

**Found by** a model that tested payments.

**Symptom.** After a run whose signer had refused, the next run sent the rows despite a conflict or a lack of funds. A running file also kept sending after a receipt had shown a conflict.

**Cause.** Unknown rows were sent again before the checks, which left them out. The pipeline read responses only when it was full, and resolved a consumed key only in the next pass.

**Fix.** The checks come first, and count every unknown row whose key is open. After it signs a chunk, the pipeline applies the responses that have arrived and resolves the consumed keys. A conflict stops that chunk.

**Cost.** A rerun reads the keys of unknown rows once more. The rows of the stopped chunk stay `unknown` until they expire. Rows that were in flight before the conflict showed are still paid.

**Tests.** `TestRerunChecksFundsBeforeSending`, `TestRerunSendsNoUnknownRowAfterAConflict`, `TestConflictInAReceiptStopsTheLaterChunks`.
