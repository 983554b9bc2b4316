# Fuzzing every decoder

## Problem

`go test` runs only the seeds of a fuzz target, and a list of targets does not show that each decoder has one.

## Finding the gaps

The seeds of all targets ran with `-run '^Fuzz' -coverpkg`. The functions named `Decode*`, `Parse*`, `Read*`, `Load*` or `Unmarshal*` with no coverage were listed, with those of packages that no target links. Most only open a file or a socket for a decoder that is covered. Six were gaps and now have a target: node descriptors, network definitions, payment payloads, supplies, validator sets in JSON and batch sketches.

A second pass added the statement index's keys, the client's conversion of a protobuf refusal, `snapshot.json`, the runner's summaries and the test-only version 4 transfer. Writing the first showed that a key of the wrong length, or an index beyond its block, would panic; both are now errors.

## Run

Commit 2846c23, 50 targets, on a busy 8-core machine at low priority with one worker each. Each package was built once as an instrumented binary:

    go test -c -fuzz=. -o fuzz.test PACKAGE
    ./fuzz.test -test.run '^$' -test.fuzz '^TARGET$' -test.fuzztime 30s -test.parallel 1 \
        -test.fuzzminimizetime 50x -test.fuzzcachedir CORPUS_DIRECTORY

| Measure | Value |
|---|---|
| Time per target | 60 s in two passes over one corpus; 150 s for the four slowest |
| CPU time | 22 minutes in all; 4 to 162 s per target |
| Executions | 6.1 million; median 106,000 per target |
| Fewest executions | 193 (`test/releases`, which starts processes for each input), then 7,548 |
| Failing inputs | 0 |

One pass of `FuzzDecodeConsensusValues` ended with `context deadline exceeded` at its time limit. That error came from the fuzzing engine, which wrote no failing input.

This is a short campaign. It finds shallow panics and non-canonical encodings, and says little about paths behind a signature or a checksum. `make fuzz FUZZ_TIME=10m` runs a longer one.

## Second run

Commit b9fc138, the 54 targets under `client`, `internal` and `protocol`, 180 s each with one worker on 8-core virtual machines: 63 million executions, a median of 1.05 million per target and at least 121,000. No input failed. `FuzzParseServerName` ended with the same engine error at its time limit.
At 8f589e6 it ran for 120 s more without an error, as did the targets of `wire` and `state` and a new one of `sigverify`.
