# The cost of serving clients

## Admission on a slow disk

On 400 GB of state, a stream's requests were admitted one at a time, and each waited for its disk reads. p99 was 22 s at 3,000 tx/s; a prototype that admitted them concurrently gave 1.2 s.

| Option | Result |
|---|---|
| Admit whole requests concurrently | That prototype. It reorders a client's payments, and lets one client queue many batches for the signature workers. |
| Merge the waiting requests into one batch | Not built. A request still waits for the previous batch's reads. |
| Verify one request at a time, read concurrently, and enter the mempool in order | Chosen, with up to 64 requests of a stream in progress. |

## Where the time goes

Two validators of two threads each settle 20,000 tx/s, all submitted to the first:

    nerova devnet run --validators 2 --single-node --duration 16s --rate 20000 --node-env GOMAXPROCS=2 --directory run

The table has µs per transfer from single profiles of that node on a busy Xeon. The node would verify each signature for the block in any case.

| Step | Before vector signatures | With AVX-512 IFMA | Floor (estimated) |
|---|---|---|---|
| Hints and signatures | 27.9 | 6.3 | 2.1 |
| Rules and state reads | 3.4 | 3.1 | 1 |
| Decoding, ID lookup, mempool and waiters | 2.0 | 2.9 | 0.7 |
| Building and sending receipts; reading requests | 2.9 | Not separated | 1.3 |

We had expected HTTP/2 and the Merkle paths to matter. They are under a tenth of release 4's cost. Admission is still three times its floor: it decodes each instruction twice, and several maps miss the cache for each transfer.

On an EPYC machine, three alternating runs showed no gain: 38 to 45 µs for the whole node with release 4, and 43 to 47 with release 5. Those figures match the portable arithmetic, where the two square roots of a hint are the largest cost. Remembering the root of 16,384 recent keys then lowered that from 11.1 and 12.5 to 7.6 and 6.6 µs (Xeon, portable arithmetic, 10,000 tx/s, Zipf senders).

## From the certificate to the receipt

| Change | Gain |
|---|---|
| The client reuses the upper hashes of consecutive Merkle paths; responses cross in frames of up to 512 KiB; one allocation for a response's receipts | First to last receipt of a block of 20,000: 95 to 109 ms before, 59 to 68 ms after, in the three runs above. They were not measured apart. |
| A bit set of the awaited IDs precedes the map lookup | 2.3 to 0.5 ms for one validator's share of a block of 50,000 (`BenchmarkResolveBlock`) |
| The node keeps the receipt trees of its last three blocks | A failover no longer rebuilds one. Not measured. |

## The SDK's batching

A shorter pause between requests lowers p99 by up to that pause, so we cut it from 15 to 5 ms. That was a loss at high rates. At 20,000 tx/s on one stream the node spent about 5 µs more per transfer on smaller batches. On 150 validators at 50,000 tx/s, each node got 200 requests a second with one to three transactions, and serving them took about a tenth of its CPU time. The pause is now 5 ms for each entry of the last request, up to 15 ms.

## TypeScript

One run each of `benchmarks/interfaces/typescript.mjs`, in ms of CPU time:

| Work | Before | After | Change |
|---|---|---|---|
| Sign 10,000 transfers | 15,177 | 1,551 | `node:crypto` signs and hashes. |
| 101 signatures | 311 | 24 | It also accepts signatures. It accepts a subset of ZIP-215, so the library decides what it rejects. |
| 500 concurrent transfers | 12,881 | 1,000 | A certificate is verified once, and calls share heartbeats. |
| A batch of 10,000 | 2,301 | 1,479 | The header is decoded once instead of for each receipt. |

## The load generator

It signs 189,000 lines a second on 8 EPYC cores with Zipf traffic, and 120,000 with uniform traffic, so five machines have five times the need. Signing and key derivation take 85% of that time, and we left them alone.
