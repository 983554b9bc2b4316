# One planner for replay, snapshot and rebuild

## Problem

Four places chose between replaying, loading a snapshot, rebuilding and resuming. Three predicates searched the text of a stored error, so a reworded error would have changed recovery after an upgrade. A node that had asked for a snapshot waited forever in three cases in which it could have continued.

## Decision

Package `recovery` holds the choice, without I/O or a clock. A request stores a typed cause, from which the condition of the local state follows. `Plan` maps that condition and each query of the peers to one action. A running node has other inputs, so its choice between replay and a snapshot is `Monitor.Plan`.

| Option for a request of release 5, which has no cause | Verdict |
|---|---|
| Derive the cause from its text once | It keeps the dependence on wording. |
| Treat the state as suspect (chosen) | The node verifies its state before it resumes, and rebuilds it otherwise. That costs one scan, and only while no peer offers a state. |

The first version rebuilt 30 s after a download had lost its sources. On a new node that takes seconds, and discards hours of downloading, so the delay must grow with the size of the download.

A gap between the state and the block log still waits for a snapshot. The check of an empty data directory at the start, and the choice between fetching lost blocks and a snapshot, remain beside their I/O, and only name their cause.
