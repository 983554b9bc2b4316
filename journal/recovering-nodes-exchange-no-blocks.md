# Recovering nodes did not exchange their last blocks

**Found by** a model that tested the core, by damaging files at random.

**Symptom.** Three validators had a damaged last record, and the fourth a damaged state. The three waited for the block and the fourth for a snapshot, for ever.

**Cause.** A node whose log ends before its state asked only peers that offer a state. The repair of other records also asks peers that are recovering.

**Fix.** If no peer offers a state, it fetches the blocks from those peers. They send no transitions, so it verifies one record at a time and learns each validator set from the record before.

**Cost.** That path starts after 10 s without an offer, and takes a round trip per block.

**Test.** `TestLogIsExtendedFromAPeerWithoutAState`.
