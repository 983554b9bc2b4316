// Package conformance builds deterministic in-memory chains and records them
// as conformance vectors. Its keys are public: they must never hold value.
package conformance

import (
	"crypto/sha256"
	"fmt"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// The genesis of every Chain. Account i issues asset i.
const (
	AssetCount      = 2
	OpeningBalance  = 1000
	ActivationDelay = 2
	genesisTimeMs   = 1_800_000_000_000
)

// DeriveAccountKey returns the key of the account at index.
func DeriveAccountKey(index int) *protocol.PrivateKey { return deriveKey("account", index) }

// DeriveAddress returns the address of the account at index.
func DeriveAddress(index int) protocol.Address { return DeriveAccountKey(index).PublicKey().Address() }

// DeriveValidatorKey returns the key of the validator at index in genesis.
func DeriveValidatorKey(index int) *protocol.PrivateKey { return deriveKey("validator", index) }

func deriveKey(role string, index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(sha256.Sum256(fmt.Appendf(nil, "%s %d", role, index)))
}

// Chain executes blocks on an in-memory state.
type Chain struct {
	Registry *rules.Registry
	// Header, System and State are those after the last valid block.
	Header protocol.Header
	System *rules.System
	State  rules.MemoryState
	// Vectors records the genesis and every block offered, without outcomes.
	Vectors rules.Vectors

	nonce uint64
}

// NewChain starts a chain at version, with one validator for each of powers,
// and accountCount accounts that hold OpeningBalance of each asset.
func NewChain(registry *rules.Registry, version protocol.Version, powers []uint64, accountCount int) (*Chain, error) {
	document := genesis.New("conformance", genesisTimeMs, registry.Supported()[version-1])
	document.Parameters.ActivationDelay = ActivationDelay
	for index, power := range powers {
		document.AddValidator(DeriveValidatorKey(index).PublicKey(), power, fmt.Sprintf("operator-%d", index), "")
	}
	var balances []genesis.Balance
	for asset := range protocol.AssetID(AssetCount) {
		document.AddAsset(protocol.Asset{Code: fmt.Sprintf("ASSET%d", asset), Scale: 2, Issuer: DeriveAddress(int(asset))}, protocol.Amount{})
		for index := range accountCount {
			balances = append(balances, genesis.Balance{Address: DeriveAddress(index), Asset: asset, Amount: protocol.NewAmount(OpeningBalance)})
		}
	}
	state, err := document.SealBalances(balances)
	if err != nil {
		return nil, err
	}
	chain := &Chain{Registry: registry, Header: document.Checkpoint().Header, State: state}
	chain.Vectors = rules.Vectors{GenesisHeader: codec.Encode(chain.Header), VoterSeed: DeriveValidatorKey(0).Seed()}
	for _, entry := range state {
		chain.Vectors.GenesisState = append(chain.Vectors.GenesisState, rules.EntryVector{Key: entry.Key, Value: entry.Value})
	}
	chain.System, err = rules.LoadSystem(chain.Header.ComputeHash(), state)
	return chain, err
}

// NewChainFromVectors starts a chain at the genesis of vectors.
func NewChainFromVectors(registry *rules.Registry, vectors rules.Vectors) (chain *Chain, err error) {
	chain = &Chain{Registry: registry, Header: protocol.ReadHeader(codec.NewReader(vectors.GenesisHeader))}
	for _, entry := range vectors.GenesisState {
		chain.State = append(chain.State, trie.Entry{Key: entry.Key, Value: entry.Value})
	}
	chain.System, err = rules.LoadSystem(chain.Header.ComputeHash(), chain.State)
	return chain, err
}

// NewBody returns a body with a fresh nonce that the next block may include.
func (c *Chain) NewBody(operation protocol.Operation, keys ...*protocol.PrivateKey) protocol.Body {
	c.nonce++
	body := protocol.NewBody(c.System.Genesis, c.Header.TimeMs+protocol.MaxValidityMs, c.nonce, operation)
	for _, key := range keys {
		body.Signers = append(body.Signers, key.PublicKey())
	}
	return body
}

// SignOperation signs NewBody. It panics if the envelope exceeds its limits.
func (c *Chain) SignOperation(operation protocol.Operation, keys ...*protocol.PrivateKey) *protocol.Transaction {
	transaction, err := c.NewBody(operation, keys...).Sign(keys...)
	if err != nil {
		panic(fmt.Sprintf("conformance: sign %T: %v", operation, err))
	}
	return transaction
}

// NewInput returns the input of the next block, which confirms no upgrade.
func (c *Chain) NewInput(transactions ...*protocol.Transaction) rules.Input {
	return rules.Input{
		Parent: c.Header, TimeMs: c.Header.TimeMs + c.System.Parameters.BlockIntervalMs,
		ProposerIndex: uint16(c.Header.Height % uint64(c.System.Validators.Len())),
		NextVersion:   c.System.Version, Transactions: transactions,
	}
}

// AppendBlock records input under name and, if it is valid, extends the chain.
func (c *Chain) AppendBlock(name string, input rules.Input) (*rules.Execution, error) {
	block := rules.BlockVector{Name: name, TimeMs: input.TimeMs, ProposerIndex: input.ProposerIndex, NextVersion: input.NextVersion}
	for _, transaction := range input.Transactions {
		block.Transactions = append(block.Transactions, transaction.Bytes())
	}
	c.Vectors.Blocks = append(c.Vectors.Blocks, block)

	execution, err := c.Registry.Execute(c.System, c.State, input)
	if err != nil {
		return nil, err
	}
	c.Header, c.System, c.State = execution.Header, execution.System, c.State.ApplyWrites(execution.Writes)
	c.Header.StateRoot = c.State.ComputeRoot()
	return execution, nil
}
