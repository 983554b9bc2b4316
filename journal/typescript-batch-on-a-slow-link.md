# A full TypeScript batch got no outcome on a slow link

**Found by** a model that tested the clients.

**Symptom.** At 3 Mbit/s, all 10,000 outcomes were unknown after 180 s.

**Cause.** Five concurrent requests timed out together, and each retry sent all their bytes again.

**Fix.** A large request that times out is replaced by requests of at most 512 entries, each of which waits for a response to the previous one. A longer timeout would not suffice, because a request is admitted only within 6 s of its start. Small requests from the start would cost every batch one block for each of them.

**Cost.** After a timeout for another reason, a full batch takes [several more blocks](typescript-batch-after-a-pause.md).

**Test.** "a batch that times out is sent again in small requests".
