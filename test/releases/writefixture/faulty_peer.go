package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

const defectiveAmount = 666

// faultyPeer holds the key of alpha, which is a quorum by itself. It makes another
// validator of the fixture write the files that only a fault causes.
type faultyPeer struct {
	directory string
	key       *protocol.PrivateKey
	genesis   *genesis.Document
	transport *transport.Transport
	received  chan wire.Kind
	// target runs in targetHome.
	target     protocol.PublicKey
	targetHome string
}

func runWithFaultyPeer(ctx context.Context, directory, binaryPath, name string, cause func(*faultyPeer, context.Context) error) (err error) {
	p := &faultyPeer{directory: directory, targetHome: filepath.Join(directory, name), received: make(chan wire.Kind, 1024)}
	key, document, err := datadir.LoadIdentity(filepath.Join(directory, "alpha"))
	if err != nil {
		return err
	}
	p.key, p.genesis = key.(*protocol.PrivateKey), document
	descriptor, err := setup.LoadDescriptor(filepath.Join(p.targetHome, setup.DescriptorFileName))
	if err != nil {
		return err
	}
	node, err := process.Start(process.Command{Path: binaryPath, Arguments: []string{"node", "--home", p.targetHome}, LogPath: os.DevNull})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Stop(timeout)) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	if p.transport, err = transport.New(transport.Config{Key: p.key, Genesis: p.genesis.Hash(), Listener: listener, Handler: p}); err != nil {
		return err
	}
	defer p.transport.Close()
	p.target = descriptor.PublicKey
	p.transport.SetPeers([]transport.Peer{{PublicKey: p.target, Address: descriptor.PeerAddress}})
	p.answerMessage(ctx, wire.KindHello, newStatus(0))
	return cause(p, ctx)
}

func (p *faultyPeer) HandleMessage(_ protocol.PublicKey, _ transport.Lane, kind uint8, _ []byte) {
	select {
	case p.received <- wire.Kind(kind):
	default:
	}
}

func (*faultyPeer) HandlePeerChange(protocol.PublicKey, bool) {}
func (*faultyPeer) HandleDuplicateKey(protocol.PublicKey)     {}

func (p *faultyPeer) sendMessage(message wire.Message) {
	p.transport.Send(p.target, message.Kind().Lane(), uint8(message.Kind()), codec.Encode(message))
}

// answerMessage sends reply once a message of kind has arrived, unless ctx ends first.
func (p *faultyPeer) answerMessage(ctx context.Context, kind wire.Kind, reply wire.Message) {
	for {
		select {
		case <-ctx.Done():
			return
		case receivedKind := <-p.received:
			if receivedKind == kind {
				p.sendMessage(reply)
				return
			}
		}
	}
}

func newStatus(height uint64) wire.Status {
	return wire.Status{Height: height, EarliestHeight: 1, Release: 1, Versions: release.NewRegistry().Supported()[:1]}
}

func (p *faultyPeer) serveBlock(ctx context.Context, block *protocol.Block) {
	p.sendMessage(newStatus(block.Header.Height))
	p.answerMessage(ctx, wire.KindBlockRequest, wire.Block{Block: block, Certificate: p.certifyHeader(block.Header).Certificate})
}

func (p *faultyPeer) signVote(voteType protocol.VoteType, blockHash protocol.Hash) protocol.Vote {
	index, _ := p.genesis.Checkpoint().NextValidators.FindIndex(p.key.PublicKey())
	ballot := protocol.Ballot{Version: 1, Height: 1, Type: voteType, BlockHash: blockHash}
	return protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(index), Signature: p.key.Sign(ballot.ComputeDigest(p.genesis.Hash()))}
}

func (p *faultyPeer) certifyHeader(header protocol.Header) protocol.CertifiedHeader {
	vote := p.signVote(protocol.VotePrecommit, header.ComputeHash())
	signatures := []protocol.CertificateSignature{{ValidatorIndex: vote.ValidatorIndex, Signature: vote.Signature}}
	return protocol.CertifiedHeader{Header: header, Certificate: protocol.Certificate{Ballot: vote.Ballot, Signatures: signatures}}
}

