# A hung validator counted as live throughout a halt

**Found by** a model that tested the operator's tools, with Prometheus and the shipped rules.

**Symptom.** The fsyncs of two of four validators hung. In 2 of 11 halts, `nerova_live_power` and `nerova status` showed a quorum after 90 s, and `NerovaQuorumLost` never fired.

**Cause.** A vote aged only by height or by a round change, and a halt in round 0 has neither. [The dashboard's fix](dashboard-shows-old-votes.md) had not reached the status from which it reads.

**Fix.** In the status, a validator is not live once no block has committed, and it has sent nothing, for 14 s. Metrics, `status`, `can-restart` and `governance approve` read that value.

**Cost.** None: consensus does not read it.

**Test.** `TestSilentValidatorStopsBeingLiveDuringAHalt` fails without the fix.
