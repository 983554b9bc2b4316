# A follower that waited for a snapshot kept its seed from loading one

**Found by** a model that tested the core.

**Symptom.** A lagging follower needed a snapshot, and a new follower behind it waited for a newer state. After 75 s neither had moved.

**Cause.** A connected peer without a status counted as confirming the head, and a node that loads a snapshot sends none. One peer ahead was then no majority, so the lagging node never saw itself as behind.

**Fix.** Such a peer counts only for the first 5 s of its session. For a validator, the other validators still always count.

**Cost.** A follower whose other peers are all recovering believes the height that its last peer claims. A false claim only delays its answers.

**Test.** `TestPeerWithoutAStatusHidesTheHeightOfASeedOnlyBriefly`.
