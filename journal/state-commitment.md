# What a trie leaf hashes

## Problem

A leaf of up to 4,000 bytes makes a cold balance one page read. But SHA-256 of 4 KiB takes 3.2 µs, and the whole store had a budget of 8 µs per transfer. Skew helps less than it seems: with Zipf traffic on 10 million accounts, a block of 3,000 transfers changes about 1.3 distinct balances per transfer, and one of 40,000 about 1.0 (calculated). The commitment is frozen with the first protocol version, so this had to be decided before either store existed.

## Options

The counts are SHA-256 compressions for a leaf of 3,500 bytes. They are calculated; only the chosen option was built.

| Option | Update, cached | Read and update, cold | Insert, cached | Drawback |
|---|---|---|---|---|
| Hash the leaf whole | 55 | 110 | 56 | A third of the budget |
| Hash 500-byte segments, then their hashes | 12 | 72 | about 38 | 7% more cache memory |
| Leaves of 500 bytes, several per page | about 13 | about 95 | about 13 | A second tree inside each page. Proofs would be 3 KB smaller |
| One entry per leaf | about 13 | about 225 | about 15 | Cached hashes take more memory than the entries |

## Decision

Segments. They are cut by byte offset, not by entry, so the rule is one line in the specification and ignores value sizes. 500 bytes, the domain byte and the padding fill exactly eight SHA-256 blocks, and eight segments fill a leaf. An update compares each new segment with the old one and copies the hashes of equal ones.

One segment measured 0.42 µs and one inner node 0.16 µs. SHA-256 is about 10% of the page store's CPU profile at both block sizes.
