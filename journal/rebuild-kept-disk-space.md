# A rebuild of the state kept disk space that the node needed

**Found by** a model that tested the [rebuild](damaged-states-deadlock.md#if-every-start-needs-a-damaged-page).

**Symptoms.** A rebuild continued during a snapshot download, and competed with it for space and processor time. A kill during the activation of a rebuilt state left the damaged one in `state.<timestamp>` for ever.

**Cause.** The rebuild was stopped only after the download, although a node that has selected a target never uses it. The previous state was deleted after the step that a start repeats.

**Fix.** Selecting a target stops the rebuild and deletes its files. A file in the staging directory marks a rebuild, so the deletion is part of the repeatable activation.

**Cost.** None.

**Test.** `TestSnapshotDownloadEndsARebuild` and `TestInterruptedActivationOfARebuiltStateDeletesThePreviousOne`.
