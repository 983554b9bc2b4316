// Package apitest provides fake nodes for tests of the API and its clients.
// Blocks, certificates and proofs are real, but there is no consensus and no
// execution: the test decides when a block commits and what the state holds.
package apitest

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Committee is a validator set with its private keys.
type Committee struct {
	Keys []*protocol.PrivateKey
	Set  *protocol.ValidatorSet
}

// NewCommittee returns size validators of power 1, two per operator.
func NewCommittee(t testing.TB, size int) Committee {
	keys, validators := make([]*protocol.PrivateKey, size), make([]protocol.Validator, size)
	for index := range keys {
		keys[index] = protocol.GenerateKey()
		validators[index] = protocol.Validator{PublicKey: keys[index].PublicKey(), Power: 1, Operator: fmt.Sprintf("operator-%d", index/2)}
	}
	set, err := protocol.NewValidatorSet(validators)
	require.NoError(t, err)
	return Committee{Keys: keys, Set: set}
}

// CertifyHeader returns header with a precommit of every validator.
func (c Committee) CertifyHeader(genesis protocol.Hash, header protocol.Header) *protocol.CertifiedHeader {
	ballot := protocol.Ballot{Version: header.Version, Height: header.Height, Type: protocol.VotePrecommit, BlockHash: header.ComputeHash()}
	certificate := protocol.Certificate{Ballot: ballot}
	for index, key := range c.Keys {
		certificate.Signatures = append(certificate.Signatures,
			protocol.CertificateSignature{ValidatorIndex: uint16(index), Signature: key.Sign(ballot.ComputeDigest(genesis))})
	}
	return &protocol.CertifiedHeader{Header: header, Certificate: certificate}
}

type block struct {
	protocol.Checkpoint
	transactions protocol.Transactions
	results      []protocol.Result
	tree         *protocol.MerkleTree
	state        rules.MemoryState
}

type location struct{ height, index int }

// Network is the chain that its nodes share.
type Network struct {
	Genesis          protocol.Hash
	GenesisCommittee Committee

	t         testing.TB
	mutex     sync.Mutex
	committee Committee
	blocks    []*block
	pool      protocol.Transactions
	locations map[protocol.TransactionID]location
	nodes     []*Node
	// committed is closed and replaced at each commit.
	committed chan struct{}
}

// NewNetwork returns a network at height 0 with the asset EUR of scale 2.
func NewNetwork(t testing.TB, validatorCount int) *Network {
	committee := NewCommittee(t, validatorCount)
	state := rules.MemoryState{NewAssetEntry(0, "EUR")}
	header := protocol.Header{
		Version: 1, NextVersion: 1, TimeMs: uint64(time.Now().Add(-time.Hour).UnixMilli()), StateRoot: state.ComputeRoot(),
		ValidatorsHash: committee.Set.Hash(), NextValidatorsHash: committee.Set.Hash(),
	}
	checkpoint := protocol.Checkpoint{CertifiedHeader: protocol.CertifiedHeader{Header: header}, NextValidators: committee.Set}
	return &Network{
		Genesis: header.ComputeHash(), GenesisCommittee: committee, t: t, committee: committee,
		blocks:    []*block{{Checkpoint: checkpoint, state: state}},
		locations: make(map[protocol.TransactionID]location), committed: make(chan struct{}),
	}
}

// NewAssetEntry returns the state entry of an asset of scale 2.
func NewAssetEntry(id protocol.AssetID, code string) trie.Entry {
	return trie.Entry{Key: protocol.ComputeAssetKey(id), Value: codec.Encode(protocol.Asset{Code: code, Scale: 2})}
}

// SignTransfers returns count distinct transactions that expire in 4 minutes.
func (n *Network) SignTransfers(count int) protocol.Transactions {
	key, expiryMs := protocol.GenerateKey(), uint64(time.Now().Add(4*time.Minute).UnixMilli())
	transactions := make(protocol.Transactions, count)
	for index := range transactions {
		body := protocol.NewBody(n.Genesis, expiryMs, uint64(index), protocol.Transfer{Amount: protocol.NewAmount(1)}, key.PublicKey())
		var err error
		transactions[index], err = body.Sign(key)
		require.NoError(n.t, err)
	}
	return transactions
}

