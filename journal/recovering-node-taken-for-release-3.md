# A recovering node was taken for release 3

**Found by** a model that tested the operator's tools.

**Symptom.** On a node with a full block volume, `token create --scope monitor` called the node older than release 4, and advised a permanent token that can submit.

**Cause.** Commands recognize an earlier release by the absence of `/storage/warnings` on the administrative socket, which a recovering node did not serve either.

**Fix.** Every phase of the process serves that path.

**Cost.** None.

**Test.** `TestRecoveringNodeIsNotTakenForAnEarlierRelease`.
