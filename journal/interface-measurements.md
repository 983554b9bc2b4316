# Interface measurements

[The manual](../docs/interface-performance.md) has the method and the current figures.

## Reading every ID of a payment file

A run used to read a sample of 1,024 IDs, so a conflict outside the sample showed only after the other rows were sent. 88d8d97 reads them all first. These are the seconds to pay 100,000 rows through a node with two cores. The builds of one series alternated.

| Series | Build | Runs |
|---|---|---|
| 1 | The sample (6cd9a7a) | 9.3, 7.5, 7.5 |
| 1 | Every ID (7795dbb) | 10.7, 10.9, 10.3 |
| 2 | The command of 6cd9a7a with the node of 7795dbb | 8.5, 8.6, 7.5 |
| 2 | Every ID (5f2919c) | 10.9, 10.7, 10.7 |
| 2 | The same, with proofs built in buffers of their final size | 10.8, 10.7, 10.8 |
| 3 | Every ID (c8533ca) | 9.2, 10.5, 10.4 |
| 3 | The same, reading the keys of release 4 while it sends, as before 88d8d97 | 8.2, 11.5, 12.4 |

The check costs about 3 s, and it stays: a conflict usually means that a file's IDs are wrong, and a payment cannot be recalled. Each row needs two proofs of absence, one for its ID and one for release 4's key, at about 20 µs of the node's CPU time each. A profile gave 29% of that to the node's own verification of the proof, which protects clients that do not verify, and 12% to growing buffers.

I expected the buffers to save half a second and the overlap more than one. Neither gained beyond the spread, so neither was kept. Dropping release 4's keys, once no such client remains, would halve the proofs.

A later profile of each side, one run each on a busy machine, found no dominant function. The 200,000 proofs are 622 MB, because each holds its whole leaf.

| CPU seconds | Node | Command |
|---|---|---|
| Verifying proofs | 1.0 | 1.0 |
| TLS and HTTP/2 frames | 1.0 | 0.9 |
| Building and encoding proofs | 0.7 | |
| The whole check | 3.3 | 4.2 |

| Option, not built | Why |
|---|---|
| Send and verify each leaf once per call | The benchmark has 1,000 accounts, so its keys share leaves. Those of a large state do not. |
| Hash the leaves of a call in vector lanes | It saves at most 0.5 of the node's 3.3 s. |
| Send a leaf only up to the key, with the hashes of its other stripes | It would save under half of the bytes, for a second proof format in both SDKs. |
| Believe a node that a key is open | A false answer about release 4's key pays twice. |

## The calls of release 5

One run of release 5 on a virtual machine of 8 cores gave these medians and p99s in milliseconds. Release 6 was measured on a machine whose other cores were saturated, and most of its times are higher. No run has compared the two releases on one machine, so the difference may be either the machine's or the release's.

| Call | JSON | gRPC | Go SDK | Command |
|---|---|---|---|---|
| Transfer | 526 / 1,010 | 520 / 1,011 | 515 / 1,004 | 606 / 1,057 |
| Settlement of 16 legs | 533 / 1,008 | 536 / 1,010 | 518 / 1,005 | 590 / 1,050 |
| Batch of 10,000 transfers | 1,173 / 1,712 | 1,063 / 1,211 | 683 / 932 | |
| Balance with proof | 0.35 / 0.64 | 0.43 / 0.91 | 0.46 / 0.78 | 29 / 32 |
| Statement of 1,000 entries in a few blocks | 35 / 44 | 18 / 22 | 15 / 19 | 62 / 77 |
| Blocks with 121,200 transactions | 254 / 309 | 119 / 140 | 108 / 119 | |

## Earlier tables

These were measured before 6cd9a7a, and were not repeated. The signers' times predate the check above and the pipelining of external signers.

### One client beside another

One client sends 100 transfers a second for 6 s, while another calls the same node without pause. All 600 transfers succeeded in each case within the SDK's default retries.

| The other client | Its connections | Its calls served per second | Median / p99 of the transfers, ms |
|---|---|---|---|
| None | | | 519 / 1,009 |
| Status | 256 | 2,181 | 522 / 1,012 |
| Statements of 1,000 | 64 | 73 | 520 / 1,010 |
| 2,000 resubmissions per call | 64 | 27 | 523 / 1,013 |
| 2,000 new transfers per call | 120 | 12 | 758 / 1,412 |

These are the medians of three runs.

### 5,000 connected clients

With `-clients 5000`, each has its own TLS connection and `Settle` stream. Connecting at 500 a second takes 3.2 / 37 ms. One transfer from each within 3 s takes 556 / 1,014 ms. The node's resident memory is then 495 MiB.

### Signers

The time of `nerova transfer --file` with each kind of [key](../docs/keys.md), on four cores against one local validator:

| Key | 10 rows | 10,000 rows | 100,000 rows |
|---|---|---|---|
| Plaintext file | 1.0 s | 1.1 s | 5.6 s |
| Encrypted file | 2.1 s | 2.1 s | 7.3 s |
| SoftHSM | 1.1 s | 8.0 s | 79 s |
