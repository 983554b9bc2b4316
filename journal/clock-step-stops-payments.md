# A step of a needed validator's clock stopped payments for up to 45 s

**Found by** a model that tested consensus, on separate processes.

**Symptom.** With three of four validators online, one clock stepped by an hour. Only empty blocks committed, and receipts took 16 to 28 s.

**Cause.** The node added clock offsets from before the step to its local time after it, so every peer appeared to have stepped too. A busy session is measured only every 30 to 45 s.

**Fix.** At each 250 ms tick, a session compares the wall clock with the monotonic clock, and pings its peer after a step of more than 100 ms. The path estimator already discards samples that contradict a newer one. Relayed peers are measured every second.

**Rejected.** Storing a peer's time against the monotonic clock is wrong after a suspension, during which that clock stops and the peer's does not.

**Cost.** One ping per session and step. The offsets stay wrong for a tick and a round trip, which can fail a round.

**Test.** `TestLocalClockStepCausesOneMeasurement`.
