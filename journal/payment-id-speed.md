# The rate of payments with IDs

**Problem.** Payments with an ID and a reference, through `PayOnce`, reached 48 to 57% of the rate of plain transfers. The target was 60%, and the goal 80%. Those runs shared 11 cores between the validators and the load, and preceded lanes.

## Measurement

`benchmarks/saturation.sh bin/nerova 4 2 85000 --payment-id-share 1`, and the same with 130,000 plain transfers, ran side by side on a virtual machine of 32 EPYC cores without AVX-512. Each validator had two cores of its own, as on the reference fleet, and the load had 10 and 6 others. These are goodputs under overload for 10 s, and no rates held at a p99 of 2 s.

| Build | IDs, tx/s | Plain, tx/s | Ratio | µs of a validator: IDs; plain | Waiting for the host, s |
|---|---|---|---|---|---|
| e132201d | 18,900 | 30,600 | 62% | 74; 45 | 179 |
| d2e29a31 | 31,500 | 45,200 | 70% | 49; 33 | 47 |
| e132201d | 34,900 | 50,700 | 69% | 46; 31 | 24 |
| d2e29a31 | 31,600 | 47,000 | 67% | 48; 31 | 48 |
| e132201d | 30,500 | 49,400 | 62% | 51; 31 | 65 |
| d2e29a31 | 33,400 | 50,600 | 66% | 49; 31 | 24 |

**The ratio is 62 to 70%, and no change of this entry raised it.** It differs from the earlier one by the method and the processor: the load no longer competes with the validators, and signatures cost both kinds more without AVX-512. With AVX-512, at 35,000 a second, a validator took 36 µs against 23, which suggests 64%. The second build adds the [prediction of results](client-usage.md), whose cost is within the noise.

## Where the time goes

One profile of a validator at 35,000 a second, with AVX-512 and a million accounts, in µs for each payment:

| | IDs | Plain |
|---|---|---|
| Staging the trie | 10.0 | 3.0 |
| Reading the state for execution | 3.6 | 1.1 |
| Background garbage collection | 3.2 | Under 1 |
| Admission, for a share of the load | 5.0 | 3.1 |
| Signatures | 2.6 | 2.9 |
| All | 38 | 22 |

A record is 80 bytes of delta, and a branch has room for few of those, so most insertions copy their leaf to the heap. A payment allocates 12 KB in `benchmarks/execution` with 10 million accounts and eight parts. No function has a tenth of that profile: copying has 9%, hashing 7% and the savepoint's system calls 6%.

| Attempt, with `-accounts 10000000 -version 6 -transfers 40000 -segments 8 -late 4 -ids` | Before, µs | After, µs | Kept |
|---|---|---|---|
| Prefetch the whole leaf of an insertion, and its dirty header | 25.9; 25.8; 24.8 | 25.8; 27.8; 25.5 | No |
| Patches of up to 24 children instead of 12 | 25.9; 25.8; 24.8; 24.4; 26.1; 24.4 | 24.1; 23.8; 22.9; 21.7; 23.5; 26.6 | No: plain transfers took 9.7 and 9.4 instead of 9.4 and 9.0 |
| Up to 40 children | 24.4; 26.1; 24.4 | 26.3; 25.1; 22.3 | No: plain transfers took 10.0 and 10.9 |

**80% is out of reach of such changes.** It needs about 9 µs less, which is the whole difference in the trie. That would take leaves whose pending insertions exceed what a stored branch can hold, so that a leaf is copied once for each savepoint. Its moved stripes would still be hashed again.

## The SDK

The load generator took 73 µs for a payment with an ID, and 38 for a plain one. Signing is 14 µs of both. The difference is mostly a goroutine for each call, a second one for its recording signer, and the collector's scans of their stacks. Two small changes were kept, and not timed under load: an external signer needs no derived context, which had 4% of the profile, and building and signing a payment makes 25 allocations instead of 31.
