// Package sim runs a network of production replicas, with their rules, signers,
// block logs and state stores, on a simulated clock, network and disks. One seed
// determines the network, the load, the faults and the order of all events.
// docs/simulator.md has the commands and the faults.
//
// # Properties
//
//   - agreement: one block per height, even if the Byzantine validators had signed everything.
//   - certificate: every acknowledgement and commit has only valid signatures, of more than two
//     thirds of power.
//   - gapless_prefix, durable_commit: a node commits consecutive heights, and recovers all of them
//     after a crash.
//   - no_conflicting_votes, locking: a correct validator votes once per step, in order, and
//     respects its lock, across restarts.
//   - durable_vote: signing record, parent, body and lock would survive a power loss as the vote
//     leaves (sampled).
//   - overlap: before its parent commits, a validator sends only the proposal and the prevote of
//     round 0, for a child of the block that it precommitted in round 0, which is no transition.
//   - readiness: without a prevote certificate, a validator confirms only a version that it runs.
//   - execution, receipts, conservation: a correct build reproduces every header; acknowledged
//     results match it; balances keep their sum.
//   - at_most_once, authorization, version_gate, expiry: no block holds a repeated, wrongly signed,
//     inactive or expired transaction.
//   - exactly_once: of the signed copies of a keyed payment at most one succeeds, and none after a
//     cancel; each other copy gets the right failure.
//   - account_control: the results of an account whose signers, restrictions and issuer change
//     equal those of the checker's model.
//   - hold_outcome: a hold ends once, on the right side of its deadline, and the held amount is the
//     sum of the open holds.
//   - block_time: block time is at most 10 s ahead of a correct clock.
//   - fresh_reads: a node that answers reads lacks at most one block older than the block interval
//     plus 4 s.
//   - handshake_reply: a handshake reply is at least the parent of every height at which its sender
//     voted, also from a lost disk.
//   - fresh_start: a restarted validator answers clients only within one height of the network's at
//     its start.
//   - no_disk_on_event_loop: the replica neither reads nor writes a file, except in its tasks.
//   - no_failure, no_panic, justified_halt, well_formed_messages: a correct node stops only for an
//     injected cause, and its messages decode.
//   - no_censorship: a transaction is excluded as disputed only if correct validators disagree on
//     it.
//   - block_gap: a block commits within 5 s while a quorum is online; 20 s while Byzantine
//     validators act, or a path has more than two relays.
//   - settlement, catch_up: an admitted transaction commits, and a connected node catches up,
//     within 20 s. A transaction has 30 s while Byzantine validators act.
//   - release: the funds of an expired hold return within the bound of settlement.
//   - recovery: the schedule ends within 120 s of the fault phase.
//
// A validator is online if it is correct, free of injected faults, connected, within one height of
// the network, able to run the active version and past any fence. A cut that leaves a path through
// relays does not restart the time of block_gap, which therefore includes the detection of the cut.
//
// A validator that is restored from an image with its high-water mark may contradict a forgotten
// vote that no peer reports to it. That is the limit of the restart handshake, and is counted as
// branch/forgotten_vote_unreported. Votes that a repaired validator forged for future heights are
// not returned to it, which stands in for a key rotation.
package sim
