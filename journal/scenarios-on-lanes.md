# Scenarios of earlier versions on lanes

## Problem

`go test ./internal/testnet/sim -lanes` runs the scripted scenarios at protocol version 6, and 15 tests then fail. Each either depends on segments or an earlier version, or shows that version 6 is worse. None reports a violation of safety.

## Method

The figures are from `7bd82484` or `1447bd05`, on seeds 0 to 3 unless a count is given. *Confirmed* means that an uncommitted variant of the scenario, or a trace, showed the cause. *Suspected* causes come from reading the code and the output of a slightly earlier run. [Lanes under faults](lanes-under-faults.md) has the later fixes.

## Worse under version 6

| Test | Verdict | Cause | Suggested fix |
|---|---|---|---|
| `TestFaultyValidatorsSuspendNoCorrectOne`, `send_to_subset` | **A correct proposer is suspended** on 2 of 40 seeds, and a correct validator pauses its turns on 28. On `b354b75a`, the counts are 1 and 31. At version 5, neither occurs on 40. The test fails at a pause first, which can hide a suspension | Confirmed: the suspensions follow reports of `omitted_transactions`. On seed 3, the proposer lacked early batches of two lanes, asked the same peers repeatedly, and proposed an empty block. Why validators pause is not traced | See [the failed repair](#a-repair-that-failed) |
| `TestFloodOfOneForwarderDelaysNoOther` | A correct node refuses up to 6% of 3,000 tx/s on 6 of 12 seeds, with a p99 of up to 2.2 s. Version 5 refuses none, with up to 1.4 s | Confirmed: the time to receive the flood. Without the flood, or with `ingressTimePerByte` at zero, 12 seeds refuse none. Suspected: a flooded owner echoes late, and the origin takes a wait of `minWait` for overload | Let the origin try a standby before it limits admission. Limit each peer's inbound bytes |
| `TestFloodOfMoreThanABlockDisplacesNoPayment` | Up to 1,200 refusals, in three of eight runs | Suspected: the same cause, because it uses the same flood | The same |
| `TestBacklogOfAnOutageSettlesWithoutRefusals` | On `b354b75a`, 7,000 to 11,100 payments are refused in an outage of 20 s | [Known](data-plane.md#what-remains), not examined again: the backlog may hold `faultDuration`, 3 s, of traffic | Let that allowance grow while no block commits |
| `TestSlowQuorumKeepsItsThroughput` | 5 to 9% are refused | [Known](data-plane.md#what-remains), not examined again: long paths count as queueing | None new |
| `TestTransactionsKeepSettlingUnderOverload` | Mixed. On seed 1, the first payment settles 6.2 s after the outage, against at most 0.7 s with segments. Seeds 0 and 3 fail because the backlog drains within 5 s | Confirmed: on seed 1, two heights end with an empty block of round 2, the second after a gap of 4 s. Suspected: the first proposals are too large to execute in time | Begin with small blocks after an outage. Raise the scenario's cost for lanes |

## Not applicable to lanes

| Test | Verdict | Cause | Suggested fix |
|---|---|---|---|
| `TestApprovedBurnOfAFrozenBalanceSucceedsOnce` | The burn succeeds once | Confirmed: it asserts version 5, and passes with 6 in its place | Compare with the plan's `targetVersion` |
| `TestProposerFailureAfterSlowHeightsKeepsTheBound` | The bound holds | Confirmed: it waits for a proposal with `Segments`, so no proposer stops. With `Ranges`, all three cases pass, also if batches are dropped until the proposer stops | Accept either, and drop batches too |
| `TestTransactionsSettleOnNetworkTooSlowForInitialTimeouts` | Payments settle | Confirmed: two seeds need no leaderless block. On all four, over 90% settle before the fault ends | Make the workers slower for lanes |
| `TestFaultyProposersAreSuspended`, `omit_all_transactions` | The proposers are suspended | Confirmed: the adversary drops only `Forward`, so it omits nothing. The scenario passes with `omittedRanges` | Select the adversary by version |
| `TestFaultyValidatorsSuspendNoCorrectOne`, the other four cases | Not caused by the adversary | Confirmed for `omit_some_senders`, suspected for the rest, which name the same seed and host: host 5 trails at height 1 and pauses its turns, also without faulty validators. That start occurs on 2 of 12 seeds, and on none at version 5, so it is slightly worse | Count pauses from `loadStartAt`. Find why the first batch is late |
| `TestOneProposerWithWrongResultsExcludesNothing` | No wrong result is provoked on three seeds | Suspected: its trigger arrives as a `Forward`, and lanes have no transaction that only one proposer holds | Forge a batch and a proposal |
| `TestWronglySignedCopiesDelayNoOriginal` | It checks no transaction | Suspected: the adversary and the check both read `Forward` | `useSegments`; `invalidForwards` is the adversary for lanes |
| `TestAnotherProposerCommitsTheRoundAfterAFailedOne` | At most 4 commits in round 1, of over 20 expected | Suspected: it relies on version 3, which suspends nobody, and `withholdData` passes batches | Exempt it from `-lanes` |
| `TestEarlierReleasesGetDirectVotesBesideRelayedFirstRounds` | Host 0 is not current | Suspected: it runs a release that lacks version 6 | Exempt it from `-lanes` |
| `TestDistantValidatorSettlesAtShortBlocks`, `version_5` | Better: the known failure occurs on 0 of 32 seeds | The flag replaces version 5, whose failure the case expects | `useSegments` |

## A repair that failed

`pullTip` records a reporter only for batches beyond the highest that has arrived. On seed 3, three validators had sent tips beyond a gap, and the proposer asked none of them for it. A trial that asks each such reporter first ended the suspensions on seeds 2 and 3, but had them on four other seeds of the 40, and pauses on 27. The choice of the holder is therefore not the whole cause.

The next candidate is untested: a validator should not count an omission in a lane whose batches it had to request itself.
