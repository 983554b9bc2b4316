package governance

import (
	"context"
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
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

// FetchProposalStatus returns the status of a proposal, and its tally if it is open.
// It infers enactment from the state, because a receipt has the same code for
// every approval. It returns no error, because a failed read must not hide the receipt.
func FetchProposalStatus(ctx context.Context, ledger *client.Client, id protocol.Hash, before State, actions []protocol.Action) (Status, *Tally) {
	proposal, proposalErr := ledger.GetProposal(ctx, id)
	after, stateErr := FetchState(ctx, ledger)
	expected, actionsErr := before.ApplyActions(actions)
	switch {
	case proposalErr != nil || stateErr != nil:
		return StatusUnknown, nil
	case proposal != nil:
		return StatusOpen, new(after.TallyApprovals(proposal))
	case actionsErr == nil && after.Equal(expected) && !after.Equal(before):
		return StatusEnacted, nil
	default:
		return StatusClosed, nil
	}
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
