// Package consensustest runs scripted tests of one consensus component.
//
// A script in testdata/ alternates commands, one per line, with the effects and log
// messages that they must cause. `go test -rewrite` regenerates that output for review.
// Scripts name the validators v0 to v3, of equal power, and the followers f0 and f1.
// The node under test is v0.
package consensustest

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
)

const (
	// GenesisTimeMs is the wall time at which Node.Now is zero.
	GenesisTimeMs = 1_800_000_000_000
	// defectAmount is the amount of a transfer for which a defective block moves one unit too many.
	defectAmount   = 666
	validatorCount = 4
)

// Node is what surrounds the component under test: a real chain in memory, a
// peers.Table, a consensus.Machine and a clock that only the script moves.
type Node struct {
	T             *testing.T
	Now           time.Duration
	Logger        *slog.Logger
	Genesis       protocol.Hash
	Chain         *chain.Chain
	Table         *peers.Table
	Machine       *consensus.Machine
	Current, Next *peers.View

	keys   map[string]*protocol.PrivateKey
	paths  map[protocol.PublicKey]transport.PeerInfo
	blocks map[string]*chain.Executed
	nonce  uint64

	component Component
	tasks     []effect.Run
	output    strings.Builder
}

// NewNode returns a Node at height 1 without sessions.
func NewNode(t *testing.T) *Node {
	n := &Node{T: t, keys: map[string]*protocol.PrivateKey{}, paths: map[protocol.PublicKey]transport.PeerInfo{}, blocks: map[string]*chain.Executed{}}
	n.Logger = slog.New(logHandler{n})
	for index, name := range []string{"v0", "v1", "v2", "v3", "f0", "f1", "payer"} {
		n.keys[name] = protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)})
	}
	n.Chain = n.openChain(release.NewRegistry())
	system := n.Chain.Head().System
	n.Genesis = system.Genesis
	// A name holds the index of its validator in the set.
	for _, key := range slices.Collect(maps.Values(n.keys)) {
		if index, isValidator := system.Validators.FindIndex(key.PublicKey()); isValidator {
			n.keys[fmt.Sprint("v", index)] = key
		}
	}
	n.Table = peers.NewTable(n.GetKey("v0").PublicKey(), 1, n.Chain.Registry().Supported(), n)
	n.Next = n.Table.NewView(1, system.Validators)
	n.BeginHeight()
	return n
}

func (n *Node) openChain(registry *rules.Registry) *chain.Chain {
	document, payer := genesis.New("scripted", GenesisTimeMs, registry.Supported()[0]), n.GetKey("payer").PublicKey().Address()
	for index := range validatorCount {
		document.AddValidator(protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)}).PublicKey(), 1, fmt.Sprint("operator-", index), "")
	}
	document.AddAsset(protocol.Asset{Code: "EUR", Scale: 2, Issuer: payer}, protocol.Amount{})
	entries, err := document.SealBalances([]genesis.Balance{{Address: payer, Amount: protocol.NewAmount(10_000)}})
	require.NoError(n.T, err)
	disk := memfs.New()
	_, err = state.Import(disk, "state", 0, entryfile.IterateSlice(entries))
	require.NoError(n.T, err)
	store, err := state.Open(disk, "state", state.Options{HasManualSavepoints: true, CacheSize: 1 << 20})
	require.NoError(n.T, err)
	log, err := blocklog.Open(disk, "blocks", blocklog.Options{Seed: 1, BlockFileSize: 1 << 20})
	require.NoError(n.T, err)
	t := n.T
	t.Cleanup(func() { require.NoError(t, errors.Join(log.Close(), store.Close())) })
	opened, err := chain.Open(document.Checkpoint(), registry, store, log)
	require.NoError(n.T, err)
	return opened
}

// BeginHeight makes Next the current height. It does not change Chain.
func (n *Node) BeginHeight() {
	n.Current, n.Next = n.Next, n.Table.NewView(n.Next.Height()+1, n.Next.Validators())
	n.Machine = consensus.NewMachine(n.Current.Height(), 1, n.Current.Validators())
	n.Table.BeginHeight(n.Now, n.Current, n.Next)
	if n.component.BeginHeight != nil {
		n.component.BeginHeight()
	}
}

