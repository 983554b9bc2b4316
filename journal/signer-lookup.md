# Finding that an account has no signer set

## Problem

From version 4 every payment must know whether its account has replaced its signers. The answer cannot be in the balance: a change of signers cannot list an account's balances, and the replaced key could spend the first credit of a new asset. So authority is one entry per address. A transfer reads two balances, each a disk read in a state of 400 GB, and an ordinary hashed key would add a third read only to find nothing.

## Options

One batch of 3,000 absent keys on a store with 60,000 balances and an empty cache. The time is the best of 30 repetitions with a warm cache, on one core.

| Signer sets in the state | Hashed key | Reserved prefix | Prefix and filter |
|---|---|---|---|
| 0 | 993 pages, 202 ns per key | 3 pages, 261 ns | 0 pages, 4 ns |
| 1,000 | 996 pages, 135 ns | 56 pages, 226 ns | 1 page, 5 ns |
| 200,000 | 1,006 pages, 155 ns | 2,773 pages, 602 ns | 6 pages, 5 ns |

The hashed key read nearly every leaf of this small state. In a large one it reads a page for each key.

- **A reserved prefix** puts all signer sets in one subtree. We expected that to be enough, and it is only while the subtree is small and cached. It also costs more CPU time than a hashed key. The store sorts a batch by leading bits and guesses a key's offset in its leaf, and both assume evenly spread keys.
- **A filter in memory alone** cannot be rebuilt after a restart without scanning the whole state.
- **A filter in the committed state** needs no scan, but freezes its size into the protocol and makes some proofs large. It was not built.
- **Both** is what we chose. The prefix lets the store rebuild a Bloom filter in the background, in 48 ms for 200,000 sets. Until then reads use the subtree. The filter only grows and is in the store, so the rules do not know about it and no result depends on it.

## What remains

A benchmark, since replaced by `benchmarks/execution`, executed 30,000 plain transfers on a cached state. These are medians of seven runs of one build at both versions, on one core of a heavily loaded machine. Single runs differ by up to a quarter.

| Stage | Version 3 | Version 4 |
|---|---|---|
| Decode the payloads and compute the keys, while segments arrive | 15.8 ms | 23.6 ms |
| Rules, with the first part of the conservation check | 71.0 ms | 79.5 ms |

A plain transfer reads no more pages, but it costs about 0.55 µs more CPU time, half of it before its block closes. That is 1.6 ms for 3,000 transfers, and it misses the aim of no cost at all. The profile shows the hash of the third key (0.16 µs), the allocation of the wrapping instruction, and the key's slot in the overlay.

- Taking the key's last 28 bytes from the address would save the hash. Addresses that differ only in four bytes would then share their signers, which we did not accept in a rule about authority.
- Building `Transaction.Body` without a decoder, to gain the time back in the conservation check, changed nothing measurable.
- Putting eight bytes of the address into the key would let the rules ask the filter before they hash, and omit the key. It should remove most of the cost, but a prepared transaction's keys would depend on the state, and a change of signers earlier in the block would need a second path. It was not built.

## In release 5

These are five alternating runs of `benchmarks/execution -accounts 1000000 -blocks 20 -warm-up 100000 -version N`, with the node code of 7795dbb on two cores of an AMD EPYC.

| Version | CPU time per transfer, µs | Median |
|---|---|---|
| 3, without account controls | 6.42, 5.54, 5.87, 5.33, 6.26 | 5.87 |
| 4 | 7.51, 5.63, 5.68, 7.00, 6.54 | 6.54 |
| 5 | 5.11, 4.72, 4.74, 6.10, 5.98 | 5.11 |

The ranges overlap. Version 4 still shows about the cost above. Version 5 performs the same lookup on a new state format, and a plain transfer is no slower there than in version 3.
