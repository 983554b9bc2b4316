# A node that waited for space under its mark released its home

**Found by** a model that read the start-up code. A test then showed it.

**Symptom.** While the volume of `signing_mark` was full, the running node did not hold the lock that keeps `restore` and a second node out of its home.

**Cause.** The node released that lock so that the signer could take it, and the signer released it again when it failed to open.

**Fix.** The node keeps the lock until its recovery ends, and the signer opens under it.

**Cost.** None.

**Test.** `TestShortageThatFreeBytesDoNotShowKeepsTheAPIOpen`.
