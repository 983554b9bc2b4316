# Failure scenarios and their tests

The audits of the promises produced this list. Names are Go tests without their `Test` prefix. Those without a package are in `test/e2e`.

| Promise | Tests |
|---|---|
| **1.** A commit has more than two thirds of the power for that exact block, under that height's rules. No height has two blocks. | `VotesForAnotherBlockNeverEnterACertificate`, `EveryReleaseRejectsOneBadSignatureAmong101OrMore`, `client.OneBadSignatureAmong101OrMoreIsRejected`, `ConflictingVotesAreKeptAndShown` |
| **2.** An acknowledged transaction is committed, survives crashes and executes once. | `KillsAtRandomTimesLoseNothing`, `EveryActionUnderLoad`, `ReceiptSurvivesKillOfAllValidatorsBeforeAnyStoresItsBlock`, `sim.AcknowledgedBlocksSurvivePowerLossOnAllHosts` |
| **3.** Clients read a gapless prefix that never changes. | `ReturningValidatorCatchesUpBeforeItAnswers`, `AccountCanSpendAsSoonAsItsCreditIsAcknowledged`, `client.BlockStreamIsGaplessAcrossFaults`, `client.ReadReflectsEarlierReceiptOnAnyNode` |
| **4.** A connected quorum on any mix of supported releases commits within 5 s. | `RollingUpgradeSettlesEveryKindOfLine`, `LostQuorumCommitsNothingAndResumesWithoutAnOperator`, `ExactQuorumCommitsAcrossAMissingLink`, `sim.DeadProposersCostOneRound` |
| **5.** An inactive feature is refused. A node whose result differs stops voting and reports it. | `NewFormatIsRefusedWhileFortyPercentHasUpgraded`, `ProposalWithInactiveFormatIsRejectedByEveryRelease`, `DivergedValidatorStopsReportsAndServesNoBalance` |

