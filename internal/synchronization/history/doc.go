// Package history keeps a node's block log within its volume, complete and intact. It runs outside
// the replica's event loop.
//
// A Retainer prunes what archives of several operators have shown to hold, and pauses payments
// before a disk is full. A Repairer finds damage, and fetches damaged and missing blocks from peers.
// docs/history.md is the operator's manual.
package history
