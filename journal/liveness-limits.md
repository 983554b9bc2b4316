# Liveness bugs that remain, and why

A model examined each of these documented limits for a fix.

## A new quorum lacks the last block of the outgoing set

The old set commits its last block and stops, and no member of the new quorum has the certificate. Those members cannot tell that from a block that was never committed, in which case the old set may still replace it. Going on would therefore risk a fork. Requiring both sets to sign would be a new protocol version, and would only move the problem to that block. `TestNewQuorumCommitsWithoutTheLastBlockOfTheOutgoingSet` is expected to fail.

A relay that has not replayed its own admission is similar. It does not know the keys of the new set, so it cannot authenticate the two ends, and only its catch-up ends that. Not reproduced again.

## One Byzantine validator splits the leaderless round

It completes a prevote certificate privately, and shows it to some validators just as the round begins. Ignoring late certificates is unsafe for progress, because a correct validator may be locked on one. Deterministic agreement needs one more exchange of messages than there are faulty validators in the worst case, so no fixed time holds for every set. In `TestLateCertificateDoesNotSplitTheLeaderlessRound`, a leaderless timeout of 0.5 s instead of 1.3 s shortened the gap from 6.4 to 5.6 s, and one of 3.9 s lengthened it to 9.1 s. Neither was kept.

## Relayed paths open slowly beside collectors

Seeds 818000591 and 830000268 still failed at the start of this work, and 815000348 no longer did. A star around one hub reproduces the limit: with 9 of 13 validators online, gaps were 2.8 to 10.0 s over four seeds. Idle links have no keepalive, so each validator finds its one working link by trying collectors and neighbors in turn.

