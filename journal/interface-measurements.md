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

## The calls beside release 5.1

On a saturated machine, release 6 took 751 ms for a transfer by command and 1,073 ms for a batch through the SDK. Release 5 had taken 606 and 683 ms on another. We suspected a regression, so `9f37e242` and `c377d788` ran alternately three times, with three networks of eight cores each time. The machine had 32 cores of an AMD EPYC without AVX-512 IFMA. Beside release 6 only, `-groups singles` ran on the last eight. Each cell has the median of the nine medians in milliseconds, and their range.

| Call | Release | JSON | gRPC | Go SDK | Command |
|---|---|---|---|---|---|
| Transfer | 5.1 | 527 (524 to 533) | 523 (521 to 529) | 519 (515 to 522) | 583 (563 to 619) |
| Transfer | 6 | 533 (526 to 538) | 530 (524 to 537) | 527 (526 to 531) | 609 (577 to 659) |
| Settlement of 16 legs | 5.1 | 533 (527 to 537) | 535 (524 to 539) | 519 (518 to 521) | 591 (565 to 625) |
| Settlement of 16 legs | 6 | 542 (533 to 555) | 541 (536 to 553) | 528 (523 to 535) | 609 (588 to 631) |
| Batch of 10,000 transfers, four calls | 5.1 | 1,123 (1,063 to 1,299) | 934 (692 to 1,038) | 879 (639 to 913) | |
| Batch of 10,000 transfers, four calls | 6 | 1,276 (1,083 to 1,341) | 927 (902 to 947) | 874 (865 to 902) | |
| Balance with proof | 5.1 | 0.48 (0.44 to 0.50) | 0.56 (0.50 to 0.58) | 0.58 (0.49 to 0.60) | 28 (26 to 30) |
| Balance with proof | 6 | 0.48 (0.43 to 0.52) | 0.57 (0.50 to 0.63) | 0.54 (0.53 to 0.61) | 31 (29 to 34) |
| Statement of 1,000 entries in a few blocks | 5.1 | 38 (33 to 45) | 14 (13 to 17) | 15 (13 to 17) | 66 (62 to 71) |
| Statement of 1,000 entries in a few blocks | 6 | 45 (43 to 56) | 14 (12 to 16) | 16 (14 to 17) | 69 (64 to 77) |
| Blocks with 121,200 transactions | 5.1 | 313 (286 to 344) | 130 (124 to 144) | 125 (117 to 140) | |
| Blocks with 121,200 transactions | 6 | 311 (289 to 353) | 131 (122 to 144) | 133 (124 to 144) | |

The large differences were not the release's. A batch's median is one of four calls, and moves by 250 ms when a call misses a cutoff: release 5.1 itself gave 639 to 913 ms through the SDK. The JSON batch has two such modes in both releases, and release 6 was in the slower one in five runs, against three.

Three small differences remain. A submission takes 5 to 10 ms longer, or about 20 by command. A command's read takes 3 ms longer, and a JSON statement 7 ms. We traced none of them; the wait for a lane's batch may explain the first.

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
