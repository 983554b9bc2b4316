# Peer addresses are signed records, pulled only for disconnected peers

## Problem

Addresses came only from genesis. A validator could not move, and two validators added later had no way to find each other. After a replacement of the whole set, no genesis address answers.

## Options

| Option | Cost for one node's restart among 1,000 | Other effects |
|---|---|---|
| Addresses in the replicated state | None | A halted network cannot commit the change that would reconnect it. A node that is behind reads old addresses. |
| Send the whole book on each connection | 123 kB from each of 999 peers: 123 MB (computed) | |
| Flood each new record | None, but a million messages for each change (computed) | Offline nodes still need a second mechanism. |
| Send the own record on connection, and pull the others (chosen) | 246 kB in both directions together; 77 ms with an empty book and 7 ms with a saved one | An idle tick takes 53 µs, four times a second. |

The measured figures are from one run of `go test ./internal/network/discovery -bench .` on a shared EPYC machine.

Pulling suffices because both sides dial: a pair needs a third party only if neither knows the other's address. A node asks one random peer every 250 ms, and only about peers that it is not connected to. We planned a backoff and dropped it, since four small messages a second do not matter beside 2,000 votes.

## Decisions

- The sequence number is the time, so a wiped disk needs no counter. A record from a clock that was ahead would then win for ever, so a peer returns it to its owner, which supersedes it.
- A validator can make every node dial an address of its choice. The dials carry only a TLS handshake and have the transport's rate. We accept that from an identified member.
- A follower used to dial every validator, and nearly all refuse it. It now does so only while it has no seed.
- A removed validator used to stay admitted until the next change of the set, so a stolen key could read the ledger for months. It now has two minutes.
- `peer.nodes` is polled, like the tokens file, instead of being reloaded on SIGHUP: `nerova peer add` then needs no process ID. Two equal reads are required, because an empty file is a valid configuration and an editor's truncation would disconnect every follower.

## Result

In one run that replaced all four keys in one block, with each successor knowing only its predecessor, no round failed. The first block of the new set came 375 ms after its parent, at an interval of 250 ms.
