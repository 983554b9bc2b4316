# A review of the signer and the standby

## Problem

The models show that one signer with two nodes never signs twice. They assume that the key is nowhere else, and leave out freshness. An independent review read the code against them, followed both manuals with mistakes, and ran faults under load.

## Findings

Each has a test that failed before its fix.

| Schedule | Effect | Fix |
|---|---|---|
| The standby starts before the primary has moved, or the primary returns to an image from before `connect`. | The standby's activation displaced a process that signs by itself, and voted. With the note of a dead node it even skipped the handshake. | A node displaces, and skips the handshake, only after a sign of its partner within 3 s. Otherwise the peers refuse it as a duplicate key. So a node that has lost both its signer and its partner now closes its sessions. |
| A standby restarts while its partner is cut off. One of 160 new random schedules found it. | It answered from a lease older than its own start, five to seven blocks behind in the directed test. | A lease counts only if its proof followed the start. |
| A replaced node wakes, and reads acknowledgements of its successor's vote. Found by reading. | It dated its old head by a prevote that the signer would refuse. | A prevote dates nothing until it is signed. |
| The signer returns to an image of its memory. | Its nonce stayed, so no node compared the record. | Every reply is compared with the ballots from before its request. Checking only polls failed on 1 of 48 seeds, where a ballot came first. |
| A late prevote and precommit share a request after a change of the set. | The signer put the signature at the next height's index, and stored an invalid lock. | The request names the index of its ballots' height. |
| After a fork, a block is discarded before voting resumes. | The stored lock on it was never released. | It is not resumed. |
| `disconnect` while the second node votes. | That node kept the sessions, so the validator stayed out. | A revoked signer refuses, and its nodes close their sessions. |
| `--signer-is-lost` although it runs. | Two signers. | Refused. |

No typed statement yields a ballot or a payment: the signer hashes each in a listed domain. A correct node cannot trip the signer's check of the lock, because its own lock is never older than the record's, and a discarded block stays a candidate for its height. A Byzantine node can pass that check with a false round or header, but still gets one signature for each step.

## Following without the signer

| Option | Verdict |
|---|---|
| TLS session tickets on the node's disk | Only a dialer gets one, and it ends with the peer's process. After a rolling upgrade none would be left. |
| A network key on the ledger | It needs version 6, and transactions to register and revoke it. |
| A delegation for 24 hours, used only during an outage | Chosen. It cannot be revoked, so its sessions yield to the voting key and displace nothing. |

Our first version ran the standby's follower over those sessions. It followed, but its clients' payments expired, because validators adopt no follower's transactions from a validator's key. That rule protects their share of a block, so the node now runs a validator's replica with every height fenced.

## Faults with real processes

Four validators, two of them pairs, ran 250 ms blocks at 500 tx/s, a fifth with payment IDs. A proxy delayed or dropped one node's requests or replies. Signers were killed, paused, and restored from copies and from images with their marks. The scenarios added promotions, pauses, kills, partitions and takeovers during a halt. A patched build logged every vote and proposal that any node sent or received, and a script checked them for two ballots in one step and for prevotes against a lock.

Five runs of 50 to 100 s, two before the fixes, had 11,190 signed steps, 264 of them in later rounds and 8 sent by both nodes of a pair. None conflicted or ignored a lock, and the history checker found no violation.

A sixth run, with faults at two signers and beside other tests on three cores, had no conflict either, but two violations of liveness. The checker does not see a signer's faults, and by their seeded schedule both signers were faulty in both intervals. That does not explain why only empty blocks committed for 39 s: at five heights, neither pair prevoted the proposal of round 0. We suspect that each new replica had to download the growing backlog again. The run's logs are lost, and a repetition without the other tests had the first violation again, and a longest gap of 11.9 s.

Pausing a signer for 10 s at 3,000 tx/s, twice, failed no round, and the p99 was 1.07 s.

Four pairs on one machine then went from protocol version 5 to 6 through their standbys, with 1 s blocks. `missed_votes` was 0 for each, in one run at 3,000 tx/s and one at 10,000.

`connect` and `disconnect` were also killed at their first fsyncs and renames, and then release 6 and release 5.1 were started on the home. Each voted or refused to start, and no run needed a fence.

## Open

- The simulator has no delegations, so only real processes test them.
- The signer's power loss is tested only on the simulated disk.
- Peers of releases 4 and 5 refuse a delegation, so among them alone a node without its signer cannot reconnect.
