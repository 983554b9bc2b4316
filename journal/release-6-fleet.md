# Release 6 at full size

## The questions

[Earlier fleets](lanes-on-the-fleet.md) ran steps of 15 to 45 s, and only the upgrade from release 5. One machine cannot answer these:

1. Do lanes and overlapping heights work with 1,000 validator processes? Only the tree and the simulator have run at that size, and the rules are about to be frozen.
2. What do 25 validators of 8 cores carry, with and without payment IDs?
3. What is the p99 of the main job, from release 4 through 5 to 6, beside release 5's on the same machines?
4. Which rates, overloads, link limits and faults does the reference fleet hold for the full durations?

The first two share one cluster of 8-core machines, and the others need the reference fleet.

## 1,000 validators

**The first run never committed height 1.** Commit 7589ef32 ran on 60 machines of 8 cores. Within 100 s, each validator sent 1.2 GB in 110,000 messages, nearly all of the bytes in direct votes with a certificate of 44 kB. The machines' tunnels were saturated, and rounds took 15 to 35 s.

Regional collectors are chosen among the validators that seem live when a height begins. A process begins its first height without any session, so it found none, and sent every vote directly, with the timeouts of a relayed set. The same would happen after any restart of a halted large network. Release 5 samples its collectors from the set and the height alone, and the simulator had shown no gain from regions at 300 validators, so large sets sample again. The simulator had missed it, because 300 direct votes saturate nothing.
