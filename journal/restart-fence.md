# The restart handshake counts a reply only after catching up to it

## Problem

A validator that starts from an old or empty disk may have signed votes that it no longer remembers. It needs an upper bound on their height from peers that it cannot trust, and possibly under validator sets that it has not seen yet.

## Options

1. Each reply carries the peer's latest certificate, and the bound is the highest verified height plus 2. A node that is behind a set change cannot verify that certificate, so this needs a second, light-client path through the transitions, and 149 certificate checks at every start.
2. Each reply carries only a height, and counts once this node's own verified chain has reached it (chosen). The node must catch up before it votes anyway, so this costs no time. A peer that names a false height is simply never counted.

## The bound

Let H be the local head when the counted replies hold more than two thirds of the set of H+2. A certificate for H+2 needs more than two thirds of that set to have committed H+1, and one correct validator would be in both groups, with a reply above H. So H+2 had no certificate when the replies were written, which was after the earlier process ended because the nonce is fresh. That process therefore never began H+3.

## A late reply with an unknown vote

The first rule was that any unknown own vote after the handshake means a second process, and stops the validator. But the one peer that saw a forgotten vote can simply be the slowest to answer, and that would strand a correct validator until an operator restarted it. An unknown vote at or below H+2 now marks the record stale; only one above H+2, which no earlier process can have signed, stops the node.

Our second attempt was also wrong: it fenced at the H+2 of the completed handshake. That handshake had counted the node's own power, and the Spin model refutes the bound when the forgetful node counts itself. The handshake now reopens and waits for a quorum without it.

## Staleness must be durable

The mark was first kept in memory. A node could find its own signature in a downloaded block, store the block, crash before the fence was set, and at the next start see no proof at all. The mark is now in the signing record, and is written before the block that proves it.

## Duplicate processes

Two healthy processes with one key mostly sign identical votes, so votes alone detect them late. Peers therefore keep the responsive session and tell the newcomer, which then never collects a quorum of replies and never signs. One peer's word changes nothing; the status becomes `duplicate_key` above one third of power.
