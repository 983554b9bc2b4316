package v5

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

func addFrozenBurns(definition *rules.Definition) {
	definition.SetOperation(account.BurnFrozen{}.Format(), func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
		v1.CheckSingleSigner(r, transaction)
		return decodeFrozenBurn(r, transaction, signer)
	})
	definition.SetOperation(protocol.Format{Version: 5, Kind: account.KindDelegated}, func(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
		sender, format := account.ReadDelegatedPrefix(r)
		if format != (account.BurnFrozen{}).Format() {
			r.Failf("format version 5 cannot delegate kind %d of protocol version %d", format.Kind, format.Version)
		}
		return decodeFrozenBurn(r, transaction, sender)
	})
}

// frozenBurn has the keys and the admission policy of a mint to the holder.
type frozenBurn struct {
	rules.Instruction
	sender    protocol.Address
	operation account.BurnFrozen
}

func decodeFrozenBurn(r *codec.Reader, transaction *protocol.Transaction, sender protocol.Address) rules.Instruction {
	operation := account.ReadBurnFrozen(r)
	mint := v1.NewMint(sender, protocol.Mint{To: operation.Holder, Asset: operation.Asset})
	return v4.RequireAuthority(&frozenBurn{Instruction: mint, sender: sender, operation: operation}, transaction, sender)
}

func (*frozenBurn) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry { return rules.NoEntry }

func (b *frozenBurn) Apply(context *rules.Context) protocol.ResultCode {
	const holderKeyIndex = 0
	system := context.GetSystem()
	if code := v1.CheckIssuer(system, b.sender, b.operation.Asset); code != protocol.ResultSucceeded {
		return code
	}
	proposalIndex, isOpen := system.FindProposalIndex(b.operation.ProposalID)
	if !isOpen {
		return protocol.ResultUnknownProposal
	}
	proposal := system.Proposals[proposalIndex]
	actionIndex := slices.Index(proposal.Actions, protocol.Action(b.operation.AuthorizeBurn))
	if actionIndex < 0 || !system.NextValidators.IsQuorum(proposal.ApprovedPower) {
		return protocol.ResultUnauthorized
	}
	if !protocol.IsBalanceFrozen(context.GetValue(holderKeyIndex)) {
		return protocol.ResultNotFrozen
	}
	code := v1.BurnAmount(context, b.operation.Amount)
	if code == protocol.ResultSucceeded {
		removeAction(context, proposalIndex, actionIndex)
	}
	return code
}

// removeAction closes the proposal if no action remains.
func removeAction(context *rules.Context, proposalIndex, actionIndex int) {
	system := context.EditSystem()
	updated := *system.Proposals[proposalIndex]
	updated.Actions = slices.Delete(slices.Clone(updated.Actions), actionIndex, actionIndex+1)
	system.Proposals[proposalIndex] = &updated
	context.CloseProposals(protocol.ProposalEnacted, func(proposal *protocol.Proposal) bool { return len(proposal.Actions) == 0 })
}
