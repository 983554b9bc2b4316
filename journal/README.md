# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code at the time of the decision; the [manual](../README.md#documentation) describes it today.

## Release 6

- [flaky-tests](flaky-tests.md): why the test of a censoring region failed in CI, and what delays and pauses found in the other end-to-end tests.
- [release-6-check](release-6-check.md): what clients sent and received under faults, checked against each promise.
- [reproducers-on-release-6](reproducers-on-release-6.md): whether the bugs of release 5 came back, and the cases that needed a separate run.
- [lanes-under-faults](lanes-under-faults.md): why a paused third took 6 to 10 s, the scenarios that were worse on lanes, and the bypass of a censoring region.
- [iso20022](iso20022.md): what identifies a payment in a bank message when nothing is stored, and the cost of large messages.
- [early-ballots](early-ballots.md): the signing record, marks, fence and handshake for two heights, and a review of the delegation.
- [gateway](gateway.md): when a payment has failed for good, a feed and statements without stored state, and the time of a hold between two banks.
- [overlap](overlap.md): the second height in the replica, orphans, and what it gains and costs.
- [rejoin-over-narrow-links](rejoin-over-narrow-links.md): why a lagging validator stays behind at 50 Mbit/s, and where a restart spends its time.
- [recovery-planner](recovery-planner.md): typed causes for the choice between replay, snapshot and rebuild.
- [replay-read-ahead](replay-read-ahead.md): how a cold replay keeps the disk busy, and where its time goes.
- [full-size-state](full-size-state.md): upgrade, payment IDs, replay and the check of the whole state on 400 GB.
- [transfer-cost](transfer-cost.md): the roofline with and without AVX-512, floating point in the signature kernels, and why payment records keep their layout.
- [lane-capacity](lane-capacity.md): why lanes refused payments with idle cores, their rate beside release 5.1, and what limits it.
- [lanes-on-the-fleet](lanes-on-the-fleet.md): the data plane and short blocks of version 6 on 150 machines.
- [release-6-fleet](release-6-fleet.md): the main job and the limits of release 6 at full size, beside release 5.
- [rejoin-at-short-blocks](rejoin-at-short-blocks.md): why a third of the set queued at one peer for each block, and what a trailing validator fetches.
- [measured-deadline](measured-deadline.md): one timeout and a quorum of complaints, the standby proposer, the leaderless round and idle pacing.
- [faulty-preferred-region](faulty-preferred-region.md): censorship and a stretched timeout by the proposers of one region, and what bounds both.
- [regions](regions.md): regions and the standby in the election, delays in block time, and what else counted blocks.
- [shared-signature-batches](shared-signature-batches.md): single requests verified together, and what they still cost.
- [payment-id-speed](payment-id-speed.md): payments with IDs beside plain transfers on lanes, and what stands between them.
- [client-usage](client-usage.md): a budget for failing transactions that lets valid payments pass.
- [remote-signer](remote-signer.md): the lock, epochs and typed requests of a signer in another process, and how its record moves.
- [standby](standby.md): a replica for each role, parked sessions, and what a replaced node may still say.
- [pair-review](pair-review.md): what a review of both found, and sessions under a delegation.
- [vote-relays](vote-relays.md): the messages and CPU time of a height, regional collectors, and the heartbeat.
- [payment-file-speed](payment-file-speed.md): a million rows under payment records, and the reads that the commands keep.
- [unfrozen-versions](unfrozen-versions.md): what keeps a version in development from real networks, how releases 1 to 3 are refused, and the review before version 6 was frozen.
- [timelines](timelines.md): where the time of release 5's rules goes, how it is recorded, and how the checker treats payment IDs and a partial chain.
- [serial-work](serial-work.md): what left half of eight cores idle, and the roofline with and without AVX-512.
- [send-queue](send-queue.md): one paced queue for each node, blocks that fit narrow links, and BBR.
- [lanes](lanes.md): batches that outlive rounds against the segment stream, faulty owners, and congestion over TCP.
- [data-plane](data-plane.md): segments and lanes behind one interface, the switch between them, and overloaded processors.
- [scenarios-on-lanes](scenarios-on-lanes.md): which scenarios of earlier versions fail on lanes, and where version 6 is worse.
- [asynchronous-signing](asynchronous-signing.md): the signer as a service, replies that arrive late, and the key's other uses.
- [simulator-seeds](simulator-seeds.md): scenarios judged over many seeds, narrow links, and an adversary of the locking rules.
- [typescript-payment-records](typescript-payment-records.md): bursts of payments and distant nodes in the TypeScript client, and what the model of version 6 found.
- [api-shares](api-shares.md): reads that keep a share under load, and limits that refused ordinary clients.
- [payment-id-audit](payment-id-audit.md): the promises about payment IDs, the client record under faults, and what it cannot show.
- [holds](holds.md): holds whose every step is a transaction, an expiry without coordination, and their cost.
- [payment-records](payment-records.md): paying an ID in one transaction, where dated records live and how they leave the state.
- [overlap-model](overlap-model.md): the rules of overlapping heights and of a shared signer, checked before any code.
- [concurrent-ci](concurrent-ci.md): running the checks on separate cores instead of one after another.

## Consensus and recovery