// BlockOptions describes a block. With the zero value, every admitted
// transaction succeeds at the current time.
type BlockOptions struct {
	TimeMs        uint64
	ResultCode    protocol.ResultCode
	Writes        []trie.Entry
	NextCommittee *Committee
	NextVersion   protocol.Version
	// Execute, if set, gives each transaction its result and its state writes.
	Execute func(*protocol.Transaction) (protocol.ResultCode, []trie.Entry)
}

// CommitBlock commits the admitted, unexpired transactions and delivers the outcomes.
func (n *Network) CommitBlock(options BlockOptions) protocol.Checkpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	parent, signers := n.blocks[len(n.blocks)-1], n.committee
	if options.NextCommittee != nil {
		n.committee = *options.NextCommittee
	}
	if options.TimeMs == 0 {
		options.TimeMs = max(parent.Header.TimeMs+1, uint64(time.Now().UnixMilli()))
	}
	added := n.drainPool(options)
	added.state, added.NextValidators = added.state.ApplyWrites(options.Writes), n.committee.Set
	added.CertifiedHeader = *signers.CertifyHeader(n.Genesis, protocol.Header{
		Version: parent.Header.NextVersion, NextVersion: max(parent.Header.NextVersion, options.NextVersion),
		Height: parent.Header.Height + 1, TimeMs: options.TimeMs, ParentHash: parent.Header.ComputeHash(),
		TransactionCount: uint32(len(added.results)), PayloadHash: added.transactions.ComputeHash(),
		ReceiptsRoot: added.tree.Root(), StateRoot: added.state.ComputeRoot(),
		ValidatorsHash: signers.Set.Hash(), NextValidatorsHash: n.committee.Set.Hash(),
	})
	n.blocks = append(n.blocks, added)
	for _, node := range n.nodes {
		node.waits = slices.DeleteFunc(node.waits, node.resolveWait)
	}
	close(n.committed)
	n.committed = make(chan struct{})
	return added.Checkpoint
}

func (n *Network) drainPool(options BlockOptions) *block {
	added := &block{state: n.blocks[len(n.blocks)-1].state}
	for _, transaction := range n.pool {
		id := transaction.ID()
		if _, isCommitted := n.locations[id]; !isCommitted && id.ExpiryMs() >= options.TimeMs {
			n.locations[id] = location{height: len(n.blocks), index: len(added.results)}
			added.transactions = append(added.transactions, transaction)
			result := protocol.Result{ID: id, Code: options.ResultCode}
			if options.Execute != nil {
				code, writes := options.Execute(transaction)
				result.Code, added.state = code, added.state.ApplyWrites(writes)
			}
			added.results = append(added.results, result)
		}
	}
	n.pool, added.tree = nil, protocol.NewReceiptsTree(added.results)
	return added
}

// StartCommitting commits a block every interval until the test ends.
func (n *Network) StartCommitting(interval time.Duration, options BlockOptions) {
	var group sync.WaitGroup
	n.t.Cleanup(group.Wait)
	ctx := n.t.Context()
	group.Go(func() {
		for ticks := time.Tick(interval); ; n.CommitBlock(options) {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	})
}

func (b *block) proveKey(key protocol.Hash) *trie.Proof {
	proof := &trie.Proof{}
	for _, entry := range b.state {
		proof.Leaf = proof.Leaf.Append(entry)
	}
	for depth := 0; !proof.Leaf.FitsLeaf(); depth++ {
		own, sibling := proof.Leaf.Split(depth)
		if trie.GetBit(&key, depth) == 1 {
			own, sibling = sibling, own
		}
		proof.Leaf, proof.Siblings = own, append(proof.Siblings, trie.ComputeSubtreeHash(sibling, depth+1))
	}
	return proof
}