Sending link queries only to neighbors that were heard recently shortened one of four failing runs from 10.0 to 6.7 s, passed none, and was dropped. Probing all silent links would find the hub at once. But it adds all-to-all traffic exactly when a large set is overloaded, which [halted 1,000 validators](large-networks.md#link-states-halted-1000-validators) before, and we had no such network to test it on. `TestQuorumWithCollectorsCommitsThroughOneRelay` is expected to fail.

## Scripted scenarios that fail on other seeds

The seeds and the two tests of seeds in this section are those of release 5.1. [Scenarios now run on several seeds](simulator-seeds.md), with other schedules.

| Scenario | Result | What the trace shows |
|---|---|---|
| `TestFaultyProposersDoNotShrinkTheBlocksOfOthers/withhold_block`, seeds 3 and 10 | p99 of 10.4 and 10.9 s, against 10 s | In seed 3, three heights in a row fail round 0, under a protocol version without suspensions. The next blocks take the whole backlog, 13,396 payments in one, so none is shrunk |
| `TestFloodOfMoreThanABlockDisplacesNoPayment/3000`, seed 1 | p99 of 1.75 s, against 1.7 s | Every block has about one second of the load, and none is refused. The slowest block is 0.15 s late |

Neither breaks a promise, and both tests are unchanged. `TestConsecutiveWithheldBlocksKeepTheLatencyLimit` runs seed 3 and is expected to fail.

The whole suite has run on seeds 1 to 39 at commit aeaee5e. Every seed failed at least one test, but none violated a safety or liveness check of the simulator. `TestScenariosPassOnOtherSeeds` runs the flood and each of these on a failing seed, and is expected to fail.

| Scenario | Seed | What the trace shows |
|---|---|---|
| `TestTimeoutsAdaptToTheDiskOfANeededValidator` | 2 | The set-up upgrades the slow validator at 81 s, which restarts it with the initial timeouts. They are still adapting when the measured minute begins |
| `TestWronglySignedCopiesDelayNoOriginal` | 1 | After a censoring proposer's block, two transactions go to the next proposer before the current one has closed its block. A node sends such copies after two misses, and the test counts them as omissions |
| `TestSlowValidatorsThatBecomeNeededKeepTheGapBound` | 1 | A slow validator has the first turn under load, before it has measured any lag. Two heights fail round 0, so a gap of 3 s precedes the fault, against 2 s |
| `TestFaultyProposersAreSuspended/abandon_outline` | 4 | The second faulty proposer first fails a round at 36 s, inside the measured period, and is suspended for it. The p99 is 2.87 s, against 2 s |
| `TestFaultyValidatorsSuspendNoCorrectOne/announce_early_to_next_proposer` | 4 | Six validators are close together. The seventh learns of a decision with its proposal, executes the block after that, and pauses its turns as lagging |
| `TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum` | 3 | A validator with three missing links finds no quorum in `hasLinkedQuorum`, and sends link states. Blocks keep their interval. Why it finds none is not traced |
| `TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip` | 5 | A proposer whose messages take 450 ms longer fails round 0 twice in three turns, and is suspended |
| `TestOneIncidentSuspendsNoCorrectProposer/partitions_of_1.5s` | 39 | Two of the three partitions fail rounds of one correct proposer, which is suspended |
| `TestFaultyProposersAreSuspended/propose_without_offer` | 7 | No turn of the second faulty proposer gets more than two reports |
| `TestFaultyProposersAreSuspended/forge_proposal` and `propose_late` | 13 | Not traced. The p99 is up to 4.6 s, against 2 s |
| `TestEarlyTimeoutsEndNoRoundWhileAVoterHasNoOffer` | 9 | Two validators propose height 2, before any offer has begun, and split the prevotes |
| `TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe_at_0s` | 8 | After the cut, a validator on each side proposes, which fails one round. The p99 is 3.11 s, against 2.5 s |
| `TestBlocksAdaptToTheSlowLinkOfANeededValidator` | 39 | The slow validator proposes ten of the first eleven blocks under load. The next proposer then sends the whole backlog, 19,281 payments |
| `TestNetworkCommitsWhatASlowLinkCarries`, `TestVerySlowLinkKeepsTheGapBound` | 36 | Not traced. They settle 71% and 79% of what they require |
| `TestSegmentThatEveryRelayWithholdsFailsNoRound` | 34 | Not traced. One round fails |
| `TestBacklogOfAnOutageSettlesWithoutRefusals` | 39 | Not traced. The recovery takes 8.3 s, against 8 s |
| `TestAnotherProposerCommitsTheRoundAfterAFailedOne/abandon_outline` | 22 | Not traced. One height commits an empty leaderless block |
| `TestApprovedBurnOfAFrozenBalanceSucceedsOnce` | 20 | Not traced. None of the 15 burns succeeds |
| `TestDisputeInBareQuorumDoesNotRaiseTimeouts` | 26 | Not traced. The gap is 4.49 s, against 4.42 s |
| `TestFaultyProposersDoNotShrinkTheBlocksOfOthers/abandon_outline` | 38 | Not traced. The p99 is 13.4 s, against 10 s |
| `TestFirstTimeoutIncrementKeepsTheBound` | 36 | The set-up needs a second empty block, but a proposal commits |
| `TestDelayedValidatorStopsAnsweringAndRecovers` | 32 | The test reads the status of a process that its set-up has just stopped for an upgrade |
| `TestLateReplyWithForgottenPrecommitStopsVoting` | 11 | The validator first precommits in round 1, after the timeout that the test waits for. The test then uses its stopped process |

These failures needed no such test:

- `TestApprovedBurnOfAFrozenBalanceSucceedsOnce` required version 5 at 60 s, but its set-up draws the upgrades until 60 s, and on seed 2 the last came at 55 s. It now waits up to 20 s for the activation, and passes on seeds 0, 2 and 4.
- `TestLateCertificateDoesNotSplitTheLeaderlessRound` showed its bug on four of eight seeds. It now runs eight.
- `TestBurstIsNotRefusedDuringConcurrentCheckpoints` does not show its bug on seed 4, `TestBurstOverASlowLinkCausesNoEmptyBlock` on seed 34, and `TestProposerThatImitatesPartitionsIsSuspended` on seed 35. They are unchanged.

## Attempts under load and on slow hardware

A model tried these changes in the simulator, on seed 0 unless another is named. None was kept. Those that passed their own test have not run on the whole suite, the mutations or a soak.

### Repeated pulls fill a slow link

In `TestBlocksAdaptToTheSlowLinkOfANeededValidator`, the slow validator asks one holder for the same 12 segments six times in 2.3 s. The replies queue ahead of the next blocks. The test counts the heights that fail 10 to 30 s after the burst.

| Change | Failed heights |
|---|---|
| None | 4 |
| No segment pulls, which confirms the cause but leaves withheld shards unrepaired | 0 |
| Pull intervals of 0.25, 1 and 4 s | 4 |
| `retryLimit` doubles after a commit instead of being reset | 4 |
| Each holder is asked once for a proposal | 2 |
| A repeated request to a holder names one segment | 3 |
| A shard of the parent height also marks its link as backlogged | 4 |
| Every pull names one segment | 2 |
| The last two together | 0 |

The table gives the count at the end of that period less the count at its start, which was 4 in each failing run. The last row is the best lead. As tried, it repairs only two segments a second, too few for a large block whose relays withhold their shards. A later change [probes with one segment](pulls-fill-a-slow-link.md), and was kept.

### Other scenarios

| Test | What the trace shows | Change | Result |
|---|---|---|---|
| `TestProposerThatClientsSaturateIsNotSuspended` | Peers report `late_block` and `failed_round` | The first-ranked proposer pauses its offer when round 0 fails | Both proposers are still suspended at 24.5 s |
| `TestRestartedValidatorVotesInTimeForASecondFault` | The replay of 19 blocks takes 6.7 s | Commit single blocks instead of a range | Gap of 7.0 s instead of 6.9 s |
| `TestSlowValidatorsThatBecomeNeededKeepTheGapBound` | The slow validators are eight blocks behind at the fault, and must execute them before they vote | The same | 10.6 s with and without |
| `TestExcessLoadOnAnExactQuorumKeepsTheGapBound` | Rounds end without an outline, which lowers no block limit | Limit blocks to 125 units after any leaderless block | Passes, from 5.5 s. But faulty proposers could then shrink the blocks of others. A later change [limits only the proposer that failed](late-proposer-keeps-its-block-size.md), and was kept |
| `TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound` | The leaderless round times out before the slow validator prevotes | Triple that round's timeout | 7.2 s instead of 13.0 s, but a split leaderless round takes 9.1 s instead of 6.4 s |
| `TestConsecutiveWithheldBlocksKeepTheLatencyLimit` | Not traced again | Remove `firstRoundExtension` | Passes, from a p99 of 10.4 s. But it takes 0.4 s from the round of every correct large block |

`HasBareQuorum` was false for three of four equal validators during these attempts. That is [fixed](slow-link-starves-payments.md).

## Suspensions, disputes and checkpoints

A model tried each of these changes in the simulator, and kept none.

| Test | Change | Result |
|---|---|---|
| `TestProposerThatOmitsAMinorityOfSendersIsSuspended` | A validator joins the committed reports of over a third of the power | No suspension: too few senders report one turn |
| | It joins the reports of two of seven | Passes, but false reports then suspend a correct validator in `TestFaultyValidatorsSuspendNoCorrectOne` |
| `TestProposerThatImitatesPartitionsIsSuspended` | The window after a failure grows 16-fold, to 255 turns | Passes. But the proposer can then waste one turn in 256, and three short partitions that are hours apart in a large set suspend a correct one |
| `TestProposerThatClientsSaturateIsNotSuspended` | A proposer that was late pauses its offer for 16 turns | A proposer is still suspended. The pause is also as long as the suspension that it should avoid |
| `TestBurstIsNotRefusedDuringConcurrentCheckpoints` | Twice the admission limit of a burst | Passes. But a longer stall is refused as before, and on real processes a [shorter queue](capacity-filter.md#ten-times-the-capacity-missed) raised the throughput under overload from 16,900 to 28,900 tx/s |

The first three tests ask validators to tell apart runs in which they receive the same messages:

- Only a sender and the proposer see a forwarded batch. To all others, a proposer that omits the senders of under a third of the power equals a correct one that those senders report falsely.
- The proposer that imitates partitions is a correct process whose links the test cuts.
- A proposer that clients delay at every turn sends what the late proposer of `TestFaultyProposersAreSuspended` can send.

`TestDisputedTransactionFailsNoRound` has no fix within the voting rules, so no code was tried. A difference between builds first shows when a validator executes the proposal. By then the 60% that agree with the proposer may prevote it. They cannot prevote another block in that round, and the other 40% are no quorum. Avoiding the failed round needs a quorum to compare results before any prevote, which is one more phase in every block, and earlier releases would not wait for it.

## A removed validator does not catch up

Shown on real processes: its former peers refuse its key, and its log says so. That is intended, because removal must end access to the ledger, also for a stolen key. After `nerova peer add` on one validator, it caught up as a follower.

## A validator knows none of the current keys

Fixed: see [validator-knows-no-current-key.md](validator-knows-no-current-key.md).
