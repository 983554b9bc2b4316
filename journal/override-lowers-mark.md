# `fence override` erased the proof of later blocks

**Found by** a model that tested the operator's tools, as a lead from the code.

**Symptom.** A validator lost its signing record and blocks, but kept `signing.mark`. A plain override lowered the mark, so the key could sign committed heights again without `--abandon-blocks-after`, which in turn was refused.

**Cause.** Both forms of the command compared the block log only with the record.

**Fix.** Both also read the mark. The plain form fails if it proves two or more blocks that the log lacks. One missing block remains the documented risk of an override: the validator may have been the only one to store it, and the locks of the others then commit it again.

**Cost.** The validator must catch up before the override.

**Test.** `TestOverrideKeepsAMarkThatProvesMissingBlocks`. The test of the fork runbook had created its fork through this bug, and now abandons the blocks explicitly.
