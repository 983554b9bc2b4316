# The fork runbook ended in a refused override

**Found by** a model that tested the operator's tools.

**Symptom.** Two of four validators abandoned a chain of 30 blocks for one of 15, as the runbook says. `fence override` then failed with "run the node until it has caught up, or see lost-history.md", and the network stayed halted. Catching up was impossible, and that page starts by bringing the blocks back. The build of 7948301 accepted the override.

**Cause.** The runbook moves only `data/`, so `signing.mark` keeps the abandoned height. `OverrideFence` cannot distinguish that from lost committed blocks. The runbook was not updated when that check was added.

**Fix.** The runbook has a step that restores the quorum, with `--abandon-blocks-after` if the abandoned chain was longer. The error message and the runbook for a lost quorum refer to it. The check stays, because without it an override replaces committed blocks that nobody agreed to abandon.

**Cost.** A script that follows the earlier runbook needs the flag in this case.

**Test.** `TestRefusedOverrideLeadsToTheForkRunbook` failed before the change. The original case was rerun on four processes, with the command read from the runbook. After one override all four voted, each accepted a payment, and the chain passed the abandoned height. With the longer chain kept, the override without the flag gave the same result.