// executeFirstBlock returns a block at height 1 with one transfer. The result is wrong if amount is defectiveAmount.
func (p *faultyPeer) executeFirstBlock(amount uint64) (*protocol.Block, *rules.Execution, error) {
	var state rules.MemoryState
	for entry, err := range entryfile.Merge(p.genesis.SystemEntries(), entryfile.Read(filepath.Join(p.directory, "genesis", setup.BalancesFileName))) {
		if err != nil {
			return nil, nil, err
		}
		state = append(state, trie.Entry{Key: entry.Key, Value: bytes.Clone(entry.Value)})
	}
	system, systemErr := rules.LoadSystem(p.genesis.Hash(), state)
	payer, err := keyfile.Load(filepath.Join(p.directory, "treasury.key"))
	if err := errors.Join(systemErr, err); err != nil {
		return nil, nil, err
	}
	timeMs, transfer := uint64(time.Now().UnixMilli()), protocol.Transfer{To: p.key.PublicKey().Address(), Amount: protocol.NewAmount(amount)}
	transaction, err := protocol.NewBody(p.genesis.Hash(), timeMs, 0, transfer, payer.PublicKey()).Sign(payer)
	if err != nil {
		return nil, nil, err
	}
	input := rules.Input{Parent: p.genesis.Checkpoint().Header, TimeMs: timeMs, NextVersion: 1, Transactions: protocol.Transactions{transaction}}
	execution, err := rules.NewRegistry(rulestest.AddDefect(release.ListDefinitions()[0], defectiveAmount)).Execute(system, state, input)
	if err != nil {
		return nil, nil, err
	}
	block := &protocol.Block{Header: execution.Header, Transactions: input.Transactions}
	block.Header.StateRoot = state.ApplyWrites(execution.Writes).ComputeRoot()
	return block, execution, nil
}

// causeDivergence leaves evidence.jsonl and divergence.json.
func (p *faultyPeer) causeDivergence(ctx context.Context) error {
	block, execution, err := p.executeFirstBlock(defectiveAmount)
	if err != nil {
		return err
	}
	reference := wire.Reference{Height: 1, Hash: block.Header.ComputeHash()}
	p.sendMessage(wire.Vote{Vote: p.signVote(protocol.VotePrevote, reference.Hash)})
	p.sendMessage(wire.Vote{Vote: p.signVote(protocol.VotePrevote, protocol.Hash{1})})
	if err := waitForContents(ctx, config.EvidencePath(p.targetHome), p.key.PublicKey().String()); err != nil {
		return err
	}
	p.serveBlock(ctx, block)
	p.answerMessage(ctx, wire.KindResultsRequest, wire.Results{Reference: reference, Results: execution.Results})
	p.answerMessage(ctx, wire.KindStateChangesRequest, wire.StateChanges{Reference: reference, Changes: execution.GetStateChanges(0)})
	return waitForContents(ctx, config.DivergencePath(p.targetHome), "balance")
}

// causeConflict leaves conflict.json.
func (p *faultyPeer) causeConflict(ctx context.Context) error {
	var headers []protocol.CertifiedHeader
	for _, amount := range []uint64{1, 2} {
		block, _, err := p.executeFirstBlock(amount)
		if err != nil {
			return err
		}
		headers = append(headers, p.certifyHeader(block.Header))
		if amount == 1 {
			p.serveBlock(ctx, block)
		}
	}
	// The target compares the headers only once it has committed the first.
	return waitUntil(ctx, "conflict.json exists", func() bool {
		p.sendMessage(wire.Headers{Headers: headers})
		_, err := os.Stat(config.ConflictPath(p.targetHome))
		return err == nil
	})
}

func waitForContents(ctx context.Context, path, expected string) error {
	return waitUntil(ctx, fmt.Sprintf("%s contains %q", path, expected), func() bool {
		contents, err := os.ReadFile(path)
		return err == nil && strings.Contains(string(contents), expected)
	})
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	for ; !condition(); time.Sleep(200 * time.Millisecond) {
		if ctx.Err() != nil {
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		}
	}
	return nil
}
