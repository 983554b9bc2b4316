# Checking histories that are too large to collect

## Problem

Eight minutes at 50,000 tx/s are 24 million transactions. On a fleet the history is spread over client machines and the chain over 150 disks. A checker that needs it all in one place would be skipped for exactly the runs that matter. A checker that raises false alarms would be ignored, and one that believes nodes' excuses would pass anything.

## Joining history and chain

The sizes are calculated; only the last option was built.

| Option | 24 million transactions | Verdict |
|---|---|---|
| Map keyed by the 40-byte ID | 52-byte slots, 1.4-2.9 GB with load factor; a cache miss each | Too much for a small client machine |
| External sort of both sides | Little memory; two more passes over the disk | Most code |
| Window of unexpired IDs | 150 s of load, 7.5 million IDs | A late resubmission needs a second mechanism |
| Table addressed by nonce | 24 bytes each, 0.58 GB, almost sequential | Chosen |

The table works because the load generator uses the line number as the nonce. The same choice makes a resubmission a pure function of the trace: the sender retains no bytes, only the operations that a first pass found to be resubmitted later.

"Every committed transaction was sent" looks as if it needed all histories together. It does not: each machine counts, per block, the transactions that its original lines account for, and the counts must add up to the block's.

## Comparing balances

Recomputing state roots in the model would check every height, but needs the encodings of all system entries, which is a second copy of the rules. Proving every touched account over the API takes millions of calls. Instead the model keeps a sum of hashes over balances and supplies, 8 bytes per height, and one node's whole state is reduced to the same sum. This also finds balances that nobody should have touched. The price is that a mismatch does not name the account. Other nodes are compared by state root.

Wrong guess: I first netted the postings of every operation. The first run against the real rules reported four wrong results, all transfers to oneself for more than the balance, which net to zero but must fail. The model was wrong. A property test now compares it with the rules on extreme amounts.

## The 5 s promise

| Who counts as online | Fails because |
|---|---|
| Every running process | False alarms: a fenced or starting validator rightly does not vote |
| Every node that reports `voting` | A network that hangs in `starting` passes |
| Nobody, for a fixed time after each fault | It hides the gaps that the promise is about |
| By status, as far as the launcher's facts justify it | Chosen |

Block time alone cannot date commits. A leaderless block has its parent's time plus 1 ms, and a locked block keeps a time from before an outage. Clients' observations alone are late when a reader is on a paused node. Both a first observation and the next proposal's time are upper bounds, so the checker takes the lower.

## Infinite latency in JSON

`null` compares below every number in jq and as 0 in JavaScript, and -1 is below every limit: with either, `p99 <= 2000` passes the worst possible run. A string breaks typed readers. The report uses 1e9 ms.

## Measurements

One run each, on an 8-core AMD EPYC machine at a load average near 37, so wall times are pessimistic.

- Load generator without the SDK, 500,000 lines over 10 million accounts: 44 µs of CPU a line with Zipf traffic, 56 µs with uniform traffic, where the key cache almost never hits. With Zipf traffic, signing is 46% of the profile and key derivation 28%. Writing the history with `encoding/json` and updating the histograms is 3%, so a custom encoder was not worth writing.
- Checker, 100,000 transfers, wall time for each: 5.5 µs with the history, 6.2 µs with the model, 10.7 µs with signatures. Arbitrary-precision arithmetic is affordable, and keeps the model independent of the node's 128-bit carries.

## First run with faults

Four validators took 500 tx/s for 88 s through an activation, a pause and a partition of half the power, a wipe, a kill of all nodes and a downgrade. Outages of up to 9.3 s raised no liveness alarm, and the model agreed with every result and with the final state.

The checker reported 3 of 44,300 lines. Each was a settlement, sent before version 3 to a node that was being killed. The SDK withheld the next node's `feature_not_active`, because the first copy might still commit, and waited for the expiry. A check of the chain alone would have passed this run: it takes the rule that silence is not a refusal.
