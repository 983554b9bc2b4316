# A fence override had no effect with a read-only mark

**Found by** a model that tested operations.

**Symptom.** `fence override` exited with 0, but the validator stayed fenced and the network stayed halted.

**Cause.** A mark that was not writable was lowered only in memory. The next start found the record behind the file, and cleared the override.

**Fix.** The signer keeps the step that the file really holds. An override, also with `--abandon-blocks-after`, fails before it changes anything if that mark would undo it. The error names the file and `signing_mark`.

**Cost.** The operator must make the mark writable or choose another path.

**Test.** `TestOverrideFailsIfTheMarkCannotBeLowered`. When the bodies moved out of the signer, the command deleted them before this check, a locked one included. `TestRefusedAbandonmentKeepsTheBodies` covers that order.
