# `peer add` accepted a mistyped key

**Found by** a model that compared [the journal of typed keys](typed-keys.md) with the promises.

**Symptom.** The command accepted a plain key of no node, and exited with 0. A wrong checksum was reported as a missing descriptor file.

**Cause.** The command parsed keys as configuration files do.

**Fix.** A plain key must be in the home's genesis, configuration or address book, where a typing error cannot match. That keeps the override of a validator's address simple during an incident. The error for an invalid key names its cause.

**Cost.** A script that admits a new follower by its plain key must pass the descriptor file instead. `init --seed` still takes a plain key: the new home knows no key yet, and the first dial logs the key that answers there.

**Test.** `TestPeerAddRefusesAKeyThatMayBeMistyped`.