| Scenario | Result | Test |
|---|---|---|
| **Upgrades** | | |
| Three releases run at once | No disconnection; all propose | `ThreeReleasesStayConnectedAndAllPropose` |
| Failures and activations on different releases and thread counts | Identical bytes | `releases.ReleasesPrintIdenticalHashesRootsAndSignatures`, `determinism.RulesAreDeterministic` |
| A validator misses an activation | Stops; resumes from its disk once upgraded | `StaleReleaseStopsAtActivationAndResumesFromItsDisk` |
| Unready validators go offline | They still count against readiness | `rules.SilentValidatorsCountAgainstReadiness` |
| Rollback just before the confirming block | Old rules continue on the same disks. A rollback after voting to confirm counts as a crash | `RollbackJustBeforeTheConfirmingBlockKeepsTheOldRules`, `sim.RolledBackValidatorWithholdsItsUnsentConfirmation` |
| Replay across activations | Every hash matches | `ValidatorReplaysBothActivationsAndSetChanges` |
| **Defects** ([runbook](../docs/runbooks/divergence.md)) | | |
| A build reads the next version differently | Not counted as ready | `BuildThatReadsTheNextVersionDifferentlyIsNotReady` |
| A defective release catches up | Reports transaction, key and values | `DivergenceDuringCatchUpNamesBothValues`, `RepairCommandEndsDivergence` |
| Wrong results on 40% | Only disputed transactions wait | `DefectOnFortyPercentDelaysOnlyDisputedTransactions`, `ClientLearnsOfADisputeAndThenGetsItsReceipt` |
| A build that creates money, on a quorum | Only the other transactions commit | `QuorumOnABuildThatCreatesMoneyCommitsOnlyTheOtherTransactions` |
| A wrong state root on 40% | Empty blocks until the rollback | `UnexplainedDefectIsReportedAndRollbackRestoresSettlement` |
| Queries race with commits | Equal roots | `QueriesDuringCommitsChangeNoResult` |
| Malformed or extreme transactions | A defined code | `EveryReleaseRefusesBadInputWithItsCode`, `rules.PaymentsMatchUnboundedIntegerModel` |
| A proposer disputes its own invalid block | One round is lost | `InvalidDisputedProposalDoesNotStopTheNextProposer` |
| **Disks and keys** ([runbook](../docs/runbooks/lost-quorum.md)) | | |
| A vote is forgotten, then another block is proposed | No conflicting vote | `ForgottenVoteIsNotContradictedEvenAfterAnOverride`, `sim.LateReplyWithForgottenPrecommitStopsVoting` |
| A third restores or loses its disks | Waits for the override | `FencedThirdWaitsForTheOverride`, `WipedValidatorWithAThirdOfPowerNeedsTheOverride`, `WipedValidatorsDoNotCompleteEachOthersHandshakes` |
| Over a third restores old disks while others lag | No second chain; waits for the override | `RestoredAndLaggingValidatorsCommitNoSecondChain`, `HomesRestoredInPlaceAreStale`, `OneReachablePeerKeepsARestoredQuorumFromForking` |
| Restored validators override their fences and fork | Both sides stop when they meet; a checkpoint rejects the abandoned receipts | `BothSidesOfAForkStopWhenTheyMeet`, `ForkRunbookRejectsReceiptsOfTheAbandonedChain` |
| A rollback to release 3 and back; a moved home; a lost mark | Not fenced | `RollbackAndMoveDoNotLookLikeARestore`, `ValidatorsVoteAfterTheirMarksAreLost` |
| All restore old blocks and keep their signing records | The status names the missing blocks | `EveryValidatorRestoresAndOneCopyOfTheBlocksResumesTheChain`, `EveryValidatorRestoresAndAbandonsTheLostBlocks` |
| A new validator joins from a snapshot | Not fenced | `snapshot.SigningRecordIsMarkedStaleIfItMayLackVotes` |
| Two processes hold one key | One reports it and signs nothing | `SecondProcessWithTheSameKeySignsNothing` |
| Power loss after a vote | The vote is remembered | `signer.CrashAtEveryOperationKeepsReleasedBallots` |
| Crashes in a late round | Resumes unattended | `ValidatorsKilledInALateRoundResume` |
| A torn or corrupt log | Truncated, or repaired | `OnlyDamagedBlocksAreFetchedAgain`, `blocklog.FinalRecordTruncatedAtEveryByte`, `blocklog.CorruptionOfEveryEarlierByteIsReported` |
| A full disk | Pauses payments, prunes, resumes | `ArchivesEndPauseOfPaymentsAndSurviveLossOfOne`, `RestartOnFullVolumePrunesFirst` |
| Any other failed write | Exits, names the file, rejoins | `FailedWriteStopsTheValidatorUntilItIsRestarted`, `signer.FullDiskReleasesNoSignature` |
| **Load and time** | | |
| Ten times the capacity | `overloaded`; bounded queues | `OverloadIsRefusedWhileBlocksCommit` (with reduced blocks), `LaggingValidatorWithFullPoolCatchesUp` |
| A validator floods proposers | The others keep their shares | `dissemination.OneSenderCannotFillThePendingBlock`, `sim.FloodOfOneForwarderDelaysNoOther` |
| A validator forwards wrongly signed copies | The originals enter the block | `sim.WronglySignedCopiesDelayNoOriginal` |
| Proposers let their rounds fail | The other blocks keep their size | `sim.FaultyProposersDoNotShrinkTheBlocksOfOthers` |
| Proposers fail, delay or empty their turns | Suspended | `FaultyProposerLosesItsTurns`, `sim.FaultyProposersAreSuspended` |
| Every correct validator has a slow disk | A faulty one does not get their turns | `sim.FaultyValidatorGetsNoMonopolyWhileAllOthersLag` |
| Faulty validators report and hinder correct proposers | None is suspended | `sim.FaultyValidatorsSuspendNoCorrectOne` |
| A slow quorum, or a flood of large transactions | No `overloaded` | `sim.SlowQuorumKeepsItsThroughput`, `sim.LargeTransactionsDelayNoPayment` |
| 20 s without a quorum, under load | The backlog settles without `overloaded` | `sim.BacklogOfAnOutageSettlesWithoutRefusals` |
| Clocks wrong by hours on a minority | Equal results; skew is reported | `ClockErrorOfHoursOnAMinorityChangesNoResult` |
| A validator is paused and cut off, or its messages arrive ever later | `unavailable` | `PausedAndPartitionedValidatorServesNoOldBalance`, `sim.DelayedValidatorStopsAnsweringAndRecovers` |
| An hour without a quorum | A block within 5 s of its return | `sim.CommitFollowsQuorumReturnAfterOneHour` |

Decoders of peer, client and disk bytes have fuzz targets; `make fuzz` runs them all.
