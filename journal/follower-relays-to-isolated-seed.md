# A follower relayed payments only to a seed that was cut off

**Found by** a model that tested the core.

**Symptom.** A validator lost its links to the others, but not to its archive, which stayed current through a second archive. Receipts at the first archive took a median of 8.5 s and up to 17 s.

**Cause.** The validator downloaded blocks from the archive and kept its offer to propose. Any such peer excluded all others as recipients of payments.

**Fix.** A follower prefers the peers that grant it a lease, which a validator does only while a quorum answers it. Releases without leases count as before.

**Cost.** None was measured. For the 5 s of the last lease, payments still go to the isolated seed, and are sent again later.

**Test.** `TestFollowerRelaysOnlyToSeedsThatAreCurrent` fails without the fix.
