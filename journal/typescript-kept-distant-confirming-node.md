# TypeScript confirmed every read at a distant node

**Found by** a model that tested the fixes of the clients.

**Symptom.** With a limited token, one restart of a near node raised the median read from 3 ms to 308 ms, also after its recovery.

**Cause.** Since [a fix for bursts](typescript-burst-timeouts.md), the client replaced its confirming node only after a failure, a disagreement or 500 ms of silence.

**Fix.** Every 3 s, one read asks the whole group, and the first node that confirms it takes over. Concurrent reads keep the remembered node, and its late answers do not restore it.

**Cost.** Up to three more requests every 3 s while the client reads.

**Test.** "one read of a burst replaces a distant confirming node after 3 s" in `confirmation.test.ts` fails without the fix. In the original script, the median is 5 ms before and after the restart.
