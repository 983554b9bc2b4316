# Old state counted as current after a suspension

**Found by** a model that listed the limits of the promises. The simulator reproduces it.

**Symptom.** A validator whose monotonic clock had stopped for 30 s served a state 28 s older than the bound.

**Cause.** Proofs and leases are deadlines on the monotonic clock, which does not count a suspension.

**Fix.** The node records the difference between its wall clock and its monotonic clock. If that grows by more than 250 ms, it discards every proof, lease and open probe. Each read makes the same comparison, because queued requests run before the event loop does. `CLOCK_BOOTTIME` would cover only a suspension that the kernel knows of, and not a hypervisor that sets the guest's clock.

**Cost.** A forward step of the wall clock refuses clients until the next probe is answered, at most 1.1 s plus a round trip.

**Tests.** `TestResumedMachineServesNoOldState` and `TestSuspensionVoidsProofsLeasesAndOpenProbes`. The simulator's check no longer gives followers 10 s more.

## What remains

**Both clocks stop.** Until the wall clock is set or a peer's message arrives, such a machine has exactly the state and inputs of one that was never suspended, so no local check can differ. It answers for the rest of its proof, at most 5 s. Only a quorum's answer to each read would close that, for [a round trip per read](read-freshness.md#options).

**A follower's peer lies.** A follower can verify only block times, and these prove nothing exact: a proposer's clock may be wrong, and a leaderless block repeats its parent's time. We considered dropping the 10 s of tolerance. Followers would then refuse payments after every second leaderless block, and faulty peers could still shift the median clock against which block time is read. An exact proof needs validators to sign the follower's nonce, which is a new protocol. `TestFalseLeaseDoesNotKeepAnOldStateCurrent` is expected to fail.

A model then removed the tolerance, and measured in the simulator for what part of 50 s a follower with one honest, current peer refused clients:

| Condition | With the tolerance | Without |
|---|---|---|
| No fault | 0% | 0% |
| The follower's clock is 4 s ahead | 0% | 59% |
| The clocks of three of four validators are 4 s behind | 0% | 34% |
| A needed validator takes 0.5 s for each fsync | 0.4% | 3.9% |

Validators tolerate all of these. The change was undone: it turns a small clock error into an outage, and a lying peer still gains as much as the follower's clock is behind. Removing the tolerance only against the peer's reported clock would pass the test and protect nobody, because the liar reports that clock.
