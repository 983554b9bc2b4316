package client

import (
	"context"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// GetValidators returns the latest validator set, whose members approve
// proposals. It certifies blocks two heights after it is committed.
func (c *Client) GetValidators(ctx context.Context, options ...Option) (*protocol.ValidatorSet, error) {
	validators, _, err := readSystemValue(ctx, c, protocol.KeyNextValidators, protocol.ReadValidatorSet, options)
	return validators, err
}

// GetCheckpoint returns the latest block as a value for Config.Checkpoint.
func (c *Client) GetCheckpoint(ctx context.Context, options ...Option) (*protocol.Checkpoint, error) {
	validators, block, err := readSystemValue(ctx, c, protocol.KeyValidators, protocol.ReadValidatorSet, options)
	if err != nil {
		return nil, err
	}
	return &protocol.Checkpoint{CertifiedHeader: *block, NextValidators: validators}, nil
}

// GetParameters returns the proven parameters of the network.
func (c *Client) GetParameters(ctx context.Context, options ...Option) (protocol.Parameters, error) {
	parameters, _, err := readSystemValue(ctx, c, protocol.KeyParameters, protocol.ReadParameters, options)
	return parameters, err
}

// GetGovernanceAccounts returns the proven accounts whose signers govern for validators with rotated keys.
func (c *Client) GetGovernanceAccounts(ctx context.Context, options ...Option) (protocol.GovernanceAccounts, error) {
	accounts, _, err := readSystemValue(ctx, c, protocol.KeyGovernanceAccounts, protocol.ReadGovernanceAccounts, options)
	return accounts, err
}

// GetProposal returns an open governance proposal, or nil if none with id is open.
func (c *Client) GetProposal(ctx context.Context, id protocol.Hash, options ...Option) (*protocol.Proposal, error) {
	value, _, err := c.GetState(ctx, protocol.ComputeProposalKey(id), options...)
	if value == nil {
		return nil, err
	}
	return codec.Decode(value, protocol.ReadProposal)
}

// ListProposals returns, oldest first, the proposals that were open when the
// call began and had not closed when it read them.
func (c *Client) ListProposals(ctx context.Context, options ...Option) ([]*protocol.Proposal, error) {
	ids, _, err := readSystemValue(ctx, c, protocol.KeyProposalIDs, func(r *codec.Reader) []protocol.Hash {
		return codec.ReadList(r, trie.MaxValueSize/protocol.HashSize, protocol.HashSize, protocol.ReadHash)
	}, options)
	if err != nil {
		return nil, err
	}
	var proposals []*protocol.Proposal
	for _, id := range ids {
		if proposal, err := c.GetProposal(ctx, id, options...); err != nil {
			return nil, err
		} else if proposal != nil {
			proposals = append(proposals, proposal)
		}
	}
	return proposals, nil
}

func readSystemValue[T any](
	ctx context.Context, c *Client, kind protocol.KeyKind, read func(*codec.Reader) T, options []Option,
) (decoded T, block *protocol.CertifiedHeader, err error) {
	value, block, err := c.GetState(ctx, protocol.ComputeSystemKey(kind), options...)
	if err != nil {
		return decoded, nil, err
	}
	if decoded, err = codec.Decode(value, read); err != nil {
		return decoded, nil, fmt.Errorf("decode the state value of key kind %d: %w", kind, err)
	}
	return decoded, block, nil
}
