package governance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const (
	// AnnouncementLifetime is the block time after which an announced approval has committed or expired.
	AnnouncementLifetime = 150 * time.Second

	// announcementScanBlockCount keeps a search within the five minutes that every node retains, at any block interval.
	announcementScanBlockCount = 12
)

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
	header := receipt.Block.Header
	for lastHeight, isComplete := header.Height, false; lastHeight > 0 && !isComplete; {
		blockRange := client.BlockRange{From: lastHeight - min(lastHeight, announcementScanBlockCount) + 1, To: lastHeight}
		for block, err := range ledger.StreamBlocks(ctx, blockRange) {
			if err != nil {
				return nil, fmt.Errorf("search heights %d to %d for concurrent approvals of validator %s: %w", blockRange.From, blockRange.To, validator, err)
			} else if block.Header.TimeMs+uint64(AnnouncementLifetime.Milliseconds()) < header.TimeMs {
				isComplete = true
				continue
			}
			for index, result := range block.Results {
				if result.ID == receipt.Result.ID {
					break
				} else if result.Code != protocol.ResultUnknownProposal { // A forged announcement fails as unauthorized.
					continue
				}
				if reader, signer, format := readGovernancePayload(block.Transactions[index].Body()); signer == validator && format.Kind == protocol.KindWithdraw {
					proposalIDs = append(proposalIDs, invertHash(protocol.ReadWithdraw(reader).ProposalID))
				}
			}
		}
		lastHeight = blockRange.From - 1
	}
	return proposalIDs, nil
}
