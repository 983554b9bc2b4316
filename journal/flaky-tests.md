# Flaky end-to-end tests

CI failed once in `TestStandbyCommitsWhatThePreferredRegionOmits`, which had passed four runs of four locally.

## The cause

The test waited for validator 1 to log that it had detected censorship. Each validator draws its own samples, and one that joins the timeouts of a third of the power before its sample is overdue logs nothing. The standby's block then commits the reports, and the suspensions end the omissions. In 24 runs on five shared cores, a standby took over in all 24, and validator 1 logged nothing in 3.

Accepting any validator's entry would have left a second race: any failed round in the first 2.5 s also commits the reports. The test now restarts three correct validators first, which then report nothing for 60 s, so only the detector can end the omissions. It passed 30 runs of 30.

After the suspensions, the bypass still fails round 0 of the correct proposers until its 10 s have passed. The longest block gap in those runs was 584 ms, so that was left as it is.

## Finding the others

Repetition on an idle machine finds little, so the suite ran with 12 to 18 parallel tests on five cores of a saturated machine, where a restart took up to 3 s. A temporary patch delayed commits and fsyncs at random, and a script paused random nodes with SIGSTOP.

| Run | Longest added commit delay, fsync delay and pause, in ms | Failed of about 275 tests |
|---|---|---|
| 1 | none | 2 |
| 2 | 120, 4, none | 3 |
| 3 | 40, 2, 900 | 0 |
| 4 | 0, 10, 1,500 | 2 |
| 5 | 0, 10, 1,500 | 2 |
| 6 | 0, 10, 1,500 | 3 |
| 7 | 60, 6, 700 | 0 |
| 8 | none, without AVX-512 | 0 |

No failure was a violation of the history checker. Ten were wrong assumptions of a test, and are fixed:

- A receipt precedes its commit, and a promotion returns before the former active node knows of it.
- A trace of fixed length can end before an activation, or before a restart.
- A node that falls two blocks behind is `catching_up` and `unavailable` for some milliseconds.
- `WithEndpoint` avoids a node that the client has seen down.
- Parallel subtests locked one backup, and a faulty build put its correct vote into its own certificate.

Two remain. The script resumed a node that a test had stopped itself. `TestValidatorsThatStartedFromSnapshotsReleaseHoldsWithinTwoBlocks` saw two empty blocks under a bare quorum. A lane with a dead owner was the first guess, but that term's owner was running, and the test passed 40 runs of 40 without pauses, spread over all terms. The pauses are the likely cause, and the test keeps its bound.

Eight runs cannot show a failure rate below 1%. The tests that still have a scenario of fixed length, or bound a latency, fail if the machine stalls for seconds.
