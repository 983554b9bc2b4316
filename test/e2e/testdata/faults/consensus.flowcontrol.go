package flowcontrol

import (
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/effect"
)

// addEstimate would raise the block limit to minBlockLimit between a decision and its commit.
func (c *Controller) addEstimate(count int) {
	if release.Fault != "small-blocks" {
		c.addEstimateWithoutFault(count)
	}
}

func (c *Controller) HandleCommit(commit Commit) effect.List {
	if release.Fault == "small-blocks" {
		c.blockLimit = 25
	}
	effects := c.HandleCommitWithoutFault(commit)
	if release.Fault == "small-blocks" && c.congestedCount == 0 {
		// Without congestion the limit has a floor, which is sized for full-size blocks.
		effects.Add(SetAdmissionLimit{Count: 3 * c.blockLimit})
	}
	return effects
}
