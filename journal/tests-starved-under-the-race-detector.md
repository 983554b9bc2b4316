# Two tests failed when they lacked CPU time

**Found by** the CI, under the race detector.

**Symptom.** `TestLargeResponseOutlastsTheCallTimeout` got no response in 30 s of retries, and `TestLanesShareOneConnectionOnlyIfBothNetworksAreLarge` missed a message that `Close` had to flush. With eight threads on two cores, the first failed in two of three runs of its package.

**Cause.** Both needed a real timeout of 1 s not to fire. A trace of the first showed that the server never began a response: it compresses 480 KiB for each attempt, beside the other tests. In the second, the log shows the reset that ends the flush of `Close`, while parallel tests made hundreds of TLS handshakes. We infer that its 1 s had passed.

**Fix.** The first test runs in virtual time over a connection in memory, with the same sizes and timeouts. The second lets the flush end only by the peer's confirmation; `TestCloseFlushesEveryLane` still uses the default of 1 s. For the whole kind, every package whose tests use sockets or processes with real timeouts now runs alone, and the transport's tests of large networks run in sequence.

**What failed.** We first suspected that abandoned responses keep a slow link full, so that every retry times out. A probe in virtual time recovered at the third attempt. Compiling the standard library's cryptography without the race detector saved only a third of the CPU time, and was dropped.

**Cost.** The CI takes a few minutes longer. The product behaves as before.

**Test.** Those two, and `TestTransportsMeterTheirConnections` for the dialer that the first test replaces.
