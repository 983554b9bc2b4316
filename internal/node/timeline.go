package node

import (
	"nerova.example/ledger/internal/consensus/timeline"
	"nerova.example/ledger/internal/storage/chain"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func describeTimelineHead(head *chain.Head) timeline.Head {
	return timeline.Head{Height: head.Header.Height, Validators: head.System.Validators, NextValidators: head.System.NextValidators}
}

// GetTimeline returns what this process saw of height, or a *timeline.NotHeldError.
func (n *Node) GetTimeline(height uint64) (*nerovav1.GetTimelineResponse, error) {
	return n.timeline.DescribeHeight(n.loop.Now(), height)
}
