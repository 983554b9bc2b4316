package governance

import (
	"context"
	"fmt"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Outcome is the proven end of a proposal, which the state records from protocol version 6.
type Outcome struct {
	ID       protocol.Hash `json:"proposal_id"`
	Proposer string        `json:"proposer"`
	Status   Status        `json:"status"`
	// Outcome is the name of a protocol.ProposalOutcome.
	Outcome     string `json:"outcome"`
	Height      uint64 `json:"height"`
	Explanation string `json:"explanation"`
}

// FetchOutcome returns nil if the state has no record of the proposal's end.
func (s State) FetchOutcome(ctx context.Context, ledger *client.Client, id protocol.Hash) (*Outcome, error) {
	value, _, err := ledger.GetState(ctx, protocol.ComputeSystemKey(protocol.KeyClosedProposals))
	if err != nil {
		return nil, err
	}
	records, err := codec.Decode(value, protocol.ReadClosedProposals)
	index := slices.IndexFunc(records, func(closed protocol.ClosedProposal) bool { return closed.ID == id })
	if err != nil || index < 0 {
		return nil, err
	}
	closed, status := records[index], StatusClosed
	if closed.Outcome == protocol.ProposalEnacted {
		status = StatusEnacted
	}
	return &Outcome{
		ID: id, Proposer: s.describeKey(closed.Proposer), Status: status,
		Outcome: closed.Outcome.String(), Height: closed.Height, Explanation: explainOutcome(closed),
	}, nil
}

func explainOutcome(closed protocol.ClosedProposal) string {
	return map[protocol.ProposalOutcome]string{
		protocol.ProposalEnacted:      "its actions took effect",
		protocol.ProposalFailed:       fmt.Sprintf("its last approval failed with %s: %s", closed.Code, ExplainResultCode(closed.Code)),
		protocol.ProposalWithdrawn:    "its proposer withdrew it",
		protocol.ProposalExpired:      "its lifetime ended",
		protocol.ProposalOutdated:     "it would have replaced all parameters after another proposal changed one",
		protocol.ProposalProposerLeft: "its proposer's key left the validator set",
	}[closed.Outcome]
}
