# Peers' leases could take every snapshot slot

**Found by** a model that read the code. A test then showed it.

**Symptom.** Three admitted peers that kept renewing their leases held a node's three retained states for six hours, and its state file grew meanwhile. A fourth peer whose log was above those heights had to use another source. One such peer also postponed the repair of a damaged state for ever.

**Cause.** A lease needed only a renewal, and no state was ever evicted.

**Fix.** A state starts with 15 minutes, and each 4 KiB that its peers read adds a second, up to 15 minutes ahead. A plain idle timeout was rejected, because one small read would restart it. The same rule, over all states, bounds the delay of a repair. If every slot is taken, a new lease evicts the least read of the states that are an hour old. Evicting the oldest at once would let any peer end every download.

**Cost.** A requester that scans its own state for over 15 minutes, or is evicted, selects a newer state and compares its chunks again. A peer that really downloads still holds a state for up to six hours, since a slow link looks the same. A finished download still delays a repair by 15 s.

**Test.** `TestIdleLeasesLeaveAStateForANewRequester` and `TestNewRequesterEvictsTheSlowestOldDownload`.
