# Fewer bytes for each transfer

## Problem

Each validator sent and received 650 to 940 bytes for a transfer of 205. Hints and a length make it 273, and the erasure code multiplies that by 1.8 to 3. On the reference fleet, that cost about 11 µs of CPU time.

## Encoding

`go run experiments/compression/main.go`, on 8,000 transfers with random nonces, per transfer:

| Method | Bytes, distinct accounts | Bytes, Zipf | Encode, ns | Decode, ns |
|---|---|---|---|---|
| None, without hints | 209 | 209 | | |
| Implied genesis hash and variable-length integers (calculated, not built) | 146 | 146 | | |
| S2 (chosen) | 156 | 137 | 200 | 40 |
| S2, better mode | 154 | 130 | 670 | 50 |
| Zstandard without entropy coding | 148 | 129 | 700 to 870 | 40 to 70 |

We expected to need a codec for each transaction format. A general compressor comes within 7%, finds repeated accounts, and covers future formats. Encoding is on the proposer's critical path, so the fastest won. Padding bounds the expansion to four, so a short message cannot cause much work.

## Who gets which format

The proposer signs one encoding, which all validators decode.

| Option | Verdict |
|---|---|
| Both encodings while releases are mixed | A proposal names one ID for each segment. Rejected by reasoning |
| The smallest that every connected validator handles well (chosen) | No gain until the last validator has upgraded, and one older processor keeps the hints for all |
| Hints as separate shards for those that need them | Not built. It would save 117 bytes beside an older processor |

`go test ./internal/network/broadcast -bench Segment` gave these bytes on the wire per transfer, for 150 validators and distinct accounts, before the change of relay counts below:

| Transfers in the segment | Plain | Compressed | Without hints |
|---|---|---|---|
| 700 | 824 | 666 | 474 |
| 15,000 | 501 | 405 | 288 |

With Zipf traffic the last is about 250 by calculation. Encoding takes 1.2 µs a transfer with or without compression, because fewer bytes are hashed, and now runs off the event loop. Hints no longer count toward a block's size, which had limited it to 107,000 transfers.

## Segments and relays

The fleet streamed six segments a block. Each row is one seed of the simulated fleet, with the mean time from cutoff to first commit. Differences below 10 ms are noise.

| Variant | 3,000 tx/s: ms; all messages/s | 10,000 tx/s: ms; all messages/s |
|---|---|---|
| Compressed | 251; 394 | 321; 403 |
| Intervals that halve toward the cutoff | 253; 363 | 326; 403 |
| That, with a last wave of 50 ms instead of 90 | 262; 358 | 323; 405 |
| That, with more relays for the last segment only | | 333; 423 |
| That, with more relays for every small segment (chosen) | 256; 385 | 309; 454 |

A relay uploads its shard 149 times, and the last segment seems to queue behind the earlier ones. The counts are now 5 relays up to 16 KiB, 12 up to 80 KiB, 24 up to 320 KiB, 40 up to 1 MiB, and 64 above. The first three thresholds are a quarter to a third above the simulated ones, because the simulator's few accounts compress better.

Sets of up to 64 validators keep lagging ones as relays. Their code has no margin beyond a third, so with 8 of 25 withholding shards, omitting two correct relays would lose the segment.

## Streaming a large block early

At 60,000 tx/s the fleet committed 41,500 with 1.3 of 2 cores busy. [Holding segments until the parent's prevote](forwarding.md#holding-the-next-blocks-segments) leaves no time to stream once a block is late, which makes the next one late. A block of over 10,000 units now starts at once. The simulated p99 after a step fell from 5.7 to 3.3 s at 65,000 tx/s, and from 2.75 to 2.2 s at 55,000. Doubling the limit on unverified signatures gained nothing.

## Not built

- **Dropping surplus shards unhashed.** All shard checks were 2.5% of a node's CPU time before compression, so the surplus is now about 0.6%. It needs shared state in the connections' goroutines, or unverified shards in the collector.
- **Sending parity shards only on request.** For early segments it would lower the factor from 1.83 to about 1.26, and cost a round trip whenever relays are slow.
