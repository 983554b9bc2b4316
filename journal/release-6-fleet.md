# Release 6 at full size

## The questions

[Earlier fleets](lanes-on-the-fleet.md) ran steps of 15 to 45 s, and only the upgrade from release 5. One machine cannot answer these:

1. Do lanes and overlapping heights work with 1,000 validator processes? Only the tree and the simulator have run at that size, and the rules are about to be frozen.
2. What do 25 validators of 8 cores carry, with and without payment IDs?
3. What is the p99 of the main job, from release 4 through 5 to 6, beside release 5's on the same machines?
4. Which rates, overloads, link limits and faults does the reference fleet hold for the full durations?

The first two share one cluster of 8-core machines, and the others need the reference fleet.
