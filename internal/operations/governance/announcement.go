package governance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// AnnouncementLifetime is the block time after which an announced approval has committed or expired.
const AnnouncementLifetime = 150 * time.Second

// NewAnnouncement returns an operation that changes no state, and tells other commands with the
// keys of its validator that an approval of proposalID is in flight.
func NewAnnouncement(proposalID protocol.Hash) protocol.Withdraw {
	return protocol.Withdraw{ProposalID: invertHash(proposalID)}
}

func invertHash(hash protocol.Hash) protocol.Hash {
	for index := range hash {
		hash[index] = ^hash[index]
	}
	return hash
}

// NeedsAnnouncement reports whether a concurrent approval by approver could extend the result of SelectConcurrentProposals.
func (s State) NeedsAnnouncement(proposal *protocol.Proposal, openProposals []*protocol.Proposal, approver protocol.PublicKey) bool {
	concurrent := s.SelectConcurrentProposals(proposal, openProposals, approver)
	return HasValidatorAction(proposal.Actions) && slices.ContainsFunc(openProposals, func(other *protocol.Proposal) bool {
		return other.ID != proposal.ID && HasValidatorAction(other.Actions) && !slices.Contains(concurrent, other)
	})
}

// FetchEarlierAnnouncements returns the IDs of the proposals that validator announced within
// AnnouncementLifetime before the transaction of receipt. Of two announcements, the later finds the earlier.
func FetchEarlierAnnouncements(ctx context.Context, ledger *client.Client, validator protocol.PublicKey, receipt *protocol.Receipt) (proposalIDs []protocol.Hash, _ error) {
	err := VisitRecentTransactions(ctx, ledger, receipt.Block.Header, receipt.Result.ID, AnnouncementLifetime, func(transaction *protocol.Transaction, code protocol.ResultCode) {
		if code != protocol.ResultUnknownProposal { // A forged announcement fails as unauthorized.
			return
		}
		if reader, signer, format := readGovernancePayload(transaction.Body()); signer == validator && format.Kind == protocol.KindWithdraw {
			proposalIDs = append(proposalIDs, invertHash(protocol.ReadWithdraw(reader).ProposalID))
		}
	})
	if err != nil {
		return nil, fmt.Errorf("search for concurrent approvals of validator %s: %w", validator, err)
	}
	return proposalIDs, nil
}
