package e2e

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// replyFault returns the replacement of a message, or nil to drop it, and whether it applied.
type replyFault func(wire.Message) (replacement wire.Message, isApplied bool)

// faultyRelay is a seed peer of the returning validator. It forwards that
// validator's requests to validator 1, and alters the replies.
type faultyRelay struct {
	*transport.Transport
	returningKey, upstreamKey protocol.PublicKey
	applyFault                replyFault
	wasApplied                atomic.Bool
}

func (r *faultyRelay) HandleMessage(from protocol.PublicKey, lane transport.Lane, kind uint8, payload []byte) {
	if from == r.returningKey {
		r.Send(r.upstreamKey, lane, kind, payload)
		return
	}
	message, err := wire.Decode(wire.Kind(kind), payload)
	if _, isConnected := r.GetPeerInfo(r.returningKey); err != nil || !isConnected {
		return
	}
	if replacement, isApplied := r.applyFault(message); isApplied {
		message = replacement
		r.wasApplied.Store(true)
	}
	if message != nil {
		r.Send(r.returningKey, lane, kind, codec.Encode(message))
	}
}

func (*faultyRelay) HandlePeerChange(protocol.PublicKey, bool) {}

func (*faultyRelay) HandleDuplicateKey(protocol.PublicKey) {}

func (n *agedNetwork) startFaultyRelay(applyFault replyFault) *faultyRelay {
	n.t.Helper()
	key := protocol.GenerateKey()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	validators := n.Genesis.Validators
	relay := &faultyRelay{returningKey: validators[returning].PublicKey, upstreamKey: validators[1].PublicKey, applyFault: applyFault}
	relay.Transport, err = transport.New(transport.Config{
		Key: key, Genesis: n.Genesis.Hash(), Listener: listener, Logger: slog.New(slog.DiscardHandler), Handler: relay,
	})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, relay.Close()) })
	relay.SetPeers([]transport.Peer{{PublicKey: relay.returningKey}, {PublicKey: relay.upstreamKey}})
	for _, index := range []int{returning, 1} {
		n.editConfig(index, func(settings *config.Config) {
			settings.Peer.Nodes = append(settings.Peer.Nodes, config.PeerNode{PublicKey: key.PublicKey(), Address: listener.Addr().String()})
		})
	}
	return relay
}

// returnThroughFaultyPeers lets the returning validator reach only the faulty
// peers until each fault has been applied, and then the validators too.
func (n *agedNetwork) returnThroughFaultyPeers(faults map[string]replyFault) {
	n.t.Helper()
	relays := map[string]*faultyRelay{}
	for name, applyFault := range faults {
		relays[name] = n.startFaultyRelay(applyFault)
	}
	n.startUnderLoad()
	n.applyAction(scenario.Partition, returning)
	n.applyAction(scenario.Start, returning)
	for name, relay := range relays {
		require.Eventually(n.t, relay.wasApplied.Load, waitTimeout, pollInterval, name)
	}
	status, err := n.client.GetStatus(n.t.Context(), returning)
	require.NoError(n.t, err)
	require.False(n.t, status.GetIsCurrent())
	waitUntil(n.t, func() bool {
		status, err := n.client.GetStatus(n.t.Context(), returning)
		return err == nil && status.GetMode() == "catching_up" && status.GetSyncProgress().GetStage() != ""
	})
	n.applyAction(scenario.Heal, returning)
}

// forgeBlocks replaces each block after the generated history by one that key alone certifies, in a set with others.
func (n *agedNetwork) forgeBlocks(key *protocol.PrivateKey, others ...protocol.Validator) replyFault {
	n.t.Helper()
	validators, err := protocol.NewValidatorSet(append(others, protocol.Validator{PublicKey: key.PublicKey(), Power: 100, Operator: "temporary"}))
	require.NoError(n.t, err)
	genesis := n.Genesis.Hash()
	return func(message wire.Message) (wire.Message, bool) {
		block, isBlock := message.(wire.Block)
		if !isBlock || block.Block.Header.Height < generatedBlockCount {
			return nil, false
		}
		header := &block.Block.Header
		header.ValidatorsHash, header.NextValidatorsHash = validators.Hash(), validators.Hash()
		block.Certificate.BlockHash = header.ComputeHash()
		block.Certificate.Signatures = []protocol.CertificateSignature{
			{ValidatorIndex: uint16(len(others)), Signature: key.Sign(block.Certificate.ComputeDigest(genesis))},
		}
		return block, true
	}
}

func TestReplayCompletesDespiteFaultyPeers(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts, newEvent(0, scenario.Partition, returning))
	retiredKey := devnet.DeriveValidatorKey(network.GetSpecification().Seed, 4)
	network.returnThroughFaultyPeers(map[string]replyFault{
		"forged set":  network.forgeBlocks(protocol.GenerateKey()),
		"retired set": network.forgeBlocks(retiredKey, network.Genesis.Checkpoint().NextValidators.Validators()...),
		"false height, then no block": func(message wire.Message) (wire.Message, bool) {
			status, isStatus := message.(wire.Status)
			if status.Height = 1 << 60; isStatus {
				return status, true
			}
			return nil, message.Kind() == wire.KindBlock
		},
	})
	network.stopAndVerify()
	require.GreaterOrEqual(t, network.countLogLines(returning, "rejected a downloaded block"), 1)
}

func TestSnapshotCompletesDespiteFaultyPeers(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, manyBalances, newEvent(0, scenario.Partition, returning))
	network.editConfig(returning, forceSnapshot)
	network.applyAction(scenario.WipeDisk, returning)
	network.returnThroughFaultyPeers(map[string]replyFault{
		"stalled chunks": func(message wire.Message) (wire.Message, bool) { return nil, message.Kind() == wire.KindChunk },
		"corrupt chunks": func(message wire.Message) (wire.Message, bool) {
			reply, isChunk := message.(wire.Chunk)
			if isChunk {
				reply.Chunk.Entries[len(reply.Chunk.Entries)-1]++
			}
			return reply, isChunk
		},
		"false height": func(message wire.Message) (wire.Message, bool) {
			offer, isOffer := message.(wire.SnapshotOffer)
			offer.Head.Header.Height += 1 << 40
			return offer, isOffer
		},
	})
	network.stopAndVerify()
	require.GreaterOrEqual(t, network.countLogLines(returning, "rejected snapshot data"), 2)
}
