# Scenarios that do not depend on one seed

## Problem

All of the simulator drew from one generator, so one added or reordered call changed every later delay, fault and payment. The scripted scenarios ran only on seed 0, and [every seed from 1 to 39 failed some of them](liveness-limits.md#scripted-scenarios-that-fail-on-other-seeds). A restructuring of the replica was therefore a draw of a new seed, and failed the tests without a bug. The opposite held too: a change that made a scenario fail on most seeds passed if it spared seed 0.

## Streams

`getStream` derives a generator from the seed, a purpose and the indexes of its owner: a directed link and lane, a host's timers, workers or disk, a kind of fault, or one client request. The regions, the proposers' ranking, the payments and the planned faults of a seed now survive any change of the product. The timing does not, because a late message still delays what depends on it. That helps because most rare failures follow from the layout: seed 7 exceeded the limit of `asia_from_europe_at_250ms` with a p99 of 3.31 s before asynchronous signing, and 3.33 s after.

## Judging a failure of some seeds

| Option | Result |
|---|---|
| Require the failure on a listed seed | The former design. It fails whenever the schedule shifts. |
| Search the seeds for one failure | The former `TestScenariosPassOnOtherSeeds`. It passes at any share. |
| At most k failures of a fixed number of seeds | Not built. Telling 5% from 55% reliably needs about 20 seeds for every such scenario, at 300 CPU-seconds for one seed of the suite. |
| Wald's sequential test against the share halfway to 100% | Chosen. Each passing seed halves the likelihood ratio, so four passing seeds end it, and only a failure costs more. |

`TestShareVerdictsSeparateChanceFromChange` measures the error rates. The test first applied up to a share of one half. Near that share it decides slowly, and one scenario ran 64 seeds, so it now stops at a third. Its first report was true: with asynchronous signing, a burst during checkpoints was refused on 30 of 30 seeds, after 3 of 12.

The shares come from seeds 0 to 39, the first 20 before the paced send queue and the others after it. Each further ten seeds still found about five more failing scenarios, so the table is incomplete, and other base seeds can meet failures that it lacks.

With that table, the suite passed on seeds 0 to 3, on those seeds with other streams for every link, timer, worker, signer and dial, and on seeds 1000 to 1003. Each of the three ran once, and took 1,500 to 1,650 CPU-seconds on a busy machine.

Several checks were wrong instead of rare. Their set-up upgraded a validator in the middle of the measurement, let the workload empty an account, or took a legitimate second forward for an omission. Those scripts were corrected.

Wrong guess: checking safety in `t.Cleanup` looked free. Memory grew until a run of eight seeds was killed at 127 GB, apparently because the testing package keeps each cleanup function, and so each simulation. With a deferred check and a memory limit, the suite needs about 1 GB for each core.

## Is it as strict as one seed?

A second reading found three gaps. A tolerated miss could have any size, a key with a wildcard gave every case the share of the worst (9 of 40 instead of 1 to 3 for four kinds of faulty proposer), and a share above a third could grow to 100%. Each case now has its own row and a `maxMiss`, and four cases that never failed are ordinary again. The suite runs about as many simulations as before: 776 against 788.

The bounds came from seeds 0 to 39, at up to about twice the largest miss. Seeds 1000 to 1011 exceeded two of them without any change of the product, and those were raised: a throughput of 497 against a limit of 4,000, and neither hidden proposer suspended. The second therefore bounds nothing, and only its share is judged. Seed 1007 also failed `line_of_seven`, where a node was not current for one sample. Seeds 0 to 99 did not, so it has no row.

These regressions were injected into release 5.1 and into this build:

| Regression | One seed | Several seeds |
|---|---|---|
| No resend of votes; repair after 3.5 s instead of 350 ms; a timeout increment of 1.2 s instead of 500 ms; a late reply marks no record stale; the mutants `copy_displaces_original`, `suspensions_ignored`, `first_sender_fills_block` and `any_failure_lowers_capacity` | Fails | Fails |
| No second forward of what a closed block lacks; a `recoveryInterval` of 1.5 s instead of 500 ms | Fails `longer_round_trip` | Passes. That case fails on 4 and 7 of 40 seeds, and on 6 without the regression, so seed 0 failed by chance. |
| Links count as silent 1 to 2 s later | Fails only because an expected failure no longer occurs | That scenario passes. |
| A `workBudget` of 1.7 s instead of 870 ms | Fails two limits | Passes on four seeds. The shares grow from 1 of 40 or 48 to 4 and 3 of 40, and on 40 seeds one miss exceeds its bound. |
| A `silenceTimeout` of 700 ms instead of 350 ms | Passes | Not run |

For each, only the scenarios that failed on one seed ran on several. The fourth row is the remaining gap: a rare share that grows by a few points passes, where one seed would fail with that probability. A change of timing therefore needs `-seed-count 40`.

`TestBurstIsNotRefusedDuringConcurrentCheckpoints` was no regression of asynchronous signing. On the preceding commit, the 9 of 12 seeds that passed committed no block in the 12 s, and the other 3 refused payments after their first block, at 7 s. Now all 12 commit a block within 8 s, and then refuse.

## Releases 4 to 6

Builds now separate their capabilities from their newest protocol version, so hosts of releases 4 to 6 still activate every version. Release 4 repairs lost votes, which undid the scripted losses of seven scenarios until they lost the repaired copies too. It also hides the mutant `votes_never_resent` from random schedules, so a script catches that one.

## Narrow links and overload

Each host has an uplink and a downlink with one queue, which consensus messages bypass except for 100 ms of buffering. The first version kept the low rate for messages that it had already scheduled. That caused 5 false liveness violations in 500 random schedules, and none in 600 once the queue ended with its fault.

These runs precede the paced send queue, and give the range of seeds 0 to 2. Bytes and executions are the mean validator's, for each committed transfer. The simulator counts executions in the rules themselves.

| Validators, load | Fault | tx/s | p99, s | Bytes | Executions |
|---|---|---|---|---|---|
| 16, 1,000 tx/s | None | 1,001 | 1.3 | 197–199 | 0.99–1.01 |
| | Round 0 fails at every other height | 932–933 | 3.3–3.4 | 299–314 | 1.69–1.73 |
| | 3 Mbit/s | 924–985 | 2.5–3.9 | 190–205 | 0.99–1.05 |
| | 2.4 Mbit/s | 373–687 | 10–16 | 271–532 | 1.09–2.24 |
| | 60 times the CPU time | 51–213 | 18–21 | 1,846–9,265 | 8–39 |
| 150, 10,000 tx/s | 50 Mbit/s, with hints | 3,939–8,960 | 8–19 | 390–872 | 1.03–2.27 |

The last row is `faulttail --fault narrow --mbit 50 --hints --count 3 --outage 25s --load 25s --discount 45`. The send queue did not help at 2.4 Mbit/s: the mean was 528 tx/s on 20 seeds before it, and 404 on 64 seeds with its first version.

The overload scenario raises the cost of a transfer instead of the load, because 45,000 tx/s would take minutes to simulate. Flow control therefore starts from an estimate that is far too high, and this collapse is deeper than that of a growing load.

## The power of random schedules

Random schedules had stopped catching `lock_ignored`. The likely reason is that a lock must stay secret until the next proposal, and timeouts, proposals and repairs all carry the certificate. The fault `hidden_certificate` delays the prevotes of a round for all but a few witnesses, delays every message that would reveal their certificate, and restarts a quarter of the witnesses after their precommit. A quarter of the plans emphasize it.

`make mutations` tries seeds from 1 upward on several workers, so the first violating seed is about the number needed. On the build before asynchronous signing, the three mutants of the lock needed 5 to 20.

| Seeds | Mutants, with the first violating seed |
|---|---|
| 1 to 5 | `replaced_key_signs_old_formats` 1, `block_acknowledged_before_fsync` 2, `canceled_payment_executes` 2, `former_issuer_keeps_asset` 2, `idempotency_keys_ignored` 2, `quorum_of_exactly_two_thirds` 2, `vote_sent_before_body_is_saved` 2, `vote_sent_before_fsync` 2, `gate_on_version_of_binary` 3, `validator_set_one_height_late` 3, `bodies_loaded_on_event_loop` 4, `certificate_repeats_signer` 4, `certificate_signatures_unchecked` 4, `frozen_balance_pays` 4, `lock_ahead_lacks_own_signature` 4, `lock_ignored` 4, `lock_released_by_older_certificate` 4, `signer_request_never_repeated` 4, `transaction_signatures_unchecked` 4 |
| 6 to 20 | `block_time_unchecked` 8, `vote_signature_unchecked` 8, `lock_forgotten_at_restart` 14, `divergence_never_reported` 17, `copied_record_undetected` 18, `stale_record_replies` 18 |
| 21 to 100 | `confirmation_without_support` 40, `handshake_without_catching_up` 49, `link_states_never_passed_on` 50, `packets_never_relayed` 50, `replay_protection_off` 53, `no_fence_after_lost_disk` 56, `disputes_ignored` 73 |
| 101 to 3000 | `one_proposer_excludes_transactions` 146, `timeouts_of_a_third_not_joined` 147, `high_water_mark_ignored` 202, `current_without_probe` 300, `subset_of_forbidden_block_proposed` 654 |

`copied_record_undetected` once ignored only the file's identity, and passed 3,000 seeds. A copy of a running node's record also lacks its preallocation, which detected it anyway. The mutant now removes every check of the record's files, and `file_identity_ignored` has a test of the signer.

## Not done

The random workload sends no payment format of version 6. The links lose nothing, so they lack TCP's retransmissions.
