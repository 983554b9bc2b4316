# Keeping an unfrozen version from real networks

Any commit can become a release while the rules of version 6 still change. A real network that activated them could not be replayed by any later build. Only devnets may therefore use the version until it is frozen.

## What marks a devnet

| Option | Why not |
|---|---|
| A new field of `genesis.json` | Releases 4 and 5 refuse unknown fields, and a devnet begins on them. |
| A setting or an environment variable of each node | Nodes could disagree, and a copied configuration would activate the version on a real network. |
| The name `devnet` alone | An existing network may have that name. The current name can also be changed by governance. |
| A new, unusual name | Devnets that release 5.1 created would lack it. |
| The derived validator keys | They depend on a seed that the genesis does not contain. |
| **The name `devnet` in the genesis, and a first asset whose issuer has a public private key** | Chosen. Every release's `devnet` writes both, the genesis hash covers both, and anyone could mint on such a network. |

## Where the limit applies

Wrong guess: the genesis hash covers those two values only through `state_root`, which a node with an existing state never recomputes. Editing them in `genesis.json` keeps the hash and makes that node treat its network as a devnet. So the node also compares both values with its state at each start, and otherwise drops the unfrozen versions. A devnet whose governance has changed either one before their activation loses them too. Recomputing the root from the opening balances would tell the two apart, and would delay every start of a large devnet.

Capping only the readiness signal would have left a node that executes version 6 from a hand-made genesis, accepts snapshots of it and reports it as supported. A node outside a devnet instead gets a registry without the version. Signals, confirmations, snapshots, metrics and `upgrade check` follow from that registry. If a later build activates the frozen version, this build stops as `unsupported_version`, like any older release, and does not report a digest mismatch.

## Refusing releases 1 to 3

Their preface lacks the field of capabilities, so the transport recognizes them before any message. Requiring the capability bits instead would add nothing: a peer that omits them is one that ignores messages, which the protocol tolerates.

Their payment files are refused before a row is read, finished or not. Telling the two apart needs the ledger lookups of the deleted migration. The key derivation of release 4 stays, because it detects a paid file to which IDs were added.

Tests of versions 1 to 3 keep their scenarios. They run releases 4 and 5 with `max_signal_version` in place of the refused ones.

## Freezing version 6

A review of the rules for overflow, conservation, determinism, unbounded work and halting parameters found no wrong result. Each of three property tests ran 15,000 random chains against the model without a difference. The mechanism above stays for version 7, and its tests skip until then.

Statement coverage suggested that the vectors were nearly complete. A mutation of each comparison and boolean operand in the rules showed otherwise: 88 of 240 mutants passed the vectors and the golden configuration, so they would have kept the rules digest. Among them were the conversion of a schedule, a change of regions without a change of the set, and the ageing of suspensions. With the added vectors and three tests, 46 pass. By inspection those are equivalent, unreachable, admission policy or shared with earlier versions, apart from a schedule that is due in the very first block of version 6, and the two conditions for reading the key of release 4, which the model also implements. Adding vectors changed the digest and no result.

One chain cannot cover both origins of a network. The vectors have that of an upgraded network, so a network that began at version 6 is covered by tests but not by the digest. So are the cap of 1,024 closed proposals and most criteria of the ranking. The model checks authority, enactment, regions and the activation time, but does not compute suspensions, rankings, closed proposals or the conversion.

The largest work for one block rose: a migration or a prune names a state key in 16 bytes, so a faulty proposer's full block can access 1.8 million keys. That is bounded, and was not measured.
