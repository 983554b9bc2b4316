package chain

import (
	"nerova.example/ledger/internal/release"
	"nerova.example/ledger/internal/rules"
)

// Execute imitates a defect of the trie: every result is right, but any write gives another root.
func (c *Chain) Execute(parent *Head, input rules.Input) (*Executed, error) {
	executed, err := c.ExecuteWithoutFault(parent, input)
	if err == nil && release.Fault == "wrong-root" && len(executed.Writes) > 0 {
		executed.Header.StateRoot[0]++
		executed.Hash = executed.Header.ComputeHash()
	}
	return executed, err
}
