package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestFloodFromManySourcesOrThePeersOwnEvictsNoHandshake(t *testing.T) {
	const maxCount = 300
	newSource := func(index int) netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 32)
	}
	for name, test := range map[string]struct {
		peer           *peerState
		getFloodSource func(index int) netip.Prefix
	}{
		"new peer, many sources":  {&peerState{}, func(index int) netip.Prefix { return newSource(1 + index) }},
		"known peer, same source": {&peerState{inboundSource: newSource(0)}, func(int) netip.Prefix { return newSource(0) }},
	} {
		t.Run(name, func(t *testing.T) {
			var handshakes handshakeList
			handshakes.countPeerSources(map[protocol.PublicKey]*peerState{{}: test.peer})
			isEvicted := false
			handshakes.add(newSource(0), func(error) { isEvicted = true }, maxCount)
			for index := range 2 * maxCount {
				handshakes.add(test.getFloodSource(index), func(error) {}, maxCount)
			}
			knownissue.ExpectFailure(t, "the peer is evicted", func(t require.TestingT) { require.False(t, isEvicted, "the peer is evicted") })
		})
	}
}

// The blocked handler retains the first message of each peer. Each poll sends again, in case a session was reset.
func TestReceivedMessagesFitTheHeap(t *testing.T) {
	const heapSize, peerCount = 8 << 20, 3
	receiver := startNode(t, func(config *Config) { config.computeHeapSize = func() int64 { return heapSize } })
	receiver.handlerLocks[LaneSync].Lock()
	defer receiver.handlerLocks[LaneSync].Unlock()
	var senders []*testNode
	var peers []Peer
	for range peerCount {
		sender := startNode(t)
		senders, peers = append(senders, sender), append(peers, Peer{PublicKey: sender.publicKey})
	}
	receiver.SetPeers(peers)
	for _, sender := range senders {
		sender.SetPeers([]Peer{receiver.asPeer()})
	}
	block := make([]byte, heapSize/peerCount+1)

	knownissue.ExpectFailure(t, "received messages exceed the heap", func(t require.TestingT) {
		require.Never(t, func() bool {
			if receiver.GetStatistics()[LaneSync].ReceivedBytes > heapSize {
				return true
			}
			for _, sender := range senders {
				sender.Send(receiver.publicKey, LaneSync, 0, block)
			}
			return false
		}, testTimeout, 250*time.Millisecond, "received messages exceed the heap")
	})
}

// The blocked handler models a reply whose transfer has not finished. The vote cannot arrive, whatever the timeout.
func TestReplyDoesNotDelayAVoteInALargeNetwork(t *testing.T) {
	sender, receiver := startNode(t), startNode(t)
	receiver.handlerLocks[LaneSync].Lock()
	defer receiver.handlerLocks[LaneSync].Unlock()
	receiver.SetPeers(append(generateLargeNetwork(t), Peer{PublicKey: sender.publicKey}))
	sender.SetPeers(append(generateLargeNetwork(t), receiver.asPeer()))
	newDeliveryCheck := func(lane Lane) func() bool {
		return func() bool {
			sender.Send(receiver.publicKey, lane, 0, nil)
			return receiver.GetStatistics()[lane].ReceivedMessages > 0
		}
	}
	const pollInterval = 100 * time.Millisecond
	require.Eventually(t, newDeliveryCheck(LaneSync), testTimeout, pollInterval)

	knownissue.ExpectFailure(t, "the vote waits for the reply", func(t require.TestingT) {
		require.Eventually(t, newDeliveryCheck(LaneConsensus), time.Second, pollInterval, "the vote waits for the reply")
	})
}
