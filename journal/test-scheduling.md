# Scheduling the test suite

## Problem

The end-to-end tests hold real validators to the 5 s bound on block gaps, and the transport's tests use its real timeouts. `go test ./...` ran both while the compiler, the simulator and the storage tests occupied every core.

## Options

| Option | Result |
|---|---|
| `go test ./...` | 8 minutes. The first clusters start during the highest CPU load. |
| `go test -p 1 ./...` | Not tried: it also serializes 50 packages that need no isolation. |
| All other packages together, then `internal/network/transport`, then `test/e2e` | Chosen. The lost overlap is one to two minutes. |
| Longer timeouts in tests | Rejected: the timeouts are what these tests check. |

## Intermittent failures

The suite ran repeatedly on 8 cores shared with other work, at load averages of 20 to 390. None of the four failures was a defect of the node.

| Test | Cause | Change |
|---|---|---|
| `TestOverloadIsRefusedWhileBlocksCommit` | The capacity estimate replaced the injected block limit of 25 between a decision and its commit. Blocks held up to 260 transactions, so most of the load succeeded. | The injection holds, and the test also checks block sizes. |
| `TestFullDiskStopsCommitsAndLosesNoCheckpoint` | Checkpoints start at a random height from 24 to 32. A commit before height 32 could correctly report the full disk. | The test commits until the checkpoint starts. |
| `TestValidatorsKilledInALateRoundResume` | The logs fit a kill between the fsync of a precommit and its send: after the restart round 0 committed, while the test expected round 3 or later. | An earlier round is accepted only for a ballot in the killed validator's signing record. |
| `TestRestartedNodeReconnectsToAllPeers` | Under the race detector at a load average above 100, handshakes timed out and one silent session was replaced. | The test is unchanged; its package runs alone. |

`make test` on two cores (`taskset`) passed in 14 minutes.
