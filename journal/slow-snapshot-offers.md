# A node loaded no snapshot if every offer took over 3 s

**Found by** a model that read the code for slow links.

**Symptom.** With offers that arrive after 4 s, as when they hold many transitions, a node queried its peers without end. So did one whose checkpoint's block took over 6 s.

**Cause.** Both timeouts were fixed, because one stalled peer delays a whole query.

**Fix.** The node records each peer's last latency for each type of reply, also of a late one. The timeout is twice the lower median of those, at least the former value and at most a minute. A peer that never answers adds no sample. Doubling after each query without an offer was rejected: one paused peer would then delay a repair that can keep its own state.

**Cost.** While most peers are slow, a stalled one delays each query by the longer timeout. A node with a usable state still keeps it if no offer arrives in the first 10 s.

**Tests.** `TestSnapshotLoadsIfEachOfferTakesFourSeconds`, `TestSnapshotLoadsIfTheCheckpointBlockTakesTenSeconds`.
