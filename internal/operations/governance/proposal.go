package governance

import (
	"context"
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Status is the state of a proposal after a transaction that concerns it.
type Status string

// The statuses of a proposal.
const (
	StatusOpen    Status = "open"
	StatusEnacted Status = "enacted"
	StatusClosed  Status = "closed"
	// StatusUnknown means that no node proved any of the others.
	StatusUnknown Status = "unknown"
)

// ProposalSnapshot is a proposal in the state at Height. Proposal is nil unless it was open.
type ProposalSnapshot struct {
	*protocol.Proposal
	Height uint64
}

// FetchProposal returns the proven state of the proposal with id.
func FetchProposal(ctx context.Context, ledger *client.Client, id protocol.Hash) (snapshot ProposalSnapshot, _ error) {
	value, block, err := ledger.GetState(ctx, protocol.ComputeProposalKey(id))
	if err != nil {
		return snapshot, err
	}
	if snapshot.Height = block.Header.Height; value != nil {
		snapshot.Proposal, err = codec.Decode(value, protocol.ReadProposal)
	}
	return snapshot, err
}

// FetchProposalStatus returns the status of a proposal, and its tally if it is open. Unless the state
// records why the proposal closed, as it does from protocol version 6, it reads the blocks since earlier.
// It returns no error, because a failed read must not hide the receipt.
func FetchProposalStatus(ctx context.Context, ledger *client.Client, earlier ProposalSnapshot, before State) (Status, *Tally) {
	latest, proposalErr := FetchProposal(ctx, ledger, earlier.ID)
	after, stateErr := FetchState(ctx, ledger)
	if proposalErr != nil || stateErr != nil || latest.Height <= earlier.Height {
		return StatusUnknown, nil
	} else if latest.Proposal != nil {
		return StatusOpen, new(after.TallyApprovals(latest.Proposal))
	}
	if after.Version >= rules.FirstBlockTimeVersion {
		if outcome, _ := after.FetchOutcome(ctx, ledger, earlier.ID); outcome != nil {
			return outcome.Status, nil
		}
	}
	history := newClosure(new(*earlier.Proposal), before)
	for block, err := range ledger.StreamBlocks(ctx, client.BlockRange{From: earlier.Height + 1, To: latest.Height}) {
		if err != nil {
			return StatusUnknown, nil
		}
		history.isExpired = block.Header.TimeMs > earlier.ExpiryMs
		for index, transaction := range block.Transactions {
			history.recordTransaction(transaction.Body(), block.Results[index].Code)
		}
	}
	return history.computeStatus(after), nil
}

// WaitForNewValidators returns once the validator set that was enacted at
// enactedHeight has certified its first block.
func WaitForNewValidators(ctx context.Context, ledger *client.Client, enactedHeight uint64) error {
	firstHeight := enactedHeight + 2
	for _, err := range ledger.StreamBlocks(ctx, client.BlockRange{From: firstHeight, To: firstHeight, HeadersOnly: true}) {
		if err != nil {
			return fmt.Errorf("no node shows that height %d, the first of a new validator set, is committed, "+
				"so the network may be halted until more of its members are online: %w", firstHeight, err)
		}
	}
	return nil
}
