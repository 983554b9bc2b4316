# One deterministic replica around the consensus machine

## Problem

A pure consensus machine is easy to simulate, but few public incidents were in the voting rules. They were in what surrounds them: restart, catch-up, certificate assembly, version gates. A simulator that runs only the machine needs a second, simplified copy of exactly that code, and then tests the copy.

## Options

| Option | For | Against |
|---|---|---|
| A goroutine per concern (mempool, dissemination, catch-up) around a pure machine | Usual Go style; parallel by default | Interleavings are not reproducible; the simulator needs its own driver |
| The same under `testing/synctest` | Real code on a fake clock | Goroutine order is still random, so a seed does not reproduce a failure |
| Everything as `Step(event) []Effect` | Purest | Each disk write and execution needs an effect type, a completion event and a switch arm in two drivers |
| One event loop over an `Environment` interface (time, one timer, `RunAsync`, `Send`) | The node and the simulator implement six methods and share the rest | Anything slow on the loop delays votes, so heavy work must be moved off it deliberately |

We chose the last. The voting rules stay effects-as-data in `internal/consensus`; `internal/consensus/replica` holds the policy. This was decided by reasoning; the other three were not built.

## Level-triggered, not edge-triggered

Handlers record facts, and `Advance` derives actions from facts and time. A deadline is a comparison, `isDue(t)`, that also moves the single timer forward. No timer is ever cancelled, and "the proposer disconnected after the cutoff" needs no code: the next `Advance` chooses another proposer, the forwarder sees that its target changed, and a proposal that was unacceptable becomes acceptable. The cost is repeated evaluation, linear in the validator count. Votes and shards, the frequent events, therefore do not trigger `Advance`.

## Catch-up is not a mode

A downloaded block is verified against the head's validator set and then becomes an ordinary candidate with a commit certificate. There is no switch between "syncing" and "consensus" to get wrong, a peer's false height cannot hold a node in a sync mode, and divergence is detected by the same code in both.

## What stays on the loop

The fsync of the signing record (nothing useful can happen before the vote leaves), single vote signature checks, and the erasure coding of the node's own segments. Message decoding and hashing run on the connection's goroutine; transaction signatures, prefetch, execution and block writes run on workers.
