# Model checking the departures from Tendermint

## Problem

Tendermint's proof does not cover several proposers in a round, timeouts in place of nil
votes, a round without a proposer, the confirming block or the restart fence. Random
schedules rarely reach the three-round interleavings in which locking fails.
`docs/model.md` lists the properties, state counts and mutations.

## Making the search finish

The models have no channels. Votes are counters, a validator may learn any certificate
that the counters allow at any time, and the Byzantine validator adds one to every tally.
Proposals are absent: any block may be endorsed in any round, which includes every ranking.

| Attempt | Result |
|---|---|
| Locking, 3 rounds, 2 blocks | Stopped unfinished at about 10 million states |
| The same, with the three correct validators sorted after each step | 4.4 million states, 49 to 67 s |
| Progress, 3 asynchronous rounds | Stopped unfinished at about 10 million states |
| The same, sorted | 7.2 million states, 52 s |
| Progress, 2 asynchronous rounds, sorted | 0.3 million states, 5 s; used for the mutations |
| Fence, 6 heights | 8.0 million states, 34 s, no error |
| Fence, 5 heights | 3.5 million states, 23 s; the same six mutations fail, so this is the default |

Four rounds of locking were not attempted.

## Findings

- **R1 to R7 are safe within the bounds,** with restarts at any step.
- **A prevote certificate must waive support for the next version.** Read literally,
  "only validators that run the version prevote its confirming block" stalls a height.
  Two supporters and the faulty validator certify the block, one supporter locks it, and
  the faulty one stops. The third correct validator refuses that block and the locked one
  refuses every other. With the waiver the height commits, and the block's first
  certificate still consists of validators that claim support.
- **Every part of the fence is necessary.** A margin of one height, the validator set of
  one height earlier, replies without a nonce, and counting the validator's own power
  each leave a forgotten vote above the fence. So a bound that was computed while the
  signing record still seemed intact must not serve as the fence when a late reply
  shows that the record is stale.
- **The fence assumes that correct peers remember their height.** A second lost disk
  beside one Byzantine validator of four breaks it.

## Wrong guesses

- Without timeout certificates, resending only the current round's timeout was expected to
  deadlock. The mutation passed: the validator that is ahead times out of its own round,
  and that vote counts for the earlier one. Resending older timeouts only saves time. The
  rule that progress does need is that a timeout counts for all earlier rounds.
- A resent timeout was expected to need the sender's newest certificate. The model passes
  even if timeouts from before stabilization carry none, because the timeouts that open
  the decisive leaderless round are new.

## The handshake, second model

The first fence model had one wiped validator and peers that always knew their height. The code
had since gained rules for peers that lost their log or their disk. Every validator now has a
record, a fence and a handshake, and one peer may have a disk fault too.

Written directly, the search passed 34 million states at 4 heights without finishing. A lower
reply only permits a lower fence, so a validator now commits only in order to vote, and a reply
raises its recipient's head directly: 0.4 million states.

**It found a hole.** Validator P precommits H+2 and is wiped. Its peers all reply H, so it is
rightly fenced at H+2, and from then on replies H itself. Its forgotten precommit later completes
the certificate of H+2, on which S signs H+3 and is wiped. P, a lagging peer and the Byzantine one
reply H, and S sets its fence at H+2. "A wiped peer replies only after its own handshake" was not
enough; a reply is now at least the parent of its sender's fence. The simulator cannot reach this,
because it keeps wiped and Byzantine validators together below a third.

## Cases and state counts in release 5

| Model | Property | Bounds | States |
|---|---|---|---|
| `locking.pml` | No two blocks commit at one height, whoever proposes, under message loss, reordering and restarts. | 3 rounds, 2 blocks | 4,378,406 |
| `progress.pml` | Even if nobody proposes, the height commits in the first leaderless round whose preceding round times out after the network stabilizes. | 2 asynchronous rounds, 3 blocks | 772,302 |
| | | 3 asynchronous rounds, 2 blocks | 7,222,982 |
| | The same if timers first complain, three complaints are lost, and no deadline forces a timeout. | 2 asynchronous rounds; 3, 2 and 1 validators that complain | 7,375,134; 3,741,572; 1,288,208 |
| | A confirming block does not commit without a quorum that claims support, and the height still commits. | 1 correct supporter | 176,357 |
| | A lock on a confirming block does not stall the height. | 2 correct supporters | 666,757 |
| `fence.pml` | A validator that lost or restored its disk never signed above the fence that it sets. | 5 heights, with half of the set replaced at any height from 3 | 875,693 |
| | The same while a correct peer loses its block log. | 5 heights | 2,397,067 |
| | The same for both, if a correct peer is wiped too. | 4 heights | 3,620,857 |
| | The same for both, if a correct peer detects its restored disk. | 4 heights | 3,139,345 |
| `restore.pml` | No height gets two certificates if three validators restore any earlier backup and detect it, while any lag. None is Byzantine. | 3 heights | 6,109,541 |
| | The same if one of them does not detect it. | 3 heights | 8,382,498 |

A model that cannot fail proves nothing, so [check.sh](../model/check.sh) also runs each one with a rule or an assumption broken, and requires a particular failure.

| Broken rule | Required failure |
|---|---|
| The lock is ignored, released by an older certificate or lost in a restart, or half of the power is a quorum. | Two blocks commit. |
| The leaderless round ignores certificates or applies them too late, or a prevote certificate does not waive support for a version. | The round fails. |
| A timeout does not count for earlier rounds, or a lost complaint is not repeated. | The validators deadlock. |
| A validator endorses a version that it lacks. | The version activates without a quorum. |
| The fence is lower, or the handshake has no nonce, counts the validator itself or uses an earlier validator set. | A forgotten vote lies above the fence. |
| A wiped or restored peer replies at once, or a reply is below the parent of its sender's votes or fence. | The same. |
| A peer does not detect its restored disk. | The same. If two of four do not, a height gets two certificates. |

The last row shows the [limit of the detection](../docs/promises.md#assumptions): such a validator counts toward the faulty third until it has caught up.
