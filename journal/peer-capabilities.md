# Peer capabilities

## Problem

Releases 1 to 3 have the same 31 message kinds and ignore unknown ones. That lets release 4 send a new kind safely, but not rely on one. A follower must know whether its peer will ever grant a lease, and a relay is useless if it drops what it should forward. The first code that needed this compared the release number in the peer's status with 4.

Nothing pinned the messages either. Renumbering a kind failed no test of the wire package, because its round trips used the same table on both sides.

## Options

| Option | Cost | Verdict |
|---|---|---|
| The release number in the status | None | It arrives after the session starts, and survives a reconnection, so a peer that rolled back looks new until its next status. Each user repeats the table of what a release can do. |
| Wire version 2, in the hello's existing range | None | Not tried. It orders all extensions, so a node could not offer one without the others. |
| A new message that lists capabilities | One message per session | Not tried. Its absence cannot be told from its delay, and the three lanes are not ordered with each other. |
| A bit set at the end of the hello | 8 bytes per connection | Chosen. Releases 1 to 3 already skip further bytes there, and the set is known before the first message. |

A session has the bits that both sides offer, so both ends agree on it.

## Where it is enforced

A check in the replica would have missed the archive and snapshot components, which send by themselves. A check in the transport would have missed the simulator. `wire.SelectRecipients` is called by the two functions that encode a message for a network, in the node and in the simulator. For an old kind it looks up no session, so votes pay one map access.

The receiver does not check. A peer that wants to send a kind can offer its bit, so a check would protect nothing.

## The golden file

`testdata/messages.txt` has one line per kind, and no flag rewrites it: the test prints the line of a new kind. The 31 released lines were compared once with the output of release 3's own encoder for the same samples, and were equal.
