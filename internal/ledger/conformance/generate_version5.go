package conformance

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// generateFrozenBurnStep proposes the burn of a balance, or takes a random further step of an open proposal.
func generateFrozenBurnStep(g *generator) *protocol.Transaction {
	if proposals := g.System.Proposals; len(proposals) > 0 && g.drawIndex(4) > 0 {
		proposal := proposals[g.drawIndex(len(proposals))]
		burn, isBurn := proposal.Actions[0].(protocol.AuthorizeBurn)
		switch step, issuer := g.drawIndex(3), DeriveAccountKey(int(burn.Asset)); {
		case step == 0 || !isBurn:
			return g.SignOperation(protocol.Approve{ProposalID: proposal.ID}, DeriveValidatorKey(g.drawIndex(g.System.NextValidators.Len())))
		case step == 1:
			return g.SignOperation(account.Freeze{Holder: burn.Holder, Asset: burn.Asset, IsFrozen: true}, issuer)
		default:
			return g.SignOperation(account.BurnFrozen{ProposalID: proposal.ID, AuthorizeBurn: burn}, issuer)
		}
	}
	transfer := g.drawTransfer()
	burn := protocol.AuthorizeBurn{Holder: transfer.To, Asset: transfer.Asset, Amount: transfer.Amount}
	return g.SignOperation(protocol.Propose{Actions: []protocol.Action{burn}}, DeriveValidatorKey(1))
}
