# Correct proposers were suspended after a power loss

**Found by** [the long audit](long-audit.md#open-findings). The simulator reproduces it.

**Symptom.** After all machines lost power, proposers with cold caches failed their turns, and up to five correct ones were suspended.

**Cause.** Only the first height after a start was exempt from reports.

**Fix.** A restarted validator counts no failure for 60 heights. A suspension needs the reports of more than half of the power, so this matters only if at least half has restarted.

**Rejected.** Exempting a proposer that claims to have restarted, or the heights after a jump in block time, would let a faulty proposer exempt itself.

**Cost.** For a minute after half of the power has restarted, faulty proposers are not suspended either.

**What remains.** A proposer that clients saturate for two of its turns is still suspended. Its peers see the same late blocks as from a faulty one, and taking its turns away also protects the other clients. `TestProposerThatClientsSaturateIsNotSuspended` is expected to fail. We did not trace the validator that proposed nothing for 70 heights behind a slow link. No report named it, which fits the pause of 30 heights that a lagging validator takes by itself.

**Test.** `TestColdProposerIsNotSuspendedAfterAPowerLossOfAllHosts`.
