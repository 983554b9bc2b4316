package rules

import (
	"encoding/hex"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// RejectionInvalidBlock is the Outcome.Rejection of a block that is invalid
// for a reason other than one of its transactions.
const RejectionInvalidBlock = "invalid_block"

// HexBytes is a byte string whose text form is hexadecimal.
type HexBytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *HexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// Vectors is a self-contained chain in language-neutral JSON.
type Vectors struct {
	GenesisHeader HexBytes      `json:"genesis_header"`
	GenesisState  []EntryVector `json:"genesis_state"`
	// VoterSeed is the seed of the key that signs Outcome.Precommit.
	VoterSeed protocol.Hash `json:"voter_seed"`
	// Blocks each build on the last one that was not rejected.
	Blocks []BlockVector `json:"blocks"`
}

// EntryVector is one state entry.
type EntryVector struct {
	Key   protocol.Hash `json:"key"`
	Value HexBytes      `json:"value"`
}

// BlockVector is the input of one block, valid or not.
type BlockVector struct {
	Name          string           `json:"name,omitempty"`
	TimeMs        uint64           `json:"time_ms"`
	ProposerIndex uint16           `json:"proposer_index"`
	NextVersion   protocol.Version `json:"next_protocol_version"`
	Transactions  []HexBytes       `json:"transactions,omitempty"`
	Expected      *Outcome         `json:"expected,omitempty"`
}

// Outcome is what a build computes for a BlockVector.
type Outcome struct {
	Height uint64 `json:"height"`
	// Rejection is a refusal code or RejectionInvalidBlock. If it is set, the
	// following fields are zero.
	Rejection string        `json:"rejection,omitempty"`
	Results   []HexBytes    `json:"results,omitempty"`
	Header    HexBytes      `json:"header,omitempty"`
	BlockHash protocol.Hash `json:"block_hash,omitzero"`
	StateRoot protocol.Hash `json:"state_root,omitzero"`
	// Precommit is the signature of a precommit for the block in round 0.
	Precommit protocol.Signature `json:"precommit_signature,omitzero"`
}

// ExecuteVectors returns the outcome of each block, ignoring those that vectors
// expect. With an error, such as ErrUnsupportedVersion after a confirming
// block, it returns the outcomes so far. It does not compare rules digests,
// because its purpose is to show where two builds differ.
func (r *Registry) ExecuteVectors(vectors *Vectors) ([]Outcome, error) {
	return vectors.executeBlocks(r.findVersion)
}

func (v *Vectors) executeBlocks(findVersion func(protocol.Version) (*Definition, error)) ([]Outcome, error) {
	chain, err := v.loadGenesis()
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, 0, len(v.Blocks))
	for _, block := range v.Blocks {
		outcome := Outcome{Height: chain.header.Height + 1}
		definition, err := findVersion(chain.system.Version)
		if err == nil {
			err = chain.executeBlock(definition, block, &outcome)
		}
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
			outcome.Rejection = string(refusal.Code)
		} else if errors.Is(err, ErrInvalidBlock) {
			outcome.Rejection = RejectionInvalidBlock
		} else if err != nil {
			return outcomes, fmt.Errorf("execute height %d: %w", outcome.Height, err)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

type vectorChain struct {
	header protocol.Header
	system *System
	state  MemoryState
	voter  *protocol.PrivateKey
}

func (v *Vectors) loadGenesis() (*vectorChain, error) {
	header, err := codec.Decode(v.GenesisHeader, protocol.ReadHeader)
	if err != nil {
		return nil, fmt.Errorf("decode genesis_header: %w", err)
	}
	entries := make([]trie.Entry, len(v.GenesisState))
	for index, entry := range v.GenesisState {
		entries[index] = trie.Entry{Key: entry.Key, Value: entry.Value}
		if err := entries[index].Validate(); err != nil {
			return nil, fmt.Errorf("genesis_state entry %d: %w", index, err)
		}
	}
	chain := &vectorChain{header: header, state: MemoryState{}.ApplyWrites(entries), voter: protocol.NewKeyFromSeed(v.VoterSeed)}
	chain.system, err = LoadSystem(header.ComputeHash(), chain.state)
	return chain, err
}

// DecodeInput returns b as a child of parent, after which the system state is system.
func (b BlockVector) DecodeInput(system *System, parent protocol.Header) (Input, error) {
	input := Input{Parent: parent, TimeMs: b.TimeMs, ProposerIndex: b.ProposerIndex, NextVersion: b.NextVersion}
	for _, encoded := range b.Transactions {
		transaction, err := decodeEnvelope(system, encoded)
		if err != nil {
			return Input{}, err
		}
		input.Transactions = append(input.Transactions, transaction)
	}
	return input, nil
}

func (c *vectorChain) executeBlock(definition *Definition, block BlockVector, outcome *Outcome) error {
	input, err := block.DecodeInput(c.system, c.header)
	if err != nil {
		return err
	}
	execution, err := definition.executeBlock(c.system, c.state, input)
	if err != nil {
		return err
	}
	c.header, c.system, c.state = execution.Header, execution.System, c.state.ApplyWrites(execution.Writes)
	c.header.StateRoot = c.state.ComputeRoot()

	for _, result := range execution.Results {
		outcome.Results = append(outcome.Results, codec.Encode(result))
	}
	outcome.Header, outcome.BlockHash, outcome.StateRoot = codec.Encode(c.header), c.header.ComputeHash(), c.header.StateRoot
	ballot := protocol.Ballot{Version: c.header.Version, Height: c.header.Height, Type: protocol.VotePrecommit, BlockHash: outcome.BlockHash}
	outcome.Precommit = c.voter.Sign(ballot.ComputeDigest(c.system.Genesis))
	return nil
}
