# A slow signer never paid a file

**Found by** a model that tested payments.

**Symptom.** With 100 ms for a signature, all 1,300 rows of a file expired three times.

**Cause.** Up to 4,096 rows got one expiry, two minutes ahead, and were all signed before the first was sent. The cancels of a migration did the same with 32,768.

**Fix.** The first chunk has 16 transactions. Each later one has what the signers managed in 10 s at their last speed, and grows at most 16-fold. Payments and cancels share that measurement.

**Cost.** Two more journal records for a large file. A signer that needs over 7.5 s for a signature loses its first chunk.

**Test.** `TestSlowSignerPaysAFile`.
