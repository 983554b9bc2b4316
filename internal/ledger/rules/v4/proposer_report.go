package v4

import (
	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
)

// addProposerReports lets validators suspend a proposer. journal/faulty-proposers.md derives the settings.
func addProposerReports(definition *rules.Definition) {
	definition.Config.Election.Suspension = election.SuspensionRules{
		ReportWindow: 64, MaxOpenReports: 4, StartDelay: 3, BaseTurns: 16, GrowthFactor: 4, MaxLevel: 3,
	}
	definition.SetOperation(protocol.ProposerReport{}.Format(), v1.NewSystemDecoder(protocol.ReadProposerReport, applyProposerReport))
}

func applyProposerReport(context *rules.Context, transaction *protocol.Transaction, operation protocol.ProposerReport) protocol.ResultCode {
	context.AddProposerReport(election.Report{ProposerReport: operation, Reporter: transaction.Signer(0)})
	return protocol.ResultSucceeded
}
