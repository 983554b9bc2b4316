# What the rules digest covers

## Problem

A readiness signal that names only a version number counts a build that reads that version differently. The digest must differ between such builds, yet be equal between releases built months apart.

| Option | Verdict |
|---|---|
| Hash the source or binary | Every refactoring splits the tally. |
| Hash the named parameters | Blind to the code, where the defects are. |
| Hash the vector file | Says what the build should do, not what it does on this machine. |
| Hash the outcomes of executing the vectors (chosen) | A block hash and its precommit signature cover decoding, results, effects, the trie, the header and signing. |

The three chains have 64, 70 and 77 blocks and 348 KB of JSON. A 330 KB draft of them took 19 ms to execute at start (`BenchmarkNewRegistry`, loaded 8-core AMD EPYC).

The genesis state contains the rules digest, which depends on the vectors, which contain a genesis state. The vectors break the cycle with a placeholder digest.

## Recorded vectors only prove that nothing changed

Vectors recorded from a wrong implementation freeze the error. So the scenario that records a chain states each result code and the key balances itself, and the vectors of encodings and proofs come from a Python implementation. The two implementations agreed on the first run. They have the same author, so this is not an independent review of the specification.

## How much does the digest detect?

I assumed that a scenario with every result code would be sensitive enough, and checked with 13 one-line mutations of the rules. Three left all digests unchanged:

| Mutation | Action |
|---|---|
| The latest valid expiry is refused | Added a vector. Only "1 ms too far" had one. |
| A proposer with a quorum does not enact at once | Added a vector. |
| The limit of 1,024 proposed actions per block is off by one | Left to a unit test: the vector would add about 70 KB per version. |

The digest now detects 12 of the 13. It does not cover limits that need large inputs (set, asset and block sizes) or signature verification. Mutate the rules before freezing a new version: afterwards its vectors cannot grow.
