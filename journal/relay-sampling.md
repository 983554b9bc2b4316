# Relay sampling and shard consistency

## Problem

A proposer that sends a 600 kB block to 149 validators uploads 89 MB. Erasure
coding through relays reduces that to a small multiple of the block, but with one
shard for each validator, everyone sends and receives 149 messages for each
segment. A small message costs about 0.28 ms of CPU on the two-core fleet, so eight
segments a second would take a third of a core before any payload.

## Model

`python3 experiments/relays/model.py` simulates 150 validators in five regions with
round trips of 20 to 200 ms. A node sends serially at 0.14 ms a message and
180 MB/s. The model omits loss, TCP slow start, receiver queues and coding time.
**These figures are modelled, not measured on a fleet.**

Each cell is the mean time until 101 validators can decode, then the mean CPU time
of one validator, in ms. The last row is the probability that 49 simultaneous
failures leave too few relays, so that the segment must be pulled.

| Segment | 1 of 5 | 2 of 8 | 4 of 12 | 10 of 24 | 12 of 24 | 15 of 32 | 34 of 64 | 80 of 128 |
|---|---|---|---|---|---|---|---|---|
| 200 B | **78, 1.4** | 82, 2.3 | 90, 3.4 | 99, 6.8 | 108, 6.8 | 104, 9.1 | 114, 18 | 146, 36 |
| 32 kB | **84, 3.2** | 87, 3.7 | 92, 4.5 | 100, 7.7 | 109, 7.5 | 106, 9.9 | 115, 19 | 146, 37 |
| 150 kB | 116, 9.8 | 105, 8.9 | **103, 8.4** | 104, 11 | 114, 10 | 110, 13 | 116, 21 | 145, 39 |
| 600 kB | 209, 35 | 175, 29 | 148, 23 | **124, 23** | 132, 20 | 124, 23 | 125, 31 | 149, 47 |
| 2 MB | 466, 113 | 349, 91 | 269, 70 | 192, 60 | 191, 51 | 172, 57 | **152, 60** | 159, 72 |
| 4 MB | 830, 224 | 595, 180 | 436, 137 | 282, 114 | 277, 96 | 241, 104 | **185, 102** | 177, 108 |
| Pull | 0.33% | 0.18% | 0.24% | 0.11% | 1.61% | 0.19% | 0.04% | 0.01% |

## Decision

The relay count follows the size: 5 up to 32 KiB, 12 up to 256 KiB, 24 up to 1 MiB,
and 64 above. Against a fixed 10 of 24, that gains 21 ms and 5.4 ms of CPU on a tiny
segment, and 97 ms on the largest. A small segment gains because a receiver completes
on the fastest of five paths instead of the tenth fastest of 24.

The data shard count is the highest that keeps the pull probability within 0.5% when
a third of the validators fail, from the hypergeometric distribution. One rule
thus gives 2 of 3 at four validators and 35 of 64 at 150.

Two first guesses were wrong:

- **Twofold redundancy.** 12 of 24 needs a pull 15 times as often as 10 of 24, and up
  to 600 kB it is 8 to 10 ms slower. It saves at most 3 ms of CPU at those sizes.
- **At most 32 relays.** Each relay uploads 149/k times the segment: 40 MB for a 4 MB
  segment at k = 15. Above 1 MiB that upload is the limit, not the message count.

Relays are sampled by count, not by power. If many small validators fail or
withhold shards, pulls are more frequent. That costs time, not safety.

## Inconsistent shards

A faulty proposer can sign a Merkle root over shards that form no codeword, so that
two subsets decode to different transactions.

| Check | Work after decoding | Guarantee |
|---|---|---|
| Encode again and compare roots | Encode, then hash 1.8 to 5 times the payload | Every subset succeeds, or every subset fails |
| Payload hash in the signed header (chosen) | Hash the payload once | Subsets that succeed agree |

The weaker guarantee suffices. A proposer can already withhold a segment from some
validators, and those pull the body once the block has a certificate. Encoding again
would add most of the first column below to the second and so nearly double it.

`go test ./internal/network/broadcast -bench . -cpu 1` on a shared AMD EPYC, one run, decoding
from the fewest data shards possible:

| Transactions | Code | Encode, hash and sign | Decode, hash and parse |
|---|---|---|---|
| 1 | 1 of 5 | 0.03 ms | 0.005 ms |
| 700 | 4 of 12 | 0.7 ms | 0.6 ms |
| 3,000 | 10 of 24 | 2.8 ms | 2.3 ms |
| 19,000 | 35 of 64 | 23 ms | 22 ms |

The library's inversion cache is off: it keeps a matrix for every subset of shards
that it has seen, and there are 10^18 subsets of 35 among 64.

## Near relays

The last segment reached the median validator about 40 ms later than a direct message would. A relay next to the proposer adds almost nothing to the direct path.

| Relays | Median time to the last segment at 10,000 tx/s | Faults |
|---|---|---|
| Sampled from all | 81 to 86 ms | As above |
| All from the nearest third | 65 ms | A peer reports its own response delay, so a faulty third can claim to be nearest and hold every shard. Rejected |
| Half from the nearest third, half from the rest (chosen) | 67 to 71 ms | Either half recovers the segment. If faulty validators fill the nearest third, the other half is correct |

The first and last rows include one run on 150 validators that alternated between them every five heights. The decision came only 2 to 12 ms sooner, far less than the 35 ms that two separate runs had suggested: the signed proposal then becomes the later input. Segments above 1 MiB need 35 of 64 shards and are sampled from all.
