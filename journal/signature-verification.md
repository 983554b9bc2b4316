# Signature verification

## Problem

40,000 transactions a second on two cores leave 50 µs for each, of which the network
takes about 10. One Ed25519 verification costs 48 µs in the fastest Go library
measured. Every validator must also reach the same result for every signature,
however it was batched, so only ZIP-215 implementations qualify.

## Method

`experiments/signatures` reports process CPU time in µs for each signature, with
GOMAXPROCS=1 and Zipf senders over 10 million accounts. The AMD EPYC host was shared and
its speed varied by about 1.5x, so candidates take turns on the same fresh input.
Compare within a column; differences below 4% are noise. Each figure is the mean of
one run of 9,000 to 200,000 signatures.

## Libraries

`go run . -filter library -size 300 -count 9000`

| Library | Single | Batch of 300 | ZIP-215 |
|---|---|---|---|
| crypto/ed25519 | 77.7 | | no |
| cloudflare/circl | 73.6 | | no |
| hdevalence/ed25519consensus | 76.8 | 40.9 | yes |
| oasisprotocol/curve25519-voi | 47.9 | 21.8 | yes |

voi has AVX2 point arithmetic and Pippenger's algorithm. Its batch verifier cannot
merge keys, and after a failure it checks every signature singly, so
`internal/sigverify` builds the equation on its public curve and scalar types.

## Changes, one at a time

`go run . -filter 'keys|voi-batch|sigverify' -size N -warmup 600000`

| Transactions in a call | 20 | 300 | 4,096 | 20,000 |
|---|---|---|---|---|
| voi's batch verifier | 30.6 | 20.5 | 16.2 | 18.5 |
| Own equation (baseline) | 29.2 | 20.9 | 16.8 | 19.1 |
| Only a cache of 131,072 decoded keys | 27.4 | 18.7 | 14.6 | 16.8 |
| Only merging equal keys in each batch of 2,048 | 29.1 | 19.3 | 14.4 | 17.2 |
| Merging, after sorting the whole call by key | 29.2 | 19.7 | 15.0 | 16.1 |
| Merging, sorting, 16,384 cached keys | 28.2 | 18.9 | 14.3 | 15.4 |
| Merging, sorting, 131,072 cached keys | 27.5 | 18.3 | 13.8 | 15.1 |
| `sigverify`: 65,536 keys, batches of 4,096, success cache | 29.0 | 18.8 | 14.4 | 15.3 |

- **The key cache** gains 6 to 13% alone and 6 to 8% on top of merging, for 13 MB.
- **Merging** gains 8 to 14% from 300 transactions on.
- **Sorting** gains 6% at 20,000 and nothing below. It also replaces the map that
  merging would need.
- **The success cache** costs about 0.7 µs a lookup and at most 19 MB. A proposer
  would otherwise verify its own clients' transactions at admission and again in the
  block, and every validator would repeat a block's checks after a failed round.

The expected gain was a third. The result is 11 to 17% over voi on large calls,
success cache included. Merging and caching save on the same frequent senders, and
neither reduces the work on R. Uniform senders gain nothing from either.

## Batch size

| Batch size, no merging | 256 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|
| Whole verification | 19.6 | 16.6 | 16.8 | 16.5 |
| Multiscalar multiplication alone, separate run | 13.3 | 10.0 | 9.3 | 8.9 |

The plan was batches of a few milliseconds, so as not to delay votes. That means 256
signatures, at 19% more CPU. A batch of 4,096 runs for 60 ms, but the node sets
GOMAXPROCS above the worker count, so the event loop does not wait for a batch to end.
With two workers and GOMAXPROCS=4 on the eight-core host, a 1 ms timer was late by a
median of 0.12 to 0.14 ms with batches of 256, of 4,096 and with no load. Its p99 in two
runs was 1.4 and 2.3 ms for 256, and 1.2 and 4.4 ms for 4,096. This has not been
repeated on two physical cores.

## Invalid signatures

A failed batch is retested in groups of 16 with the same weights. Each failed group's
sum is subtracted from the batch's, and the search stops when nothing remains. After a
group with several failures, the next is checked singly at once. A signature that
does not decode never enters the equation.

`go run . -filter 'voi|sigverify' -size 2000 -count 20000 -invalid SHARE`

| Invalid share | 0 | 0.05% | 0.2% | 1% | 5% | 10% | 100% |
|---|---|---|---|---|---|---|---|
| Single checks | 54.2 | 52.5 | 55.8 | 53.2 | 50.0 | 46.7 | 44.6 |
| voi's batch verifier | 22.3 | 37.2 | 67.8 | 63.5 | 59.7 | 54.2 | 52.7 |
| `sigverify` | 20.5 | 27.2 | 37.3 | 43.5 | 57.0 | 58.7 | 52.6 |

The worst measured case costs 1.26 times single checks. Switching to single checks
after one failure in a group, instead of two, cost 47.8 µs at 1%. Bisection was
estimated from the multiplication costs and not built: small sums cost twice as much for
each term as large ones, so it would add about 11 µs for one invalid signature in 2,048
and 24 µs for five, against 9 and 14 µs for groups.

## What remains

In a profile of calls with 5,000 transactions, 42% is voi's multiscalar multiplication
and 35% the square root that decodes each R. Neither can be cached.

- Interleaving four square roots on `filippo.io/edwards25519/field` gained nothing:
  4.42 µs each against 4.50.
- An own Pippenger with wider windows on that field would add points in about 210 ns,
  estimated from its field operations, against about 170 ns in voi's AVX2 code.
- AVX-512 IFMA would speed up both parts, but none of these libraries uses it, and
  own assembly in the code that authorizes payments is not worth the risk.
