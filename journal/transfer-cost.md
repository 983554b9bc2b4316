# The cost of a transfer

## Problem

On two cores a transfer cost a validator 23 to 27 µs, against a roofline of 11. A payment with an ID cost half as much again, and eight cores were half idle at saturation. Profiles of three validators of the reference fleet had no function above 7%.

**The profile was right to look flat.** One change cut a large part by a third, on processors without AVX-512. The others shorten serial phases or remove a stall, and their CPU time is within the noise.

## Roofline

CPU time in µs on one core of a shared AMD EPYC (Zen 5), whose speed varied by a third. *Without* means `GODEBUG=cpu.avx512f=off`. Signatures are medians of six runs over batches of 2,048 from 10 million Zipf senders. Execution is the median of three runs of

    go run ./benchmarks/execution -directory D -accounts 1000000 -version 6 -transfers 40000 -segments 3 -late 2 -blocks 12 -warm-up 240000

with `-ids -transfers 20000` for IDs. The figures for 10 million accounts are single runs with 40,000 to 60,000 transfers in three or four parts.

| Part | With AVX-512 | Without |
|---|---|---|
| Signature; with hints | 1.7; 1.1 | 4.5; 2.9 |
| Decoding, rules, conservation, trie and log of a plain transfer | 5.0 | 5.9 |
| The same with an ID | 12.2 | 15.0 |
| With 10 million accounts: plain; ID | 6.1; 20 to 24 | Not run |
| Lanes, sockets and the saved body (estimate) | 1.5 | 1.5 |
| **A validator that admits nothing: plain; ID** | **8.2; 15.4** | **11.9; 21.0** |
| Ceiling of 2 cores in tx/s | 240,000; 130,000 | 170,000; 95,000 |
| Ceiling of 8 cores | 980,000; 520,000 | 670,000; 380,000 |

This is the roofline of today's kernels and data structures in a loop that does nothing else. A running node takes about twice as long for the same functions: they alternate every few milliseconds, each finds the processor's caches filled by the others, and on the fleet a core is a hardware thread beside other tenants.

## Where the time goes

Shares of CPU time. The first column is three validators of the reference fleet at 45,000 tx/s and under overload, at b1aef6fa. The second is one validator of eight cores that admitted all of 177,000 tx/s, at bac4ae39. Both had AVX-512. Allocation is part of each row.

| | Fleet, about 25 µs | Only validator, 24.6 µs |
|---|---|---|
| Staging the trie, updating its cache, savepoints | 23% | 9% |
| Reading the state for execution | 9% | 4% |
| Signatures, hints and their cache | 19% | 13% |
| Decoding, rules, conservation, receipts tree and replay check | 14% | 11% |
| Event loop | 9% | 13% |
| Peer sockets and unpacking | 8% | None |
| Admission apart from signatures, and receipts | Under 2% | 31% |
| Collector and sweeper | 5% | 9% |
| Block log and saved body | 2% | 2% |

## Whole validators

Three alternating runs on an otherwise idle virtual machine of 32 EPYC cores without AVX-512, with a million accounts and no delay. *Before* is 3ecd1b5f. Steps last 5 to 7 s, so no rate was held for minutes.

