# Admitting a key again returned its governance to the voting key

**Found by** a model that read the governance rules.

**Symptom.** A validator had kept its governance keys through a rotation. A proposal that removed it and added the same key, for example to correct its operator's name, let the voting key propose and approve again.

**Cause.** The removal deletes the entry that links the key to its governance account, and the addition does not restore it. That rule is frozen.

**Fix.** `governance propose` and `approve` refuse a proposal that adds such a key, or rotates another validator to it. A new key is the documented way.

**Cost.** Renaming that validator's operator needs a new key.

**Test.** `TestReaddedValidatorDoesNotLoseItsGovernanceKeys`. The case was not run on real processes.
