package nodeinfo

import (
	"fmt"

	"nerova.example/ledger/protocol"
)

// Retention says which blocks a node keeps.
type Retention string

// The values of Retention.
const (
	// RetentionBudget prunes the blocks beyond a budget that archives have shown to hold.
	RetentionBudget Retention = "budget"
	// RetentionFixed prunes the blocks beyond history.retained_blocks.
	RetentionFixed Retention = "retained_blocks"
	// RetentionArchive keeps every block, and fetches those that are missing.
	RetentionArchive Retention = "archive"
)

// Archive is the claim of a node to hold the blocks from EarliestHeight to Height.
type Archive struct {
	Operator               string
	PublicKey              protocol.PublicKey
	EarliestHeight, Height uint64
}

// Storage describes a node's disk space and the archives that it reaches. Sizes are in bytes.
type Storage struct {
	Retention                  Retention
	EarliestHeight             uint64
	LogSize, BudgetSize        int64
	AvailableSize, ReserveSize int64
	// DaysLeft is the time until only the reserve is available, at the recent growth and without pruning.
	DaysLeft float64
	// IsBounded means that pruning keeps the block log from filling the volume.
	IsBounded bool
	// PauseReason says why the node refuses new payments, or is empty.
	PauseReason string
	// IsNetworkPaused means that every node refuses them, because more than a third of the power is low on space.
	IsNetworkPaused bool
	Archives        []Archive
	// ArchiveOperatorCount counts the operators whose archives claim a common block file of this node.
	ArchiveOperatorCount, RequiredOperatorCount int
	// DamageCount counts the files of the block log that await a repair.
	DamageCount int
}

// Field is a line of a report for operators.
type Field struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// ListFields returns what `nerova status` and the dashboard show besides the warnings.
func (s *Storage) ListFields() []Field {
	const gigabyte = 1e9
	fields := []Field{
		{"Block log", fmt.Sprintf("%.3f GB from height %d; retention is %s", float64(s.LogSize)/gigabyte, s.EarliestHeight, s.Retention)},
		{"Disk space", fmt.Sprintf("%.3f GB available, for %.1f days without pruning", float64(s.AvailableSize)/gigabyte, s.DaysLeft)},
	}
	for _, archive := range s.Archives {
		fields = append(fields, Field{"Archive", fmt.Sprintf("%.16s of operator %s, heights %d to %d", archive.PublicKey, archive.Operator, archive.EarliestHeight, archive.Height)})
	}
	return fields
}

// ListWarnings returns what an operator must act on.
func (s *Storage) ListWarnings() (warnings []string) {
	if s.PauseReason != "" {
		warnings = append(warnings, "new payments are refused: "+s.PauseReason)
	}
	if s.ArchiveOperatorCount < s.RequiredOperatorCount {
		warning := fmt.Sprintf("%d of the %d required operators run an archive (`nerova init --archive`)", s.ArchiveOperatorCount, s.RequiredOperatorCount)
		if s.Retention == RetentionBudget {
			warning += fmt.Sprintf(", so this node cannot prune and has space for %.1f days", s.DaysLeft)
		} else if s.Retention == RetentionFixed && !s.IsBounded {
			warning += fmt.Sprintf(", so this node keeps the files that it prunes and has space for %.1f days", s.DaysLeft)
		}
		warnings = append(warnings, warning)
	}
	if s.DamageCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d files of the block log await a repair from peers", s.DamageCount))
	}
	return warnings
}
