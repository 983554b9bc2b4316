# Release 4 paid an ID although this build had reported it closed

**Found by** a model that listed the known bugs, and a model that read the code for more cases.

**Symptom.** Release 4 paid an ID again after this build had signed and submitted a transaction file of the first build of release 5. It also paid an ID that the first build had closed, after this build had reported it as `canceled`, as a `conflict`, or with exit code 6. `submit --payment-id` paid a file of an earlier build although release 4 had paid its ID.

**Cause.** Only `transaction create` added [the cancel of the old key](offline-files-left-release-4-key.md), and `submit` read the old key only from that cancel. The clients canceled the old key only if their own call succeeded, instead of whenever the ID was closed.

**Fix.** `sign --payment-id` and `submit --payment-id` derive the cancels from the ID and the file. The old key of a settlement depends on the original order of its legs, which the file has lost. Only one leg was moved, so there are at most 16 candidates, and each gets a cancel. The commands and both SDKs cancel the old key after every committed outcome that leaves the ID closed. A payment file does so for its paid, consumed and canceled rows, also after a conflict. It omits conflicting rows, because shifted IDs would add a useless state entry for every row.

**Cost.** `sign --signature` needs the signatures of the added cancels. A settlement takes up to 16 more blocks.

**Tests.** `TestRelease4CannotPayAnIDOfThePinnedBuild`, `TestSettlementFilesOfSeveralBuildsPayOnce`, and "a repetition closes the old key that an earlier build left open" in TypeScript.

**Still open.** A cancel needs the account's signatures. If only earlier builds sign, none exists, and if an earlier build submits, none is sent. A cancel file of the first build lacks the contents from which the old key follows.