- [deterministic-replica](deterministic-replica.md): one event loop that the node and the simulator share.
- [replica-components](replica-components.md): splitting that loop into components without changing a message.
- [round-changes](round-changes.md): timeout votes instead of nil votes and timeout certificates.
- [complaints](complaints.md): suspecting a proposer early without leaving the round.
- [failed-rounds](failed-rounds.md): what remains of the slowest receipts, withheld blocks, disputes in a bare quorum, and mixed releases.
- [fault-simulation](fault-simulation.md): a cost model that reproduces the fleet's slow receipts.
- [restart-fence](restart-fence.md): bounding the votes that an old or empty disk has forgotten.
- [restored-disks](restored-disks.md): how an old signing record detects itself.
- [fork-checkpoints](fork-checkpoints.md): rejecting the receipts of an abandoned chain.
- [read-freshness](read-freshness.md): proving that a node's state is current.
- [restart-time](restart-time.md): early checkpoints, ranges of blocks, and the first live block after a restart.
- [catch-up-speed](catch-up-speed.md): replay on the consensus path, and what limits it.
- [download-scheduler](download-scheduler.md): one policy for selecting peers and repeating requests.
- [crash-recovery-time](crash-recovery-time.md): where a restart after a power loss spends its time.
- [history-comparison](history-comparison.md): detecting a fork, and who may stop a node with one.
- [snapshot-synchronization](snapshot-synchronization.md): leased views, loaded by a separate phase of the process.
- [history-retention](history-retention.md): pruning on relayed proofs from archives, and pausing payments before a disk is full.
- [segment-repair](segment-repair.md): one rewrite of a segment for repair and backfill.

## Protocol versions

- [versioned-rules](versioned-rules.md): one engine, with a definition for each version.
- [rules-digest](rules-digest.md): readiness signals hash the outcomes of frozen vectors.
- [version-configuration](version-configuration.md): limits, ranking and formats behind the version gate.
- [idempotency-keys](idempotency-keys.md): two bits of permanent state for a payment that may be signed again.
- [account-control](account-control.md): replaceable signers, freezes, issuers and governance keys.
- [version-5-recovery](version-5-recovery.md): burning a frozen balance, and governance keys that survive a rotation.
- [signer-lookup](signer-lookup.md): a reserved key prefix and a filter, instead of a third disk read.
- [conservation-check](conservation-check.md): withholding the vote from a block that creates money.
- [governance-safety](governance-safety.md): proposals and confirmations that cannot halt the network or undo each other.
- [pinned-releases](pinned-releases.md): releases from different commits, and what the compatibility guards miss.
- [peer-capabilities](peer-capabilities.md): how two nodes agree on the messages of a session.
- [release-4-compatibility](release-4-compatibility.md): a fixture of a whole network, old clients, and tests that had stopped testing the tree.
- [upgrade-check](upgrade-check.md): a new binary executes live blocks on state proofs.
- [maintenance-commands](maintenance-commands.md): running as the home's owner, streamed backups, and restores within each volume.
- [large-backups](large-backups.md): incremental backups, restores without a second copy, and scans that read ahead.

## Latency and throughput

- [baseline](baseline.md): the first complete version on the reference fleet.
- [block-pipeline](block-pipeline.md): removing work between the cutoff and the receipt.
- [forwarding](forwarding.md): why transactions missed their cutoff; credit, and nodes that lag.
- [block-cost-model](block-cost-model.md): a capacity that ignores fixed delay, forwarding again at the outline, and validators that return.
- [capacity-filter](capacity-filter.md): one Bayesian filter for the fixed delay and the cost, floods, stragglers and ten times the capacity.
- [excess-load](excess-load.md): the cost of refusals, copies and late verification under lasting overload.
- [flow-control](flow-control.md): one capacity model for every limit, fair queues at the proposer, and the backlog of an outage.
- [faulty-proposers](faulty-proposers.md): reports and suspensions, and the attacks that shaped them.
- [impairments](impairments.md): the slowest requests under packet loss, slow links and slow disks.
- [overload-control](overload-control.md): block, forwarding and admission limits that end a backlog.
- [remaining-headroom](remaining-headroom.md): what separates the results from the goals.
- [release-5-fleet](release-5-fleet.md): four fleets, a 402 GB state, and the defects that only they showed.
- [bare-quorum](bare-quorum.md): settling when every live validator is needed.
- [routing-around-missing-links](routing-around-missing-links.md): tunnels through other validators, fetching votes by bitmap, and what aggregating votes would need.
- [cold-state](cold-state.md): direct I/O and the cost of a transfer on state larger than memory.
- [block-execution](block-execution.md): parallel hashing around a serial core.
- [batched-execution](batched-execution.md): one walk for each key, and every short hash in a batch.
- [early-execution](early-execution.md): executing and hashing segments before the block is known.
- [signature-verification](signature-verification.md): ZIP-215 batches with decompression hints.
- [latency-timeline](latency-timeline.md): each step between submission and receipt, and why the main job misses its goal.
- [consensus-overlap](consensus-overlap.md): four designs whose heights overlap, and why none is shipped.
- [throughput-limits](throughput-limits.md): what keeps two cores from 80,000 tx/s, and eight from 200,000.
- [ablations](ablations.md): what each optimization of release 5 gains alone, and the comparison with earlier releases.
- [vector-signatures](vector-signatures.md): AVX-512 IFMA under one algorithm, so that different processors agree.
- [vector-hashing](vector-hashing.md): SHA-256 in 16 lanes, padded in registers.
- [memory-first-touch](memory-first-touch.md): populating memory before a burst needs it, but not before a restarted validator votes.
- [slow-validator](slow-validator.md): background work and download timeouts on a machine that is short of CPU.
- [memory-budget](memory-budget.md): keeping the heap within the cgroup, and shedding load near it.
- [cost-of-corrections](cost-of-corrections.md): what the corrections cost on the main job.

## Network

- [dissemination-alternatives](dissemination-alternatives.md): whole blocks, segments and batches; direct and relayed votes.
- [peer-transport](peer-transport.md): sessions of three TCP connections, and recovery from outages.
- [large-networks](large-networks.md): timers, connections and link states for up to 1,000 validators.
- [vote-collectors](vote-collectors.md): relaying every vote in bundles, instead of returning certificates.
- [segment-packing](segment-packing.md): compressed segments without hints, and when to stream them.
- [relay-sampling](relay-sampling.md): the number of relays and shards for a segment.
- [peer-resource-limits](peer-resource-limits.md): the verification time and memory that one faulty validator can occupy.
- [peer-addresses](peer-addresses.md): signed address records, pulled for disconnected peers.
- [followers](followers.md): downloading on notification and relaying toward the validators.

