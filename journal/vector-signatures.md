# Vector signature verification

## Problem

Signatures took 10.4 of a validator's 27 µs for each transfer, and the [hints](signature-verification.md) that made them so cheap added 64 bytes to every 205-byte transfer on the wire. That entry rejected own assembly as too risky. The risk is real: validators with different processors must accept exactly the same signatures.

## Keeping the processors in agreement

`protocol/zip215` has one batch algorithm. An *arithmetic* supplies three functions: SHA-512 of eight inputs, sixteen square roots, and one pass of Pippenger's bucket method.

- **A vector square root is only a hint.** The portable code checks it against the curve equation, applies the sign bit, and computes the root again if the check fails. So the ZIP-215 rules for encodings exist once. The check is about a tenth of the time; we kept it instead of vectorizing it.
- **An unsatisfied equation rejects nothing.** Bisection ends at the library's single verification. A wrong sum can therefore cause a disagreement only by being the identity, and the test for the identity rejects z = 0, which is what cleared memory would give.
- That fallback would hide a broken kernel from any test of results. So the tests also require the sum of valid signatures to be the identity without the library, for the 196 small-order cases, mixed-order keys and every lane of every count up to 18.
- No known point has limbs at their bounds. The addition formulas are polynomials, so a test compares both arithmetics on extreme coordinates that are not on the curve.
- Two fuzz targets compare every path with `filippo.io/edwards25519`. Seven minutes each, 39,000 batches in all, found no difference. Go's fuzzer first spent whole minutes minimizing inputs, because the random weights make coverage vary; `-fuzzminimizetime 1x` avoids that.

The operator's switch is an environment variable, because it must also reach `nerova verify` and the other commands, and must not leave a setting that a rollback does not know.

## Kernels

Five limbs of 51 bits leave IFMA one spare bit, so all carries of an element run in parallel. With 52 bits the carries are serial and the fold by 608 overflows 64 bits; that was rejected on paper. The high halves of products have to be doubled anyway, so the factor 19 enters those doublings: 3 instructions for each limb instead of 5, and no `VPMULLQ`.

Each lane is one window of the same term, with its own buckets, so lanes never conflict. The kernel reads the portable term layout and extracts digits and limbs itself. Weights have 127 bits, not 128: the last signed digit would otherwise need a 17th window, which is a third pass for every R.

Straus's method with one term in each lane was estimated to save 24 µs for each small batch, and 11-bit windows to gain from 7,000 distinct keys on. Neither was built.

## Each change alone

Medians of seven alternating runs on one core of a shared Sapphire Rapids Xeon at a load average of 35, in µs for each signature, for 4,000 distinct keys without hints:

| Vector functions | None | SHA-512 | Buckets | Square roots | All | Library instead |
|---|---|---|---|---|---|---|
| µs | 22.5 | 21.7 | 15.6 | 12.2 | 4.6 | 24.2 |

Whole calls of `sigverify` with skewed senders, measured in the same way with `BenchmarkFindInvalid`:

| Transactions in a call | 5 | 20 | 300 | 4,000 |
|---|---|---|---|---|
| Release 4 with hints | 65 | 33 | 15.4 | 10.3 |
| Release 4 without | 73 | 44 | 26.7 | 20.6 |
| Vector with hints | 29 | 10.7 | 3.9 | 2.4 |
| Vector without | 32 | 13.1 | 5.7 | 4.1 |

| Invalid among 2,000, with hints | 0 | 1 | 20 | 200 | 2,000 |
|---|---|---|---|---|---|
| Release 4 | 10.8 | 21 | 52 | 79 | 79 |
| Vector | 2.7 | 5.4 | 6.3 | 12.9 | 61 |

The benchmark's invalid signatures are adjacent. Release 4 scattered them by sorting, so the middle columns overstate the gain.

Without AVX-512, on an otherwise idle AMD EPYC, medians of six alternating runs of commit 3bec31c, which still sorted by key. Releases 3 and 4 have the same verifier.

| Transactions in a call | 5 | 20 | 300 | 4,000 | 16,000 |
|---|---|---|---|---|---|
| Release 4 with hints | 39 | 20.5 | 9.8 | 6.2 | 5.3 |
| Portable with hints | 39 | 20.2 | 10.5 | 6.0 | 4.9 |
| Release 4 without | 46 | 29.1 | 17.9 | 13.3 | 12.1 |
| Portable without | 33 | 28.6 | 19.5 | 13.3 | 11.5 |

That machine alternated between two speeds, 1.4 times apart. The fastest run of the portable code was below release 4's fastest in every column, by 1.4% or more.

**Linking equal keys instead of sorting** gained 5% with hints at 4,000 and nothing measurable without, on warm caches. It was made for cold ones: in a fleet profile at 50,000 tx/s, reading checks and hints in sorted order cost 0.25 of 2.2 µs.

## Votes and certificates

A certificate of 100 takes 0.69 ms instead of 3.2. Votes arrive one at a time, and a single verification is mostly 253 doublings. With eleven stored multiples of each validator's key, both scalars split into 23-bit chunks that one pass covers: 29 µs instead of 70, for 1 KB a key. Full comb tables were estimated at a few µs less for 60 KB a key. Without IFMA, both stay with the library.

## What remains

Without hints, squarings are 32% of the time and bucket additions 28%. A vector addition takes 11.7 times as long as a vector squaring, and has 10.5 times as many instructions for the one port that multiplies and shifts, which suggests that this port limits both. A cache of decoded keys would save about a third of a root for each signature on skewed traffic and cost a cache miss; it was not built. A call has a fixed cost of about 130 µs, largely the 253 doublings that combine the windows.

## Cost of each implementation

| Implementation | Selected on | µs for each signature | With hints |
|---|---|---|---|
| `vector` | x86-64 with AVX-512 IFMA | 4.6 | 2.6 |
| `portable` | Every other processor | 23 | 9.0 |
| `library` | Any processor, if it is requested or the self-test fails | 24 | Ignored |

These are batches of 4,000 distinct keys on one core of a shared Sapphire Rapids Xeon:

    go test ./protocol/zip215 -run '^$' -bench VerifyEach/count=4000 -cpu 1

## AVX2

Processors without IFMA paid for release 5's additional work and gained nothing. A third arithmetic runs the same algorithm in four lanes of AVX2. These are medians of three runs of `BenchmarkVerifyEach/count=4000` on one core of a shared EPYC, in µs:

| | Library | Portable | AVX2 | IFMA |
|---|---|---|---|---|
| Without hints | 21.7 | 21.7 | 10.8 | 2.8 |
| With hints | | 10.5 | 6.5 | 1.9 |

Hints still save AVX2 more than they cost, so such a validator asks for them. [ablations](ablations.md) has the effect on whole nodes.
