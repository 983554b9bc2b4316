# The remote signer

## Problem

A validator's key lay on its node in plain text, and only that process could vote with it. A token, an encrypted key and a standby all need the [signing service](asynchronous-signing.md) in another process. The key had ten uses besides ballots, two of which read its seed.

## Design

| Question | Choice | Rejected |
|---|---|---|
| The lock | The signer checks it, embedded too. A prevote names its block's certified round. | Verifying that certificate needs the validator set, so the signer would follow the chain. The round is a fact that no pause or restore falsifies. A node that lies about it is Byzantine, and still cannot sign twice. |
| A lock on an abandoned chain | The prevote carries two headers with different parents. | A request that drops the lock durably lets a node on the wrong side of a fork drop it for its partner. |
| Epochs | In memory. A restarted signer has no holder. | A stored epoch returns with a backup, and [safety needs none](overlap-model.md). |
| The nonce | Ballots and grants need it too, not only fences. | A node that outlives its signer could otherwise keep voting on an undetected restore. |
| A dead holder | The signer counts requests, and the standby measures the time. | A lease needs a clock in the signer, and the simulator could not run it. |
| The key's other uses | A hash domain from a list, and the value, which the signer hashes. | One request type for each message makes the signer decode every peer format. The domain alone already excludes ballots. Transactions are decoded, because their kind matters. |
| Governance | A permission of each node, off by default. | |
| Transport | JSON over HTTP/1.1 and mutual TLS, also on a Unix socket. Ballots have their own connections. | File permissions do not name the node. `gob` turns a pointer to 0, which is a valid fence, into nil. |
| The node's setting | A credential file in the home. | Release 5.1 refuses an unknown key in `config.toml`, and a second file could disagree with it. |
| Overrides | Only on the stopped signer's home. | A request that discards votes would let a node sign twice. |

**Typed requests or a delegated key.** A statement takes 13 to 15 µs with the key in the process, and 90 to 107 µs over a Unix socket. Forty batches and a few hundred notices a second therefore cost a few percent of a core, and each waits one round trip off the event loop. A delegated key would save that round trip, and let a node open sessions while its signer is down. But it needs registration and revocation on the ledger, and typed requests must exist anyway for releases 4 and 5. We built those, and later a [delegation for sessions alone](pair-review.md#following-without-the-signer).

**Moving the record.** A stale flag does not stop a home from voting: any release gets a fence and continues. So `connect` first deletes `node.key`, then sends the record, and then marks it as stale. `disconnect` stores the record, makes the signer forget its copy, and only then writes the key. Each order keeps the record final while it can still be repeated, so a crash costs no fence. An exported file could have been imported twice, and `move` with its two codes loses the record if it crashes before it prints one.

## Measurements

The aim was that a signer at a round trip of 1 ms adds at most 10 ms to the p99. [With enough cores](../docs/signer.md#cost) it adds 5 to 10 ms, so there is no margin. A payment waits for up to four signatures in series: its batch, the proposal, the prevote and the precommit. In one run on segments, the proposal was 5 ms later, the prevote another 2 ms and the precommit another 3 ms.

The aim is missed when the four validators, their signers, the proxies and the load share three cores of a busy machine. Runs alternated, at 3,000 tx/s:

| Data plane, round trip, blocks | p99 embedded, ms | p99 remote, ms |
|---|---|---|
| Lanes, 1 ms, 100 ms | 144; 143; 147 | 193; 159; 170 |
| Segments, over 2 ms, 100 ms | 138; 134 | 271; 167 |
| Segments, over 2 ms, 1 s | 1,028; 1,038 | 1,056; 1,048 |

The last two rows had a proxy with Go's timers, whose delay we did not measure. Each request wakes three processes, which then wait for a core. The proposer could save one round trip by requesting its prevote with its proposal, and a delegated key another.

The figures for single requests are from three runs of `go test -bench . ./internal/operations/remotesigner`.

## Wrong guesses

- We expected JSON to be free beside an fsync. With the lock of 150 validators in the request and the reply, a precommit took 3.5 to 4.8 ms, against 0.7 to 1.2 ms embedded. With the lock in the ledger's encoding it takes 1.2 to 1.5 ms, against 0.5 to 0.6 ms.
- Signing the link state asynchronously passed every test of the router. The simulator with remote keys then crashed 0.3 s into its schedules, because the first flood read a link state that was not signed yet. After the fix, 450 schedules had no violation.

## Open

- The signer trusts its node for the height of a fence, as the embedded one does.
- A signer of an earlier release refuses a new hash domain, so a release that adds one needs the signer upgraded first. The node treats the refusal as an outage of that message.
- The transfers' steps are interrupted in tests between steps, on a real file system. Only the record and the revocation are tested with a power loss at each operation.
