# What limits the rate

The goals are 80,000 tx/s on two cores, ten times CometBFT's rate, and 200,000 tx/s on eight cores. None is met.

## Two cores

No configured limit is the cause. A block holds 131,072 transfers, and the fleet's blocks reached 92,000. CPU time is: offered 70,000 tx/s at b116cee, 150 validators committed about 48,000, on 1.5 cores of the median machine. These are five profiles of 10 s from that run:

| Work, with callees | Share of a node's CPU time |
|---|---|
| Patching and hashing the trie | 20% |
| Reading the state | 12% |
| Signatures | 11% |
| Sockets, TLS and shard checks | 7% |
| Updating the leaf cache, and writing pages | 6% |
| Decoding segments | 5% |
| Marking by the garbage collector | 4% |
| The event loop | 4% |
| Decoding instructions and hashing their keys | 4% |
| The block log; the conservation check | 3% each |

A transfer costs a node 15 µs on the best fleet so far and 17 to 21 µs on this one, against the roofline's 11. The kernel and the tunnel add 5 to 9 µs. Even at the lowest of these costs, 80,000 tx/s need 1.6 cores, and a proposer needs more. No part is large enough to close the gap. CometBFT [holds about 7,000 tx/s](cometbft-comparison.md#tuning-v0401-between-regions), so ten times its rate is out of reach for the same reason.

On that fleet 55,000 tx/s also failed, with eight failed rounds. Three things added up:

- Its nodes used 20% more CPU time than the previous fleet's even at 3,000 tx/s.
- The load stepped up from 3,000 tx/s 35 s after the launch, and the second block failed its round. The heap grows by 700 MB then, whose [first touch](memory-first-touch.md) takes an estimated 3 s. A failed round costs 2.9 s, which alone exceeds 1% of the run.
- With a backlog, validators received 374 bytes per committed transfer instead of 246, because transactions that had missed two blocks went to every proposer. Commit 37d7c5b ended that.

At least four proposers that were correct but too slow were suspended in that run. With 37d7c5b and a step from 25,000, [50,000 tx/s failed too](release-5-fleet.md#the-fourth-fleet), after 70 s. So the step was not the only cause.

## Eight cores

200,000 tx/s need a block of 100,000 every 500 ms. Four validators and their client on one shared host of 32 cores committed 115,000 to 160,000 tx/s of that load, in three runs. Each also admitted a quarter of it, and the host may have been saturated, so this is a lower bound. One validator spent 6 to 7 s of the 10 s burst and its backlog in early execution, whose parts run one after another, and 2 s in commits, which the next proposal waits for. Three quarters of the time from cutoff to commit passed before the proposal arrived. Between regions, each height would add 190 ms of votes to that serial path.

## The load generator

Signing and key derivation take about 33 µs per Zipf transfer. With the SDK and the checker, one client machine of 8 cores used up to 3.5 for 40,000 tx/s, so five of them do not limit 80,000.
