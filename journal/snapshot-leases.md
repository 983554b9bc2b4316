# Peers' leases can take every snapshot slot

**Found by** a model that read the code. The bug is open.

**Symptom.** Three admitted peers that keep renewing their leases hold a node's three retained states for six hours, and its state file grows meanwhile. A fourth peer whose log is above those heights must use another source.

**Cause.** A lease needs only a renewal, and no state is ever evicted.

**Options, none built.** Evicting the oldest state lets any peer end a slow download, which would then never finish. Evicting a state without chunk reads hits a correct peer that scans a large local state or fetches blocks, and a faulty one evades it with one read. A slot for validators alone would stop followers, but no faulty validator.

**Test.** `TestIdleLeasesLeaveAStateForANewRequester`, expected to fail.
