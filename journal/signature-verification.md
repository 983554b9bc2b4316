# Signature verification

## Problem

40,000 transactions a second on two cores leave 50 µs for each, of which the network
takes about 10. One Ed25519 verification costs 48 µs in the fastest Go library
measured. Every validator must also reach the same result for every signature,
however it was batched, so only ZIP-215 implementations qualify.

There were two designs. The first, on a library's multiscalar multiplication, took 17 µs
on a validator; commit a248048 has it. The [second](#second-design-hints) takes 7.

## First design: a library's batch equation

`experiments/signatures` reports process CPU time in µs for each signature, with
GOMAXPROCS=1 and Zipf senders over 10 million accounts. The AMD EPYC host was shared and
its speed varied by about 1.5x, so candidates take turns on the same fresh input.
Compare within a column; differences below 4% are noise. Each figure is the mean of
one run of 9,000 to 200,000 signatures.

### Libraries

`go run . -filter library -size 300 -count 9000`

| Library | Single | Batch of 300 | ZIP-215 |
|---|---|---|---|
| crypto/ed25519 | 77.7 | | no |
| cloudflare/circl | 73.6 | | no |
| hdevalence/ed25519consensus | 76.8 | 40.9 | yes |
| oasisprotocol/curve25519-voi | 47.9 | 21.8 | yes |

voi has AVX2 point arithmetic and Pippenger's algorithm. Its batch verifier cannot
merge keys, and after a failure it checks every signature singly, so
`internal/ledger/sigverify` built the equation on its public curve and scalar types.

### Changes, one at a time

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

### Batch size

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

### Invalid signatures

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

### What remained

In a profile of calls with 5,000 transactions, 42% is voi's multiscalar multiplication
and 35% the square root that decodes each R. Neither can be cached.

- Interleaving four square roots on `filippo.io/edwards25519/field` gained nothing:
  4.42 µs each against 4.50.
- An own Pippenger with wider windows on that field would add points in about 210 ns,
  estimated from its field operations, against about 170 ns in voi's AVX2 code.
- AVX-512 IFMA would speed up both parts, but none of these libraries uses it, and
  own assembly in the code that authorizes payments is not worth the risk.

## Second design: hints

At 20,000 tx/s, signatures were 37% of a validator's CPU, and 15 of those points were
decoding: 150 validators each computed the same square roots. Checking a root takes
four multiplications, and finding it about 270. So the admitting node computes the x
coordinates of R and of the key, in 8 µs, and they travel beside the transaction: 64
bytes that are never part of a block.

The curve equation fixes x up to its sign, and the verifier takes the sign from the signed
encoding. A hint that fails the equation is replaced by the square root. So a hint cannot
change a result, and x = 0 or an unreduced y needs no special case.

voi cannot build a point from coordinates, so it cannot use hints. `internal/ledger/sigverify`
has two point additions and Pippenger's method on a library's field arithmetic. Single
checks call `protocol.PublicKey.Verify`.

### Changes, one at a time

`GOMAXPROCS=1 go test ./internal/ledger/sigverify -bench FindInvalid`, on a dedicated two-core
machine of the reference type whose speed still varies by about 15%. Figures are µs for
each signature in calls of 4,000, and each row adds to the one above.

| Change | With hints | Without |
|---|---|---|
| First design, 5,000 a call, key cache warm | | 16.9 |
| Hints and own Pippenger on `filippo.io/edwards25519/field`, no key cache (commit 4b490dd) | 9.4, 10.2 | 19.6 |
| CIRCL's field: four 64-bit limbs, MULX and ADX | 7.8, 8.0 | |
| Success cache as a set-associative table, not two Go maps | 6.4, 6.6 | 14.7 |

We had guessed 5 µs for the second row, from 13 ns a multiplication; its profile implies
about 22. CIRCL does not document the range of its operands, so a test compares unreduced
ones with `math/big`. Without its assembly, as on arm64, the speed is not measured.

**Workers divide the windows of one sum**, where commit 40d5031 gave each worker its own
batch. On two cores that saves 9% of the CPU time at 1,000 signatures a call, and nothing
measurable from 2,000 on, where we expected 8 to 12%. Doubling the batch from 4,000 to
8,000 gained 3%.

| Signatures in a call | 1 | 5 | 20 | 300 | 1,000 | 4,000 | 16,000 |
|---|---|---|---|---|---|---|---|
| First design (last two: 5,000 and 20,000) | 31.4 | | 22.2 | 18.9 | | 16.9 | 16.2 |
| With hints | 40.0 | 41.0 | 24.9 | 8.6 | 8.2 | 6.7 | 6.6 |
| Without hints | 40.4 | 50.0 | 36.2 | 16.2 | 15.0 | 13.3 | 12.4 |

### Costs

- **Admission of a few transactions is slower**, by 11 to 17 µs each with the hints. One
  node pays that, and every validator saves 10.
- **The key cache is gone.** It could now save only the admitting node's root of the key.
- **The success cache is probabilistic**: 8 MB, and an entry survives 80,000 later ones
  with a probability of 99.6%. It is about 3% of the profile. It stays because a failed
  round would otherwise verify its block again, just when the network is slow.

### Invalid signatures

Small sums now cost four times as much for each signature as large ones, so groups of 16
gave way to bisection. Only the first half of a range is summed; the second is a
subtraction. Above one invalid signature in 32, ranges are checked singly.

| Invalid among 2,000 | 0 | 1 | 4 | 20 | 100 | 200 | 2,000 |
|---|---|---|---|---|---|---|---|
| µs for each signature | 7.5 | 15.5 | 25.7 | 40.3 | 60.7 | 58.7 | 58.0 |

The worst measured case is 1.5 times single checks, up from 1.26.

### What remains

A signature takes about 240 field multiplications, which are half of the profile; field
additions are an eighth. Affine additions with shared inversions would save one
multiplication in seven, but have exceptional cases that a sender can choose. They were
not built.