[The manual](../docs/performance.md#payment-ids) has the commands for four validators of two cores. *After* is 4900e7a5. **It also has the lanes' larger batches, hints and fewer parts for each block**, which probably gave most of the gain: the changes below explain about 2 to 3 of the 10 µs. The first old run waited longest for the host.

| Four validators of two cores | Before | After |
|---|---|---|
| 65,000 transfers offered: goodput | 50,500; 62,400; 57,600 | 64,700; 65,300; 65,200 |
| Accepted p99 in s; refusals | 2.70, 105,000; 1.56, 0; 2.73, 13,000 | 1.35; 1.27; 1.23, none |
| µs for each | 35.0; 28.4; 29.5 | 19.0; 19.3; 19.0 |
| 42,000 payments with IDs offered: goodput | 33,800; 38,900; 36,400 | 41,600; 41,900; 41,800 |
| Accepted p99 in s; refusals | 2.62, 61,000; 1.79, 0; 2.20, 9,000 | 1.23; 1.17; 1.17, none |
| µs for each | 53.8; 45.0; 49.2 | 32.5; 30.5; 29.7 |
| A file of a million rows, on all 32 cores, s | 26.5; 26.3; 25.5 | 20.9; 20.6; 20.8 |

The new build used only 1.3 of 2 cores in the last steps, so **its highest rates, and their ratio, are not measured**. The CPU times suggest 58 to 64%. A transfer is within 1.6 times the roofline although each validator admits a quarter of them. Eight cores were measured only at an earlier commit:

    DURATION=5s benchmarks/saturation.sh bin/nerova 3 8 160000,220000 --block-interval-ms 500 --node-skew 0 --sign-ahead 1500000
    DURATION=5s benchmarks/saturation.sh bin/nerova 3 8 70000,100000 --block-interval-ms 250 --node-skew 0 --payment-id-share 1

| Three validators of eight cores | Before | c6e70b9d, without the new kernels |
|---|---|---|
| Goodput of 220,000 transfers offered | 128,000; 145,000; 144,000 | 143,000; 161,000; 172,000 |
| Busy cores then | 4.7; 4.8; 4.7 | 4.9; 5.1; 5.3 |
| 70,000 payments with IDs: p99 in ms, without a refusal | 493; 421; 538 | 477; 428; 460 |
| Busy cores then | 2.9; 3.0; 2.8 | 2.8; 2.6; 2.7 |
| Goodput of 100,000 payments offered | 86,000; 87,000; 85,000 | 85,000; 93,000; 88,000 |

The payments with IDs were probably bound by the load generator, which had eight cores: nothing was refused, and blocks were executed 50 ms after their cutoff. The transfers were refused with three cores idle. These validators had one lane, whose owner cuts 512 transactions at a time, and that is the suspected limit. The only validator of the profile above committed 177,000 tx/s on 4.4 cores, and its API refused the rest for that one client.

## Changes

| Commit | Change | Gain alone |
|---|---|---|
| 4efb3881 | The AVX2 kernels multiply with fused multiply-adds | 6.3 to 4.5 µs for a signature, and 3.9 to 2.9 with hints. All six new runs were below all six old ones. |
| 3b1327b3 | Verification caches the square roots of 131,072 keys | 7.4 to 6.9 µs with AVX2 and 2.17 to 2.09 with IFMA, interleaved batch by batch in one process. Separate processes showed no gain beyond the noise. |
| e1e86997, c6e70b9d | The conservation check, the sort and the gathering of keys use all cores. A growing state is not walked twice. | On eight cores, 40,000 payments with IDs take 75 to 76 ms instead of 83 to 85, and 100,000 transfers 82 to 90 instead of 86 to 111. CPU time fell by 0 to 5%, which is within the noise. Not timed apart. |
| bac4ae39 | A late savepoint in the page cache prepares pages during its sync | No stalled commit in 1.6 million payments with IDs, against 2, and 6 in 2 million. One run each, on a shared disk. |
| 273e329e | An origin's pending transactions are in an `idmap` | The Go map had half of the event loop in the second profile, and 6% of the node. Not timed afterwards. |
| 1b5d7caa | The leaf cache follows a state of up to 2 GiB | Not timed. Two million records take 10 million balances past the former 1 GiB. |
| 86fd20a9, 80a7fa17 | A payment file joins its rows, matches its receipts and decodes them concurrently | Not timed apart; see below. |

### Floating point in the signature kernels

AVX2 multiplies only 32-bit integers, so a product of five 51-bit limbs took 109 multiplications among 268 operations. With limbs as signed integers in a `float64`, one fused multiply-add rounds a product to its high half, and a second gives the exact remainder. The bit patterns of the halves are summed as integers. That takes 166 operations, which spread over the floating-point and the integer units. `tools/assembly/avx2_field.go` has the bounds.

- The method needs |a·b| ≤ 2^102. Two sums of carried limbs exceed that by a few parts in 2^35. So every addition and subtraction precedes the carry, and a bucket stores y - x and y + x. That costs one more carry for each point addition.
- Accumulating the high halves inside the multiply-adds would save a further sixth of the operations. The middle column then exceeds 2^53 in the worst case, so it was rejected on paper.
- A wrong result still rejects nothing, because the library decides every signature of a failed range. The tests compare both additions with the portable ones at the limb bounds and at powers of two, where rounding ties. The differential tests and fuzzers cover the new path unchanged, and each arithmetic has its own cache of roots, so that none hides another's.
- The determinism check forbids floating point in `protocol`, and now exempts two files by name.

### A file of a million rows

[The earlier method](payment-file-speed.md), without AVX-512, on 11 cores of a machine whose load average was 30 to 70. *After* is 673ad789, and includes that period's changes to the lanes.

| | Before | After |
|---|---|---|
| Seconds, alternating | 34.7; 36.2; 35.9 | 32.2; 30.5; 32.4 |
| CPU seconds of the four validators | 172; 161; 145 | 117; 107; 100 |

With AVX-512, one pair took 27.9 s before and 30.9 s at 86fd20a9, and an earlier run of 4efb3881 took 29.1 s. The command appears to be the limit. It sends nothing for 6 s and writes its outputs for 3.5 s. In between it has at most 98,304 rows in flight, and one goroutine records them with four fsyncs for each 12,288.

## Payment records keep their layout

A record costs 7 to 9 µs more than a transfer on a million accounts, and about 15 on ten million. There, a payment writes 0.58 page in 0.3 calls, and the state grows by 140 to 190 bytes while all leaves split at once. The cost is that of one insertion into a random leaf, and hardly depends on the record's 67 bytes. These layouts were rejected on paper:

| Layout | Why not |
|---|---|
| Records in a subtree of their own, or under each payer | It is faster only while the records have fewer leaves than a block has payments, which ends within a minute. It would improve a benchmark and no network. The key of release 5 would need a second read. |
| Keys in order of creation time | An ID must be found whatever time it carries, so a second, random entry remains. |
| Keys in order of the ID | Sequential IDs would share leaves, but the trie has no path compression, and a payer would choose its depth. |

## Other designs that were not built

- **One write of each block.** Both writes have 2% of the CPU time. A single one would save 250 of about 2,900 bytes that a payment with an ID writes.
- **The commit beside the next height.** Receipts already precede the commit, and [overlapping heights](overlap-model.md) execute on a pending head.
- **Parallel slot assignment.** Executing 100,000 transfers on eight cores has 17 ms of slot assignment, 21 of transfers and 9 of the receipts tree in 110. But that chain already carries a million transfers or half a million payments a second, and after the cutoff only its last part remains.
- **An index of offsets in each cached leaf.** A search reads about 26 of the 70 cache lines that a changed leaf costs. The index would save about 1% of a node, and every insertion would have to maintain it.

## What stands in the way

- **Memory latency.** In `benchmarks/execution` on 10 million accounts, copying and prefetching have 17% of the samples and vector SHA-256 11%. No other function has 5%. A transfer allocates 3 KB there, and a payment with an ID 9 KB.
- **80% for payments with IDs** needs the insertion to cost 5 µs instead of 9 to 15. That takes another store, with sorted runs in place of leaves that are rewritten, and so another state commitment.
- **The disk.** 100,000 payments a second write 240 MB/s of state in 30,000 calls. Above 2 GiB of pages each also reads its record's leaf.

## Wrong guesses

- We expected the cache of roots to save a tenth of a verification. It saves 4 to 7%, and a cache of an eighth of the size saves half of that.
- A first profile on 10 million accounts showed the state at 57%. The load had begun before the caches were warm, and it starves the warm-up.
- One validator seemed to stop at 67,000 tx/s. The load generator was still signing: `--sign-ahead` does not delay the start.
