// Package flowcontrol derives every limit on the flow of transactions from one number,
// the capacity of a block. Its inputs are committed blocks and this node's own
// measurements. All amounts are in units (see CountUnits).
//
// # Capacity
//
// The time from a block's cutoff to its decision is a fixed delay plus a cost per unit.
// The capacity bounds only the second part, to workBudget. A slow quorum therefore
// makes blocks later, and makes them smaller only as far as smaller blocks are faster.
//
// One Bayesian filter estimates both terms from three kinds of evidence:
//
//   - A committed block gives a duration, to which a faulty proposer may have added.
//   - A failed round suggests too much work, strongly so if half of the power prevoted.
//   - The local execution time gives the prior, which decides while blocks are small.
//
// A committed block at most halves the capacity, and about doubles it at most. It
// restarts at a third of a block that the filter holds responsible for a failure.
// A crashed proposer and an outage say nothing about the capacity, and leave it unchanged.
//
// # Limits
//
// A node's share is the capacity times its part of recent blocks, and at least an
// equal part. A node is backlogged while full blocks leave its transactions behind.
//
//	Limit      Value                             Purpose
//	block      the capacity; less with little    The block is decided in time.
//	           time to stream or to vote
//	stream     half of the block limit 1 s       Capacity remains for the senders
//	           before the cutoff, then rising    that come later.
//	cutoff     a third of the block limit        Little work follows the cutoff.
//	           beyond what was streamed
//	forward    two shares; one if backlogged;    All senders together do not
//	           at most half of a block           saturate the proposer, but one
//	credit     half of the unassigned part       busy sender can fill the block.
//	           of the block limit
//	admission  3 blocks of at most the initial   The backlog of a burst or an
//	           capacity. If backlogged, at most  outage waits, and lasting
//	           24 shares, halved from the fifth  overload is refused.
//	           such block. Always 3 shares.
//	window     under overload, a third of the    A saturated proposer closes
//	           capacity may be unverified        its block in time.
//
// Within the block limit, a proposer serves the sender that has supplied the least
// first, so a sender's flood displaces only its own transactions.
//
// journal/capacity-filter.md has the measurements behind the model.
package flowcontrol