## Storage

- [state-commitment](state-commitment.md): what a trie leaf hashes.
- [state-store](state-store.md): a copy-on-write page file instead of Pebble.
- [branch-overlays](branch-overlays.md): a sixth of the writes at 400 GB, without a second store.
- [offline-aging](offline-aging.md): reaching the steady state of 400 GB in minutes.
- [branch-patches](branch-patches.md): less heap per changed branch, and the roofline of cold state.
- [slot-store](slot-store.md): a measured lower bound for a store without branches.
- [leaf-deltas](leaf-deltas.md): balance changes kept in branches, and caches outside the heap.
- [transaction-index](transaction-index.md): exact replay protection in 20 bytes for each ID.
- [signing-record](signing-record.md): one sync for each vote, distinguishing torn writes from damage.
- [interface-measurements](interface-measurements.md): the cost of reading every ID of a payment file first.
- [statement-index](statement-index.md): indexing positions instead of receipts.
- [reconciliation](reconciliation.md): stored balance proofs detect an omitted entry.
- [external-signers](external-signers.md): one child process signs for a whole command.
- [limited-tokens](limited-tokens.md): privacy costs a participant its state proofs.
- [statement-coverage](statement-coverage.md): one immutable table per range of heights, so that no statement crosses a gap.

## Clients and operators

- [client-streams-and-failover](client-streams-and-failover.md): batching, hedging, and when a refusal is final.
- [client-failover](client-failover.md): heartbeats, confirmed substitutes, degraded nodes and backlogs.
- [serving-cost](serving-cost.md): concurrent admission, and the CPU time and delays of serving a transfer.
- [client-outcomes](client-outcomes.md): refusals, unknown outcomes, block time and consumed keys.
- [client-proxies](client-proxies.md): unary calls behind a proxy that carries no stream.
- [client-fairness](client-fairness.md): limits that keep one client from taking a whole node.
- [client-budgets](client-budgets.md): budgets of memory, connections and state growth, and replies that fit a default gRPC client.
- [api-credentials](api-credentials.md): scoped tokens that a rollback does not widen, and certificate renewal.
- [payment-batches](payment-batches.md): paying each row of a file at most once.
- [payment-keys](payment-keys.md): payment files on idempotency keys, and forgotten labels.
- [payment-ids](payment-ids.md): a key from the payer's name alone, and receipts that prove the contents.
- [payment-file-ids](payment-file-ids.md): rows named by the payer, and the migration of earlier state directories.
- [typed-keys](typed-keys.md): a checksum for public keys, and reads that follow a receipt.
- [csv-ambiguity](csv-ambiguity.md): refusing CSV input that has two readings.
- [genesis-assembly](genesis-assembly.md): one genesis hash without a trusted assembler.
- [dashboard-and-metrics](dashboard-and-metrics.md): monitoring that does not slow the event loop.

## Verification

- [simulator](simulator.md): deterministic fault schedules, and the bugs that they found.
- [endurance](endurance.md): two hours of random faults on small volumes, and memory that still grew.
- [fuzzing](fuzzing.md): finding decoders without a fuzz target, and one run of all targets.
- [test-scheduling](test-scheduling.md): which tests run alone, and the causes of intermittent failures.
- [model-checking](model-checking.md): Spin models of the departures from Tendermint.
- [history-checker](history-checker.md): checking histories that are too large to collect.
- [test-network-runner](test-network-runner.md): one runner for a machine and a fleet.
- [cut-links](cut-links.md): cutting single links, and deciding when a quorum is still connected.
- [double-payment-check](double-payment-check.md): relating the signed copies of a payment across client machines.
- [promise-audit](promise-audit.md): faulty builds and recorded histories against each promise.
- [release-5-audit](release-5-audit.md): attempts to break the promises of release 5, and recorded histories of three releases.
- [long-audit](long-audit.md): 20 minutes of every fault at once, and two defects that reading found.
- [speed-work-review](speed-work-review.md): searching the speed work of release 5 for forks, crashes and data loss.
- [second-implementation](second-implementation.md): a TypeScript client as a test of the specification.
- [cometbft-comparison](cometbft-comparison.md): tuning CometBFT for a fair comparison.
- [failure-scenarios](failure-scenarios.md): which test covers each failure that the audits listed.

## Bugs

