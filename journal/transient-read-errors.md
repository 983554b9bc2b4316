# A transient read error erased the mark or halted the network

**Found by** a model that tested the [fix for unreadable small files](unreadable-small-files.md), which introduced all three defects. No release had them.

**Symptom.** `EIO` during the first seconds of a start had lasting effects:

- On `signing.mark`, after a volume image was restored: the validator voted at once, and signed a second block for a committed height.
- On the saved bodies of all validators: each was locked on a block that none had loaded, and nothing committed until a restart.
- On the lookup of an absent `snapshot.json`: each validator stored a real request, and waited for a snapshot although its state verified.

**Cause.** Each reader took a failed read for a final answer. The mark counted as missing and was truncated, the bodies were read only once, and the request had a reason that forbids keeping the state.

**Fix.** A record counts as stale, in memory only, while its mark is unreadable. The mark is truncated only after a fence or an override is durable. The node repeats the reads of the mark and of the bodies, and reopens its data when one succeeds. A file that `lstat` shows to be absent counts as absent, and an unreadable request lets the node keep a state that verifies.

**Cost.** A mark that stays unreadable costs a fence, or an override if no quorum can set one.

**Test.** `TestUnreadableMarkPreventsSigningUntilItIsReadable`, `TestOmittedBodyIsReportedOnceItIsReadable` and `TestUnreadableReportsDoNotPreventTheStart` fail without the fix. `TestFenceReplacesAnUnreadableMark` covers a lasting error.
