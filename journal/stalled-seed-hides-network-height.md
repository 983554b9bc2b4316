# A stalled seed kept a follower from loading a snapshot

**Found by** a model that tested the core.

**Symptom.** One of a follower's two seeds ran release 4, and had stopped at an activation. The other was current and lacked the old blocks. The follower stayed at the stalled seed's height.

**Cause.** A peer that had supplied the last block, or that offered to propose, confirmed the head for ever. One peer ahead against one that confirms is no majority.

**Fix.** Those two signs count only for 14 s after the last commit, which is the longest block interval plus the 4 s for which a state stays current. After that, a seed confirms the head only with a lease.

**Cost.** During a halt of over 14 s, a lying seed can make a follower look for a snapshot. That follower is not current anyway.

**Test.** `TestStalledSeedHidesTheHeightOfAnotherOnlyBriefly` fails without the fix.

**Rejected.** Two earlier fixes listed the peers that confirm nothing, and each list missed a case.
