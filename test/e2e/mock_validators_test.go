package e2e

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const largeSetSize, largeSetQuorum = 150, 101

// mockValidators holds the keys of a large validator set. It connects to the
// process of validator 0 as validator 1.
type mockValidators struct {
	apitest.Committee
	t         *testing.T
	genesis   protocol.Checkpoint
	state     rules.MemoryState
	node      *standaloneNode
	transport *transport.Transport
	// received holds the node's messages. Those beyond its capacity are dropped.
	received chan wire.Message
	// nonce is that of the node's latest handshake.
	nonce uint64
}

func startMockValidators(t *testing.T, releaseNumber int, peerPower uint64) *mockValidators {
	m := &mockValidators{Committee: apitest.NewCommittee(t, largeSetSize), t: t, received: make(chan wire.Message, 1024)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	document := genesis.New("certificates", uint64(time.Now().UnixMilli()), release.NewRegistry().Supported()[0])
	for _, validator := range m.Set.Validators() {
		document.AddValidator(validator.PublicKey, validator.Power, validator.Operator, "")
	}
	document.Validators[1].Power = peerPower
	m.state, err = document.SealBalances(nil)
	require.NoError(t, err)
	m.genesis, m.node = document.Checkpoint(), startStandaloneNode(t, releaseNumber, m.Keys[0], document, config.Default())

	m.transport, err = transport.New(transport.Config{
		Key: m.Keys[1], Genesis: document.Hash(), Listener: listener, Logger: slog.New(slog.DiscardHandler), Handler: m,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.transport.Close()) })
	m.transport.SetPeers([]transport.Peer{{PublicKey: m.Keys[0].PublicKey(), Address: m.node.peerAddress}})
	m.waitForHandshake()
	return m
}

func (m *mockValidators) HandleMessage(_ protocol.PublicKey, _ transport.Lane, kind uint8, payload []byte) {
	message, _ := wire.Decode(wire.Kind(kind), payload) // No test waits for an undecodable message.
	select {
	case m.received <- message:
	default:
	}
}

func (*mockValidators) HandlePeerChange(protocol.PublicKey, bool) {}
func (*mockValidators) HandleDuplicateKey(protocol.PublicKey)     {}

// waitForMessage discards the node's messages until one has type T.
func waitForMessage[T wire.Message](m *mockValidators) T {
	m.t.Helper()
	for timeout := time.After(waitTimeout); ; {
		select {
		case received := <-m.received:
			if message, isExpected := received.(T); isExpected {
				return message
			}
		case <-timeout:
			m.t.Fatalf("the node sent no %T", *new(T))
		}
	}
}

// waitForHandshake waits for the Hello of a new process. The nonce of a probe
// exceeds that of its process by the uptime in milliseconds.
func (m *mockValidators) waitForHandshake() {
	for previous := m.nonce; m.nonce-previous <= uint64(time.Hour.Milliseconds()); {
		m.nonce = waitForMessage[wire.Hello](m).Nonce
	}
}

func (m *mockValidators) sendMessage(message wire.Message) {
	require.True(m.t, m.transport.Send(m.Keys[0].PublicKey(), message.Kind().Lane(), uint8(message.Kind()), codec.Encode(message)))
}

func (m *mockValidators) signVote(index uint16, ballot protocol.Ballot) protocol.Vote {
	return protocol.Vote{Ballot: ballot, ValidatorIndex: index, Signature: m.Keys[index].Sign(ballot.ComputeDigest(m.genesis.Header.ComputeHash()))}
}

// buildFirstBlock returns a valid empty block at height 1, and its precommit ballot.
func (m *mockValidators) buildFirstBlock(proposerIndex uint16) (*protocol.Block, protocol.Ballot) {
	system, err := rules.LoadSystem(m.genesis.Header.ComputeHash(), m.state)
	require.NoError(m.t, err)
	execution, err := release.NewRegistry().Execute(system, m.state, rules.Input{
		Parent: m.genesis.Header, TimeMs: uint64(time.Now().UnixMilli()), ProposerIndex: proposerIndex, NextVersion: 1,
	})
	require.NoError(m.t, err)
	header := execution.Header
	header.StateRoot = m.state.ApplyWrites(execution.Writes).ComputeRoot()
	return &protocol.Block{Header: header}, protocol.Ballot{Version: 1, Height: 1, Type: protocol.VotePrecommit, BlockHash: header.ComputeHash()}
}
