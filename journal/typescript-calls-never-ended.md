# TypeScript calls skipped nodes and outlasted their timeout

**Found by** a model that tested the SDKs.

**Symptom.** A call that the first node could not complete never reached the node after a paused one. With `timeoutMs` of 1 s, `cancelKey` took 6 s, and `reconcileStatement` never returned from a node that sent empty pages.

**Cause.** After a silent node, the rotation restarted at whichever node first answered a heartbeat. Each step of a call had its own deadline, and the sampling of the clock had none.

**Fix.** No endpoint is repeated before every other has been tried. All steps of a public call share one deadline. An empty page must advance by a block unless it is filtered, and its `next_index` must be an integer. A statement of releases 1 to 3, which has no header, now ends no later than the header of a state proof, instead of failing.

**Tests.** "failover reaches the nodes after a silent one", "timeoutMs bounds a call of several steps", "an empty statement page must advance to a valid position", "a statement needs no header, which releases 1 to 3 omit". The test of a failover from a paused node now counts requests from the pause on, because the first read polls random endpoints for transitions.
