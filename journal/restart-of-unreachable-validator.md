# `can-restart` kept no reserve for an unreachable validator

**Found by** a model that tested the operator's tools, as a lead from the code.

**Symptom.** Asked about a validator to which it had no connection, a node approved the restart with a bare quorum. Shown in a unit test only.

**Cause.** A validator that is not live needs no reserve, because its stop changes nothing. But a disconnected one may vote through links that the asked node does not see, and other operators then count on it.

**Fix.** The exemption applies only to the asked node and to connected peers.

**Cost.** Without spare power, a question about a validator that is already stopped needs `--reserve-percent 0`.

**Test.** `TestRestartOfAnUnreachableValidatorKeepsTheReserve`.