// RecordVoters notes in Table that all but the last absentCount validators voted at the current height.
func (n *Node) RecordVoters(absentCount int) {
	for index := range n.Current.Len() - absentCount {
		n.Table.RecordVote(n.Current.At(index), protocol.Ballot{Type: protocol.VotePrevote, Height: n.Current.Height()})
	}
}

// WallTimeMs returns the wall time at Now.
func (n *Node) WallTimeMs() uint64 { return GenesisTimeMs + uint64(n.Now.Milliseconds()) }

// GetPeerInfo implements peers.Network.
func (n *Node) GetPeerInfo(key protocol.PublicKey) (transport.PeerInfo, bool) {
	info, isConnected := n.paths[key]
	return info, isConnected
}

// GetKey returns the key of a node.
func (n *Node) GetKey(name string) *protocol.PrivateKey {
	require.NotNil(n.T, n.keys[name], "unknown node %q", name)
	return n.keys[name]
}

// GetPeer returns the entry of a node in Table.
func (n *Node) GetPeer(name string) *peers.Peer {
	return n.Table.RegisterPeer(n.GetKey(name).PublicKey())
}

// GetIndex returns the validator index of a node.
func (n *Node) GetIndex(name string) uint16 {
	index, isValidator := n.Current.FindIndex(n.GetPeer(name))
	require.True(n.T, isValidator, "%s is not a validator", name)
	return uint16(index)
}

// GetBlock returns what the command "block" defined under name.
func (n *Node) GetBlock(name string) *chain.Executed {
	require.NotNil(n.T, n.blocks[name], "unknown block %q", name)
	return n.blocks[name]
}

// GetBlockHash returns the hash of a defined block, or else a hash that stands for name.
func (n *Node) GetBlockHash(name string) (hash protocol.Hash) {
	if block := n.blocks[name]; block != nil {
		return block.Hash
	}
	copy(hash[:], name)
	return hash
}

// SignTransfer returns a new valid transfer of amount from an account that holds 10,000.
func (n *Node) SignTransfer(amount int) *protocol.Transaction {
	n.nonce++
	payer, transfer := n.GetKey("payer"), protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(uint64(amount))}
	transaction, err := protocol.NewBody(n.Genesis, GenesisTimeMs+60_000, n.nonce, transfer, payer.PublicKey()).Sign(payer)
	require.NoError(n.T, err)
	return transaction
}

// SignVote returns a validator's vote at the current height.
func (n *Node) SignVote(name string, voteType protocol.VoteType, round int, blockHash protocol.Hash) protocol.Vote {
	return n.signBallot(name, protocol.Ballot{Version: 1, Height: n.Current.Height(), Round: uint32(round), Type: voteType, BlockHash: blockHash})
}

func (n *Node) signBallot(name string, ballot protocol.Ballot) protocol.Vote {
	return protocol.Vote{Ballot: ballot, ValidatorIndex: n.GetIndex(name), Signature: n.GetKey(name).Sign(ballot.ComputeDigest(n.Genesis))}
}

func (n *Node) verifyVote(vote protocol.Vote) protocol.VerifiedVote {
	verified, err := vote.Verify(n.Genesis, n.Current.Validators())
	require.NoError(n.T, err)
	return verified
}

// BuildCertificate returns the votes of the other validators in round 0 of height.
func (n *Node) BuildCertificate(voteType protocol.VoteType, height uint64, blockHash protocol.Hash) *protocol.VerifiedCertificate {
	var votes []protocol.VerifiedVote
	for _, name := range []string{"v1", "v2", "v3"} {
		votes = append(votes, n.verifyVote(n.signBallot(name, protocol.Ballot{Version: 1, Height: height, Type: voteType, BlockHash: blockHash})))
	}
	certificate, err := protocol.BuildCertificate(n.Current.Validators(), votes)
	require.NoError(n.T, err)
	return certificate
}
