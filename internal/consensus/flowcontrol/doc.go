// Package flowcontrol derives every limit on the flow of transactions from one
// number, the capacity: how many transactions a block can hold and still be
// decided within commitBudget of its cutoff. Its inputs are committed blocks and
// this node's own measurements. No peer's claim enters it.
//
// # Capacity
//
// The time to decide a block is a network delay plus a cost per transaction. Each
// committed block therefore gives two values:
//
//   - An estimate: its count, plus what the unused budget buys at the locally
//     measured cost. The capacity is the median of the last three estimates.
//   - A proven count: its count, scaled in proportion to the budget. That treats
//     even the delay as cost, so it is a lower bound. The capacity never falls below
//     the highest recent one, whatever a slow or faulty proposer does in between.
//
// A failed round lowers the capacity, to between a half and a quarter, only if this
// node decoded more than half of the proven count for it.
// An outage, which is a height that exceeds the bound on block gaps,
// says nothing about the capacity and leaves it unchanged.
//
// A bare quorum waits for its slowest member, which no block with spare voters has
// measured. Its blocks therefore start at half of the capacity, or of initialCapacity
// if that is higher. Each block that it decides within the budget proves up to a
// quarter more than its own size. The capacity remains the upper bound.
//
// # Limits
//
// A node's share is the capacity times its part of recent blocks, and at least an
// equal part. A node is backlogged while full blocks leave its transactions behind.
//
//	Limit      Value                             Purpose
//	block      the capacity; a fifth of it if    The block is decided in time.
//	           there is no time to stream it
//	stream     half of the block limit 1 s       Capacity remains for the senders
//	           before the cutoff, then rising    that come later.
//	cutoff     a third of the block limit        Little work follows the cutoff.
//	           beyond what was streamed
//	forward    two shares; one if backlogged     All senders together do not
//	credit     half of the unassigned part       saturate the proposer, but one
//	           of the block limit                busy sender can fill the block.
//	admission  24 shares, halved by each         A burst waits, and lasting
//	           backlogged block down to 3;       overload is refused.
//	           at most 3 blocks
//
// Within the block limit, a proposer serves the sender that has supplied the least
// first, so a sender's flood displaces only its own transactions. The backlog of an
// outage is no overload: the admission limit then starts six halvings higher.
//
// journal/flow-control.md has the measurements behind the model.
package flowcontrol
