package discovery

import (
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const bookPath = "/data/peer_addresses"

var testGenesis = protocol.Hash{1}

// testNode is a Directory whose network records what it is told.
type testNode struct {
	*Directory
	key       *protocol.PrivateKey
	fs        *memfs.FS
	addresses map[protocol.PublicKey]string
	outbox    map[protocol.PublicKey][]wire.Message
}

func (n *testNode) SetPeers(peers []transport.Peer) {
	clear(n.addresses)
	for _, peer := range peers {
		n.addresses[peer.PublicKey] = peer.Address
	}
}

func (n *testNode) Send(message wire.Message, recipients ...protocol.PublicKey) {
	for _, recipient := range recipients {
		n.outbox[recipient] = append(n.outbox[recipient], message)
	}
}

func (n *testNode) restart(address string, validators *protocol.ValidatorSet) {
	n.addresses, n.outbox = map[protocol.PublicKey]string{}, map[protocol.PublicKey][]wire.Message{}
	n.Directory = New(Config{
		Key: n.key, Genesis: testGenesis, Settings: config.Peer{AdvertisedAddress: address},
		GenesisAddresses: map[protocol.PublicKey]string{validators.At(0).PublicKey: "genesis.test:1"},
		FS:               n.fs, Path: bookPath, Network: n, Logger: slog.New(slog.DiscardHandler),
	})
	n.SetValidators(validators, validators)
}

func (n *testNode) signRecord(genesis protocol.Hash, sequence uint64, address string) wire.AddressRecord {
	record := wire.AddressRecord{AddressVersion: wire.AddressVersion{PublicKey: n.publicKey, Sequence: sequence}, Address: address}
	record.Signature = n.key.Sign(record.ComputeDigest(genesis))
	return record
}

// createNodes returns nodes of which the first validatorCount are validators. Node i advertises node-i.test:1.
func createNodes(tb testing.TB, nodeCount, validatorCount int) ([]*testNode, *protocol.ValidatorSet) {
	tb.Helper()
	nodes := make([]*testNode, nodeCount)
	for index := range nodes {
		nodes[index] = &testNode{key: protocol.GenerateKey(), fs: memfs.New()}
		require.NoError(tb, nodes[index].fs.MkdirAll("/data"))
	}
	validators := buildValidatorSet(tb, nodes[:validatorCount]...)
	for index, node := range nodes {
		node.restart(fmt.Sprintf("node-%d.test:1", index), validators)
	}
	return nodes, validators
}

func buildValidatorSet(tb testing.TB, nodes ...*testNode) *protocol.ValidatorSet {
	tb.Helper()
	var members []protocol.Validator
	for _, node := range nodes {
		members = append(members, protocol.Validator{PublicKey: node.key.PublicKey(), Power: 1, Operator: "operator"})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(tb, err)
	return validators
}

func connectNodes(first, second *testNode) (byteCount int) {
	first.HandlePeerChange(second.publicKey, true)
	second.HandlePeerChange(first.publicKey, true)
	return deliverMessages(first, second)
}

func deliverMessages(first, second *testNode) (byteCount int) {
	for len(first.outbox[second.publicKey])+len(second.outbox[first.publicKey]) > 0 {
		messages := first.outbox[second.publicKey]
		delete(first.outbox, second.publicKey)
		for _, message := range messages {
			byteCount += len(codec.Encode(message))
			second.HandleMessage(first.publicKey, message)
		}
		first, second = second, first
	}
	return byteCount
}

func TestValidatorsFindEachOtherThroughCommonPeer(t *testing.T) {
	nodes, _ := createNodes(t, 3, 3)
	connectNodes(nodes[0], nodes[1])
	connectNodes(nodes[0], nodes[2])
	nodes[1].handleTick()
	require.Empty(t, nodes[1].addresses[nodes[2].publicKey])
	deliverMessages(nodes[1], nodes[0])
	nodes[1].handleTick()
	require.Equal(t, "node-2.test:1", nodes[1].addresses[nodes[2].publicKey])

	nodes[0].handleTick()
	require.Empty(t, nodes[0].outbox, "a fully connected node sends nothing")
}

func TestOverridePrecedesRecordWhichPrecedesGenesis(t *testing.T) {
	nodes, _ := createNodes(t, 2, 2)
	subject, observer := nodes[0].publicKey, nodes[1]
	require.Equal(t, "genesis.test:1", observer.addresses[subject])
	connectNodes(nodes[0], observer)
	observer.handleTick()
	require.Equal(t, "node-0.test:1", observer.addresses[subject])
	observer.SetConfiguredNodes([]config.PeerNode{{PublicKey: subject, Address: "override.test:1"}})
	observer.handleTick()
	require.Equal(t, "override.test:1", observer.addresses[subject])
}

func TestRecordsSurvivePowerLossAndCorruptionIsIgnored(t *testing.T) {
	nodes, validators := createNodes(t, 2, 2)
	connectNodes(nodes[0], nodes[1])
	for range saveIntervalTicks {
		nodes[1].handleTick()
	}
	nodes[1].fs.Crash(0)
	nodes[1].restart("", validators)
	require.Equal(t, "node-0.test:1", nodes[1].addresses[nodes[0].publicKey])

	require.NoError(t, nodes[1].fs.FlipBit(bookPath, 400))
	nodes[1].restart("", validators)
	require.Equal(t, "genesis.test:1", nodes[1].addresses[nodes[0].publicKey])
}

func TestInvalidOldAndUnadmittedRecordsAreIgnored(t *testing.T) {
	nodes, _ := createNodes(t, 4, 3)
	observer, relay, subject, unadmitted := nodes[0], nodes[1], nodes[2], nodes[3]
	connectNodes(observer, relay)
	connectNodes(observer, subject)
	altered := subject.signRecord(testGenesis, math.MaxUint64, "other.test:1")
	altered.Address = "other.test:2"
	for name, record := range map[string]wire.AddressRecord{
		"altered":         altered,
		"replayed":        subject.signRecord(testGenesis, 1, "other.test:1"),
		"other network":   subject.signRecord(protocol.Hash{2}, math.MaxUint64, "other.test:1"),
		"invalid address": subject.signRecord(testGenesis, math.MaxUint64, "other\n.test:1"),
		"not admitted":    unadmitted.signRecord(testGenesis, 1, "other.test:1"),
	} {
		observer.HandleMessage(relay.publicKey, wire.Addresses{Records: []wire.AddressRecord{record}})
		observer.handleTick()
		require.Equal(t, "node-2.test:1", observer.addresses[subject.publicKey], name)
		require.Len(t, observer.records, 3, name)
	}
}

func TestNodeSupersedesItsRecordFromTheFuture(t *testing.T) {
	nodes, _ := createNodes(t, 2, 2)
	nodes[1].addRecord(nodes[0].signRecord(testGenesis, 1<<60, "old.test:1"))
	connectNodes(nodes[0], nodes[1])
	nodes[1].handleTick()
	require.Equal(t, "node-0.test:1", nodes[1].addresses[nodes[0].publicKey])
}

func TestRequestsBeyondTheRateLimitAreDropped(t *testing.T) {
	nodes, _ := createNodes(t, 2, 2)
	connectNodes(nodes[0], nodes[1])
	const requestCount = 10_000
	for range requestCount {
		nodes[0].HandleMessage(nodes[1].publicKey, wire.AddressRequest{Known: []wire.AddressVersion{{PublicKey: nodes[0].publicKey}}})
	}
	require.NotEmpty(t, nodes[0].outbox)
	require.Less(t, len(nodes[0].outbox[nodes[1].publicKey]), requestCount/10)
}

func TestFollowerDialsValidatorsOnlyWithoutSeed(t *testing.T) {
	nodes, _ := createNodes(t, 4, 2)
	validator, seed, follower, downstream := nodes[0], nodes[1], nodes[2], nodes[3]
	follower.SetConfiguredNodes([]config.PeerNode{{PublicKey: seed.publicKey, Address: "seed.test:1"}, {PublicKey: downstream.publicKey}})
	connectNodes(follower, downstream)
	connectNodes(follower, seed)
	follower.handleTick()
	require.Contains(t, follower.addresses, validator.publicKey)
	require.Empty(t, follower.addresses[validator.publicKey])

	follower.HandlePeerChange(seed.publicKey, false)
	follower.handleTick()
	require.Equal(t, "genesis.test:1", follower.addresses[validator.publicKey])
}

func TestRemovedValidatorIsAdmittedOnlyForGracePeriod(t *testing.T) {
	nodes, _ := createNodes(t, 2, 2)
	remaining := buildValidatorSet(t, nodes[0])
	for range retirementTicks {
		nodes[0].SetValidators(remaining, remaining)
		require.Contains(t, nodes[0].addresses, nodes[1].publicKey)
		nodes[0].handleTick()
	}
	require.Empty(t, nodes[0].addresses)
}

func TestFullBookKeepsOnlyAdmittedKeys(t *testing.T) {
	nodes, _ := createNodes(t, 2, 2)
	connectNodes(nodes[0], nodes[1])
	for index := range maxRecordCount {
		nodes[0].addRecord(wire.AddressRecord{AddressVersion: wire.AddressVersion{PublicKey: protocol.PublicKey{byte(index), byte(index >> 8)}, Sequence: 1}})
		require.LessOrEqual(t, len(nodes[0].records), maxRecordCount)
	}
	require.Contains(t, nodes[0].records, nodes[1].publicKey)
}

// BenchmarkConnectToAllValidators counts the work and the bytes of both ends of 999 sessions.
func BenchmarkConnectToAllValidators(b *testing.B) {
	nodes, _ := createNodes(b, 1000, 1000)
	for _, hasBook := range []bool{false, true} {
		b.Run(fmt.Sprintf("hasBook=%t", hasBook), func(b *testing.B) {
			for b.Loop() {
				byteCount := 0
				for _, other := range nodes[1:] {
					if !hasBook {
						delete(nodes[0].records, other.publicKey)
					}
					byteCount += connectNodes(nodes[0], other)
				}
				b.ReportMetric(float64(byteCount), "bytes/op")
			}
		})
	}
	b.Run("idleTick", func(b *testing.B) {
		for b.Loop() {
			nodes[0].handleTick()
		}
	})
}

func FuzzReadBook(f *testing.F) {
	f.Add(codec.Encode(book{{}: {Address: "node.test:1"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := codec.Decode(data, readBook); err == nil {
			actual, err := codec.Decode(codec.Encode(expected), readBook)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
