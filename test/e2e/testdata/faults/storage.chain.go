package chain

import (
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// Execute imitates a defect of the trie: every result is right, but any write gives another root.
func (c *Chain) Execute(parent *Head, input rules.Input) (*Executed, error) {
	executed, err := c.ExecuteWithoutFault(parent, input)
	if err == nil && release.Fault == "wrong-root" && len(executed.Writes)+executed.EarlyCount > 0 {
		executed.Header.StateRoot[0]++
		executed.Hash = executed.Header.ComputeHash()
	}
	return executed, err
}

func (c *Chain) Commit(executed *Executed, certificate *protocol.VerifiedCertificate) (*Head, error) {
	if release.Fault == "slow-block-log" {
		time.Sleep(200 * time.Millisecond)
	}
	return c.CommitWithoutFault(executed, certificate)
}
