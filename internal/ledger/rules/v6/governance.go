package v6

import (
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
)

// configureGovernance adds the regional election, the record of closed proposals and the flag for low disk space, and
// measures delays in block time. Each delay equals that of version 5 at the default block interval. journal/regions.md derives the settings.
func configureGovernance(definition *rules.Definition) {
	definition.SetOperation(protocol.Signal{IsSpaceLow: true}.Format(), v1.NewSystemDecoder(protocol.ReadLowSpaceSignal, v1.ApplySignal))
	config := &definition.Config
	config.Election.HasStandby, config.Election.WholeSetPeriod = true, 64
	config.Election.Suspension.MinTurnMs, config.Election.Suspension.ReportWindowMs = 1000, 64_000
	config.PostponementBlocks, config.PostponementMs = 0, 20_000
	config.ClosedProposals = rules.ClosedProposalLimits{MaxCount: protocol.MaxClosedProposals, MaxCountPerProposer: protocol.MaxClosedProposalsPerProposer}
}