- [abandoned-chain-answered-expired](abandoned-chain-answered-expired.md): A node on an abandoned chain answered `expired` for a paid transaction.
- [abandoned-lock-halts-network](abandoned-lock-halts-network.md): A lock from an abandoned chain halted the network.
- [abandoned-unarchived-blocks](abandoned-unarchived-blocks.md): Abandoned blocks in `unarchived/` hid those of the kept chain.
- [abandoned-votes-cause-duplicate-key](abandoned-votes-cause-duplicate-key.md): Votes of an abandoned chain stopped validators as duplicates.
- [announced-local-addresses](announced-local-addresses.md): A validator could make every node dial that node's own services.
- [approval-paid-early](approval-paid-early.md): An approval paid before its start.
- [approval-refused-paid-id](approval-refused-paid-id.md): `approval create` refused an ID that was already paid.
- [approval-reported-twice](approval-reported-twice.md): Two runs of one approval both report a new payment.
- [approvals-of-replaced-keys](approvals-of-replaced-keys.md): Approvals survive the replacement of a governance key.
- [archive-behind-a-snapshot](archive-behind-a-snapshot.md): An archive stalls once its only seed has loaded a snapshot.
- [archive-ignored-own-unarchived-files](archive-ignored-own-unarchived-files.md): An archive ignored the unarchived files that it had restored.
- [archive-repair-ignored-unarchived-blocks](archive-repair-ignored-unarchived-blocks.md): An archive's state repair ignored its seed's unarchived blocks.
- [archive-restore-transitions](archive-restore-transitions.md): A damaged transition file kept an archive from restoring.
- [archived-blocks-overwritten](archived-blocks-overwritten.md): Pruning overwrote archived blocks after a restore.
- [authority-certificate-home-commands](authority-certificate-home-commands.md): Commands with `--home` rejected an authority's certificate.
- [backfill-stopped-above-surviving-blocks](backfill-stopped-above-surviving-blocks.md): A backfill stopped above the oldest surviving blocks.
- [backup-linked-damage](backup-linked-damage.md): An incremental backup linked a damaged file.
- [backup-omitted-unarchived-blocks](backup-omitted-unarchived-blocks.md): A backup omitted the unarchived block files.
- [backup-was-not-verified](backup-was-not-verified.md): `backup` succeeded although `restore` refused its result.
- [base-with-key-was-refused](base-with-key-was-refused.md): `backup --base` refused an older backup with a copy of the key.
- [begun-file-paid-respelled-id](begun-file-paid-respelled-id.md): A begun file paid a respelled copy of its ID.
- [burn-took-oldest-amount](burn-took-oldest-amount.md): `burn-frozen` took the oldest approved amount.
- [cancel-in-unheld-asset](cancel-in-unheld-asset.md): A transfer of an asset that the payer never held could not be canceled.
- [cancel-of-recreated-file](cancel-of-recreated-file.md): A cancel of a recreated file succeeded and left its ID open.
- [cancel-without-settlement-assets](cancel-without-settlement-assets.md): A payer who had held none of a settlement's assets could not cancel it.
- [canceled-after-a-consumed-key](canceled-after-a-consumed-key.md): A cancel reported a settlement as canceled after it had seen it paid.
- [canceled-id-paid](canceled-id-paid.md): A canceled ID was paid.
- [catch-up-duplicate-requests](catch-up-duplicate-requests.md): Catch-up filled a slow link with duplicates.
- [checkpoint-below-abandoned-end](checkpoint-below-abandoned-end.md): A low checkpoint accepted the abandoned chain's later blocks.
- [client-verified-both-forks](client-verified-both-forks.md): The Go client verified both sides of a fork.
- [clock-median-ignored-power](clock-median-ignored-power.md): Wrong clocks on 3% of the power stopped all payments.
- [clock-step-stops-payments](clock-step-stops-payments.md): A step of a needed validator's clock stopped payments for up to 45 s.
- [close-missed-status](close-missed-status.md): `Close` did not end `GetStatus`.
- [concurrent-client-files](concurrent-client-files.md): Concurrent commands lost a signature, a receipt or results.
- [concurrent-restart-questions](concurrent-restart-questions.md): can-restart approved three operators at once.
- [concurrent-set-changes](concurrent-set-changes.md): Two safe changes of the validator set halted the network.
- [copied-files-were-not-compared](copied-files-were-not-compared.md): Files copied into `unarchived/` were not compared.
- [copied-unarchived-files-are-not-compared](copied-unarchived-files-are-not-compared.md): Files copied into `unarchived/` are compared only at a start.
- [correction-without-the-first-payer](correction-without-the-first-payer.md): A settlement paid again if its correction omitted the first payer.
- [counterparty-id-was-a-conflict](counterparty-id-was-a-conflict.md): A counterparty's own ID made a settlement a conflict.
- [csv-ambiguous-amounts](csv-ambiguous-amounts.md): Files with two readings paid wrong amounts.
- [csv-truncated-row](csv-truncated-row.md): A file that was cut off inside its last row was paid.
- [damaged-states-deadlock](damaged-states-deadlock.md): Validators with different damaged pages waited for each other.
- [damaged-transition-isolated-a-validator](damaged-transition-isolated-a-validator.md): A damaged transition file isolated a recovering validator.
- [damaged-transition-lowered-archive-count](damaged-transition-lowered-archive-count.md): A damaged transition let a full node prune on one operator's proof.
- [damaged-unarchived-file](damaged-unarchived-file.md): A damaged unarchived file was neither reported nor repaired.
- [dashboard-shows-old-votes](dashboard-shows-old-votes.md): The dashboard showed old votes and readiness as current.
- [deferred-votes-of-abandoned-chain](deferred-votes-of-abandoned-chain.md): Early votes of an abandoned chain stopped a validator.
- [denial-skipped-the-key-check](denial-skipped-the-key-check.md): A denied read made `transaction submit` pay twice.
- [denied-entry-stopped-failover](denied-entry-stopped-failover.md): A token's denial at one node ended a submission.
- [denied-submission-said-no-answer](denied-submission-said-no-answer.md): A denied submission said that no node answered.
- [distant-index-failed-go-payments](distant-index-failed-go-payments.md): A distant statement index made every Go payment time out.
- [earlier-build-left-release-4-key](earlier-build-left-release-4-key.md): Release 4 paid an ID although this build had reported it closed.
- [earlier-runtime-directory-hid-the-mark](earlier-runtime-directory-hid-the-mark.md): A return to an earlier runtime directory hid a mark.
- [early-submission-reported-unknown](early-submission-reported-unknown.md): An early `transaction submit` said that the transaction may be committed.
- [emptied-account-cancels-throttled](emptied-account-cancels-throttled.md): A payment file that emptied its account ran at 100 rows a second.
- [empty-node-replayed-pruned-blocks](empty-node-replayed-pruned-blocks.md): An empty node replayed pruned blocks instead of loading a snapshot.
- [enacted-proposal-status](enacted-proposal-status.md): An enacted proposal was reported as closed.
- [ended-call-reported-as-server-error](ended-call-reported-as-server-error.md): A call that ended before its handler got HTTP status 500.
- [error-reply-size](error-reply-size.md): Error replies took memory outside the budget.
- [expired-settlement-could-not-be-canceled](expired-settlement-could-not-be-canceled.md): A limited token could not cancel an expired settlement.
- [external-signature-omitted-cancel](external-signature-omitted-cancel.md): An external signature left release 4's key open.
- [failed-lookup-refuses-all-waiters](failed-lookup-refuses-all-waiters.md): One failed receipt lookup ended the wait of every client.
- [failed-node-hid-a-token-limit](failed-node-hid-a-token-limit.md): A failed node hid the success of a settlement's cancel.
- [failure-receipt-blocked-repetition](failure-receipt-blocked-repetition.md): A failure receipt blocked the repetition of a payment.
- [false-expiry](false-expiry.md): A false expiry was believed.
- [file-hid-double-payment](file-hid-double-payment.md): A payment file did not report a row that release 4 had paid too.
- [file-restore-erased-runtime-mark](file-restore-erased-runtime-mark.md): A file copy lowered the mark in memory.
- [first-mark-hid-the-highest](first-mark-hid-the-highest.md): The first mark in memory hid a higher one.
- [follower-hides-clock-skew](follower-hides-clock-skew.md): A follower reported no clock skew.
- [follower-relays-to-isolated-seed](follower-relays-to-isolated-seed.md): A follower relayed payments only to a seed that was cut off.
- [follower-signing-status](follower-signing-status.md): The quorum check counted a follower that could not sign.
- [fork-runbook-override-refused](fork-runbook-override-refused.md): The fork runbook ended in a refused override.
- [founder-declines-offers](founder-declines-offers.md): A founder that lost its data declined every offer of transitions.
- [full-validator-served-no-blocks](full-validator-served-no-blocks.md): A full validator served no blocks to the archive that it waited for.
- [gomemlimit-disabled-shedding](gomemlimit-disabled-shedding.md): GOMEMLIMIT disabled load shedding.
- [greedy-clients-exhaust-budgets](greedy-clients-exhaust-budgets.md): A few clients together left no memory or connection for the others.
- [handshake-flood-evicts-peers](handshake-flood-evicts-peers.md): A flood of connections evicted the handshakes of validators.
- [home-unlocked-while-waiting-for-space](home-unlocked-while-waiting-for-space.md): A node that waited for space under its mark released its home.
- [hung-validator-counts-as-live](hung-validator-counts-as-live.md): A hung validator counted as live throughout a halt.
- [image-before-upgrade-moved-intact](image-before-upgrade-moved-intact.md): `move begin` accepted an image from before the upgrade.
- [inactive-feature-refusal-withheld](inactive-feature-refusal-withheld.md): The refusal of an inactive feature was withheld until the expiry.
- [incomplete-backup-and-restore-checks](incomplete-backup-and-restore-checks.md): Backup and restore omitted three checks.
- [incomplete-backup-verified](incomplete-backup-verified.md): A backup that had lost its newest blocks verified.
- [interrupted-repair-blocked-its-retry](interrupted-repair-blocked-its-retry.md): An interrupted repair of an unarchived file blocked the next.
- [interrupted-tail-repair](interrupted-tail-repair.md): An interrupted repair dropped the newest block file.
- [isolated-validator-never-snapshots](isolated-validator-never-snapshots.md): A validator that was removed during a partition never caught up.
- [issuer-cancels-count-as-unfunded](issuer-cancels-count-as-unfunded.md): An issuer's cancels were limited to 100 a second.
- [json-block-part-size](json-block-part-size.md): JSON parts of a block exceeded max_message_size.
- [lagging-node-hid-a-denial](lagging-node-hid-a-denial.md): A lagging node hid that the others deny a block stream.
- [large-reads-on-a-slow-link](large-reads-on-a-slow-link.md): Large reads of the Go client never completed on a slow link.
- [last-row-after-conflict](last-row-after-conflict.md): A file sent its last row after a conflict.
- [late-proposer-keeps-its-block-size](late-proposer-keeps-its-block-size.md): An overloaded proposer kept its block size after missing its round.
- [limited-cancel-hid-a-payment](limited-cancel-hid-a-payment.md): A cancel with a limited token reported a paid settlement as canceled.
- [limited-cancel-waited-for-a-dead-node](limited-cancel-waited-for-a-dead-node.md): A cancel with a limited token waited a minute for a dead node.
- [limited-issuer-mints-again](limited-issuer-mints-again.md): An issuer with a limited token mints an ID of release 4 again.
- [limited-token-could-not-cancel-settlement](limited-token-could-not-cancel-settlement.md): A limited token could not cancel a settlement that it owned.
- [limited-token-expiry-hidden](limited-token-expiry-hidden.md): A limited token expired without notice.
- [limited-token-fails-stream](limited-token-fails-stream.md): One excluded transaction failed a limited token's other payments.
- [limits-without-a-fix](limits-without-a-fix.md): Limits that have no fix.
- [links-to-release-3](links-to-release-3.md): can-restart ignored missing links to release 3.
- [live-shards-starve-catch-up](live-shards-starve-catch-up.md): A restarted validator on a slow link stays behind.
- [liveness-limits](liveness-limits.md): Liveness bugs that remain, and why.
- [local-month-ids](local-month-ids.md): A spreadsheet could respell an ID with a non-English month.
- [log-reader-failures](log-reader-failures.md): A log reader that exits or stalls stopped a validator.
- [low-disk-report-outlasted-link](low-disk-report-outlasted-link.md): A report of a low disk outlasted its link.
- [marker-deposits-not-refunded](marker-deposits-not-refunded.md): Deposits of a killed run of release 3 were not refunded.
- [memory-high-ignored](memory-high-ignored.md): The memory budget ignored `memory.high`.
- [migration-omitted-rows](migration-omitted-rows.md): A migration omitted an unpaid row, or exported an invalid ID.
- [minority-clocks-set-block-time](minority-clocks-set-block-time.md): Wrong clocks on less than a quorum committed a wrong block time.
- [missing-home-files](missing-home-files.md): A node could not start after a disk replacement, or survive a repair beside a bad tokens file.
- [missing-link-defeated-pause](missing-link-defeated-pause.md): One missing link defeated the pause of payments.
- [missing-lookup-was-a-final-refusal](missing-lookup-was-a-final-refusal.md): A proxy's HTTP 404 made a payment ID read as refused.
- [missing-state-was-never-rebuilt](missing-state-was-never-rebuilt.md): A missing state was never rebuilt.
- [move-lost-an-unused-override](move-lost-an-unused-override.md): A move loses an override that no vote has followed.
- [needed-validator-did-not-wait-for-a-stopped-holder](needed-validator-did-not-wait-for-a-stopped-holder.md): A needed validator did not wait for a stopped holder of its blocks.
- [needed-validator-skipped-unarchived-blocks](needed-validator-skipped-unarchived-blocks.md): A needed validator skipped blocks that its peers held in `unarchived/`.
- [needless-fchown](needless-fchown.md): A needless fchown stopped the node.
- [new-archive-got-no-block-from-a-full-node](new-archive-got-no-block-from-a-full-node.md): A new archive got no block from a full node.
- [new-credentials-refused](new-credentials-refused.md): A new token or certificate did not work at once.
- [offline-cancel-of-release-4-file](offline-cancel-of-release-4-file.md): An offline cancel succeeded for a paid ID.
- [offline-files-left-release-4-key](offline-files-left-release-4-key.md): Release 4 paid an ID that offline signers had paid or canceled.
- [old-backup-did-not-resume-damaged-validators](old-backup-did-not-resume-damaged-validators.md): An old backup does not resume validators whose states are all damaged.
- [old-state-accepted](old-state-accepted.md): Clients accepted old state as current.
- [one-report-paused-all](one-report-paused-all.md): One validator's outdated report paused every node.
- [open-id-reported-canceled](open-id-reported-canceled.md): The published release 5 reported an open ID as canceled.
- [outbox-limited-token](outbox-limited-token.md): The outbox could not resolve a record under a limited token.
- [outbox-on-another-network](outbox-on-another-network.md): The outbox recorded a paid row as canceled on another network.
- [outgoing-quorum-proves-freshness](outgoing-quorum-proves-freshness.md): An outgoing quorum could prove a state current.
- [override-lowers-mark](override-lowers-mark.md): `fence override` erased the proof of later blocks.
- [override-with-read-only-mark](override-with-read-only-mark.md): A fence override had no effect with a read-only mark.
- [override-without-a-record-ignored-the-mark](override-without-a-record-ignored-the-mark.md): An override of a missing record ignored the mark in memory.
- [oversized-request-status](oversized-request-status.md): A request above 4 MiB was answered like an overload.
- [payment-file-exit-codes](payment-file-exit-codes.md): A payment file's exit code hid its outcome.
- [payments-across-releases](payments-across-releases.md): Payments made twice across releases 4 and 5.
- [peer-add-mistyped-key](peer-add-mistyped-key.md): `peer add` accepted a mistyped key.
- [pending-copies-not-charged](pending-copies-not-charged.md): Copies of pending transactions cost a client no CPU time.
- [pending-restore-overwrote-blocks](pending-restore-overwrote-blocks.md): A pending restore overwrote live blocks at an upgrade.
- [permanent-state-of-one-client](permanent-state-of-one-client.md): One client can add about 40 GB of permanent state a day.
- [plain-key-conflict](plain-key-conflict.md): --idempotency-key reported other contents as an earlier payment.
- [pruned-holder-did-not-resume-network](pruned-holder-did-not-resume-network.md): One pruned copy of the latest blocks did not resume the network.
- [pruning-without-a-verified-copy](pruning-without-a-verified-copy.md): Pruning deleted blocks of which no verified copy existed.
- [published-release-5-draft-refused](published-release-5-draft-refused.md): Transaction files of the published release 5 were refused.
- [pulls-fill-a-slow-link](pulls-fill-a-slow-link.md): Segment pulls filled the slow link of a needed validator.
- [pulls-fill-slow-link](pulls-fill-slow-link.md): Pulls kept a slow link saturated.
- [read-error-confirmed-checkpoint](read-error-confirmed-checkpoint.md): A read error confirmed a fork's checkpoint.
- [read-error-disowned-blocks](read-error-disowned-blocks.md): A transient read error made a node disown its older blocks.
- [readmitted-validator-governance](readmitted-validator-governance.md): Admitting a key again returned its governance to the voting key.
- [ready-while-paused](ready-while-paused.md): /readyz passed on a node that refused every payment.
- [rebuild-kept-disk-space](rebuild-kept-disk-space.md): A rebuild of the state kept disk space that the node needed.
- [receipt-lookups-charged-wrongly](receipt-lookups-charged-wrongly.md): Receipt lookups were free while pending, and delayed payments once answered.
- [recovering-node-taken-for-release-3](recovering-node-taken-for-release-3.md): A recovering node was taken for release 3.
- [recovering-nodes-exchange-no-blocks](recovering-nodes-exchange-no-blocks.md): Recovering nodes did not exchange their last blocks.
- [refused-signatures-stall-other-clients](refused-signatures-stall-other-clients.md): One client's refused transactions delayed the payments of all others.
- [relayed-clock-offset-saturates](relayed-clock-offset-saturates.md): A clock that was over a day off stopped payments if a link was relayed.
- [release-4-draft-reported-canceled](release-4-draft-reported-canceled.md): A transaction file of release 4 reported a paid ID as canceled.
- [release-4-transaction-files](release-4-transaction-files.md): A transaction file of release 4 paid an ID again.
- [removed-validators-confirm-each-other](removed-validators-confirm-each-other.md): Two removed validators kept each other from catching up.
- [reordered-settlement-with-plain-key](reordered-settlement-with-plain-key.md): A settlement with a plain key paid again with reordered legs.
- [repair-truncated-block-file](repair-truncated-block-file.md): The repair deleted intact blocks after a read error.
- [repeated-command-with-receipt](repeated-command-with-receipt.md): A repeated payment failed on its own receipt file.
- [repeated-mint-consumed](repeated-mint-consumed.md): A repeated mint read as consumed under a limited token.
- [repeated-payment-hang](repeated-payment-hang.md): One failed node made a repeated payment hang.
- [repeated-restore](repeated-restore.md): A repeated restore named the wrong previous files.
- [replacement-disk-fenced-the-original](replacement-disk-fenced-the-original.md): The fence of a replacement disk made the original stale.
- [restart-after-abandon-was-fenced](restart-after-abandon-was-fenced.md): A restart fenced a validator that had abandoned blocks without a record.
- [restart-forgot-confirmed-clock](restart-forgot-confirmed-clock.md): A restart forgot the confirmed clock.
- [restart-of-unreachable-validator](restart-of-unreachable-validator.md): `can-restart` kept no reserve for an unreachable validator.
- [restore-accepted-abandoned-chain](restore-accepted-abandoned-chain.md): A restore installed an abandoned chain, and the node hung.
- [restore-dropped-archive-history](restore-dropped-archive-history.md): A restore removed an archive's old blocks.
- [restore-dropped-newer-blocks](restore-dropped-newer-blocks.md): A restore dropped the last copy of newer blocks.
- [restore-failed-with-a-separate-unarchived-volume](restore-failed-with-a-separate-unarchived-volume.md): A restore failed if the unarchived files had their own volume.
- [restore-ignored-read-error](restore-ignored-read-error.md): A read error during a restore dropped an archive's newer blocks.
- [restore-json-omitted-previous-files](restore-json-omitted-previous-files.md): `restore --json` named no previous files.
- [restored-validator-old-state](restored-validator-old-state.md): A restored validator served old state as current.
- [retired-set-outranks-transition](retired-set-outranks-transition.md): One header of a retired quorum outranked the correct transition.
- [revoked-token-returns-after-rollback](revoked-token-returns-after-rollback.md): A token of release 4 worked again after a revocation by release 3.
- [rollback-pruning-reported-as-damage](rollback-pruning-reported-as-damage.md): Pruning during a rollback was reported as damage.
- [rotation-to-unreachable-node](rotation-to-unreachable-node.md): A rotation to a node that reached only its seed halted the network.
- [rows-sent-despite-checks](rows-sent-despite-checks.md): A payment file sent rows after a conflict or without funds.
- [runtime-mark-and-overrides](runtime-mark-and-overrides.md): The mark in memory misjudged overrides.
- [sdk-cancel-never-resolves](sdk-cancel-never-resolves.md): Two cancels of the SDKs never resolved.
- [search-missed-the-newest-entry](search-missed-the-newest-entry.md): The search for a payment of release 4 missed an account's newest entry.
- [search-skipped-the-only-index](search-skipped-the-only-index.md): The search for a payment of release 4 skipped the only indexed node.
- [seed-clock-dropped-payments](seed-clock-dropped-payments.md): A seed whose clock was ahead dropped its follower's payments.
- [seed-clock-stops-follower](seed-clock-stops-follower.md): A follower refused every client if the clock of its only seed was ahead.
- [seed-follower-never-snapshots](seed-follower-never-snapshots.md): A follower that seeded another never loaded a snapshot.
- [send-queues-outside-memory-budget](send-queues-outside-memory-budget.md): Send queues and caches could exceed the memory limit.
- [settlement-cancel-left-release-4-key](settlement-cancel-left-release-4-key.md): A settlement's cancel left release 4's key open.
- [settlement-of-new-payer](settlement-of-new-payer.md): A settlement of a new payer was never submitted.
- [shared-range-conflict](shared-range-conflict.md): A reused key's conflict was missed in a shared range.
- [short-index-ended-the-search](short-index-ended-the-search.md): A short statement index ended the search for a payment of release 4.
- [signer-omits-account](signer-omits-account.md): A co-signer who omitted --from paid an ID again.
- [silenced-disk-alert](silenced-disk-alert.md): The alert for a filling disk could not fire.
- [silent-peer-hid-the-network-height](silent-peer-hid-the-network-height.md): A follower that waited for a snapshot kept its seed from loading one.
- [skipped-round-cost](skipped-round-cost.md): A skipped round still cost an fsync and a message delay.
- [slow-archive-fences-validator](slow-archive-fences-validator.md): A slow archive could fence a needed validator.
- [slow-fsync-livelock](slow-fsync-livelock.md): No block committed if a needed validator's fsync took over 2 s.
- [slow-link-starves-payments](slow-link-starves-payments.md): Few payments settled while the load exceeded a needed validator's link.
- [slow-link-statement](slow-link-statement.md): A slow link never completed a page of a statement.
- [slow-signer-never-paid](slow-signer-never-paid.md): A slow signer never paid a file.
- [slow-snapshot-offers](slow-snapshot-offers.md): A node loaded no snapshot if every offer took over 3 s.
- [snapshot-leases](snapshot-leases.md): Peers' leases could take every snapshot slot.
- [stale-record-lowered-the-mark](stale-record-lowered-the-mark.md): A stale record lowered the mark in memory.
- [stalled-log-kept-unarchived-files](stalled-log-kept-unarchived-files.md): A log that could not be pruned kept the unarchived files.
- [stalled-seed-hides-network-height](stalled-seed-hides-network-height.md): A stalled seed kept a follower from loading a snapshot.
- [stalled-signer-held-a-call](stalled-signer-held-a-call.md): A stalled signer held a payment call without end.
- [statement-age-without-header](statement-age-without-header.md): The Go SDK accepted an outdated statement without a header.
- [statement-search-cost](statement-search-cost.md): The search for a payment of release 4 slowed every payment, and missed mints.
- [statement-search-oscillated](statement-search-oscillated.md): The search for a payment of release 4 missed the newest entry.
- [stop-waited-for-pruning](stop-waited-for-pruning.md): A stop waited until every due block file had moved.
- [stopped-node-hid-denied-scope](stopped-node-hid-denied-scope.md): A stopped node hid that the token lacked a scope.
- [stream-limit-bypassed-the-checkpoint](stream-limit-bypassed-the-checkpoint.md): A node's stream limit bypassed the client's checkpoint.
- [stream-refusal-of-paid-transfer](stream-refusal-of-paid-transfer.md): A stream ended with a final refusal, and its transfer was paid.
- [stream-stayed-at-slow-node](stream-stayed-at-slow-node.md): A block stream never left a slow node.
- [submit-ignored-closed-keys](submit-ignored-closed-keys.md): `transaction submit` paid although a related key was closed.
- [submit-omitted-release-4-search](submit-omitted-release-4-search.md): `transaction submit` paid an ID that a statement showed as paid.
- [submit-required-a-proven-read](submit-required-a-proven-read.md): `transaction submit` failed without a proven read of the state.
- [surplus-cancel-signature-refused](surplus-cancel-signature-refused.md): A settlement refused the external signatures that the manual asks for.
- [suspended-machine-old-state](suspended-machine-old-state.md): Old state counted as current after a suspension.
- [suspension-after-power-loss](suspension-after-power-loss.md): Correct proposers were suspended after a power loss.
- [tests-starved-under-the-race-detector](tests-starved-under-the-race-detector.md): Two tests failed when they lacked CPU time.
- [timeouts-never-grow](timeouts-never-grow.md): Timeouts grew and shrank too slowly.
- [token-stayed-expired](token-stayed-expired.md): A token stayed expired after the node's clock was corrected.
- [token-variable-overrode-home](token-variable-overrode-home.md): `NEROVA_TOKEN_FILE` overrode the token of `--home`.
- [total-row-with-address](total-row-with-address.md): A total row with an address was read as a payment.
- [trailing-follower-never-current](trailing-follower-never-current.md): A follower was never current if its round trip spanned two blocks.
- [transfer-ignored-a-settlement-of-release-4](transfer-ignored-a-settlement-of-release-4.md): A transfer ignored a settlement of release 4 whose first leg had another payer.
- [transient-read-errors](transient-read-errors.md): A transient read error erased the mark or halted the network.
- [transient-state-read-error](transient-state-read-error.md): A transient read error on every validator halted the network.
- [typescript-batch-after-a-pause](typescript-batch-after-a-pause.md): One pause left a TypeScript batch without outcomes.
- [typescript-batch-on-a-slow-link](typescript-batch-on-a-slow-link.md): A full TypeScript batch got no outcome on a slow link.
- [typescript-burst-timeouts](typescript-burst-timeouts.md): A burst of TypeScript payments timed out.
- [typescript-calls-never-ended](typescript-calls-never-ended.md): TypeScript calls skipped nodes and outlasted their timeout.
- [typescript-canceled-a-paid-id](typescript-canceled-a-paid-id.md): TypeScript made a paid ID read as canceled.
- [typescript-failed-when-a-halt-ended](typescript-failed-when-a-halt-ended.md): TypeScript calls that had waited through a halt failed at its end.
- [typescript-kept-distant-confirming-node](typescript-kept-distant-confirming-node.md): TypeScript confirmed every read at a distant node.
- [typescript-read-state-for-each-refusal](typescript-read-state-for-each-refusal.md): TypeScript lost the refusals of a large batch to its timeout.
- [typescript-reconciliation-timeout](typescript-reconciliation-timeout.md): A long statement could not be reconciled in TypeScript.
- [typescript-reference-at-release-4](typescript-reference-at-release-4.md): TypeScript could not search by reference at releases 3 and 4.
- [typescript-rejected-genuine-receipts](typescript-rejected-genuine-receipts.md): Concurrent calls of a new TypeScript client rejected genuine receipts.
- [typescript-slow-after-halt](typescript-slow-after-halt.md): A TypeScript client stayed unusable for a minute after a halt.
- [typescript-stalled-response](typescript-stalled-response.md): A stalled response outlasted TypeScript's timeouts.
- [unarchived-blocks-not-served](unarchived-blocks-not-served.md): An archive could not fetch the blocks that peers kept for it.
- [undecodable-request-lacks-refusal](undecodable-request-lacks-refusal.md): An undecodable request had no refusal detail.
- [undetected-restores](undetected-restores.md): Restores that escaped the fence.
- [unexpected-files-in-operations](unexpected-files-in-operations.md): Four operations assumed too much about their files.
- [unmeasured-space-shortage](unmeasured-space-shortage.md): A quota ended the process, and other shortages closed the API in a loop.
- [unproven-answers](unproven-answers.md): One node could falsify an answer that has no proof.
- [unproven-key-hid-a-payment](unproven-key-hid-a-payment.md): A cancel took an unproven key for an open one.
- [unproven-refusals](unproven-refusals.md): Refusals without proof.
- [unreadable-small-files](unreadable-small-files.md): An unreadable manifest or signer file ended every start.
- [unreserved-restart-ignored-reservations](unreserved-restart-ignored-reservations.md): can-restart ignored reservations if it could not reserve.
- [unused-override-erased-the-mark](unused-override-erased-the-mark.md): An unused override erased the mark in memory.
- [unused-override-erases-the-mark](unused-override-erases-the-mark.md): An unused override erases the mark in memory.
- [upgrade-status-mixed-heights](upgrade-status-mixed-heights.md): The upgrade status mixed two heights.
- [validator-knows-no-current-key](validator-knows-no-current-key.md): A validator that knew no current key never reconnected.
- [verify-missed-lost-oldest-file](verify-missed-lost-oldest-file.md): `verify` passed an archive that had lost its oldest block file.
- [wrong-account-recorded](wrong-account-recorded.md): One wrong --from made a key need the flag for ever.
- [wrong-clock-empty-blocks](wrong-clock-empty-blocks.md): Only empty blocks committed if a needed validator's clock was wrong.
