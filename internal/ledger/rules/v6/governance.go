package v6

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// configureGovernance adds the regional election and the record of closed proposals, and measures delays in block
// time. Each delay equals that of version 5 at the default block interval. journal/regions.md derives the settings.
func configureGovernance(config *rules.Config) {
	config.Election.HasStandby, config.Election.WholeSetPeriod = true, 64
	config.Election.Suspension.MinTurnMs, config.Election.Suspension.ReportWindowMs = 1000, 64_000
	config.PostponementBlocks, config.PostponementMs = 0, 20_000
	config.ClosedProposals = rules.ClosedProposalLimits{MaxCount: protocol.MaxClosedProposals, MaxCountPerProposer: protocol.MaxClosedProposalsPerProposer}
}
