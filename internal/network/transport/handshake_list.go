package transport

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"net/netip"
	"sync"

	"nerova.example/ledger/protocol"
)

// handshakesPerPeer is one connection for each lane of each candidate.
const handshakesPerPeer = maxCandidateCount * LaneCount

var errTooManyHandshakes = errors.New("evicted by newer handshakes")

// handshakeList bounds unauthenticated connections. It evicts one, since refusing the newest would let
// idle connections lock out every peer: the oldest of the sources that most exceed the needs of their known peers.
type handshakeList struct {
	mutex      sync.Mutex
	handshakes list.List // of *handshake, oldest first
	sources    map[netip.Prefix]*handshakeSource
	// peerCounts has the number of admitted peers at each source.
	peerCounts map[netip.Prefix]int
}

type handshake struct {
	handshakeTimeout
	// source is nil after the removal.
	source *handshakeSource
}

type handshakeSource struct {
	prefix         netip.Prefix
	handshakeCount int
}

func (l *handshakeList) add(prefix netip.Prefix, cancel context.CancelCauseFunc, maxCount int) (remove func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.handshakes.Len() >= maxCount {
		evicted := l.findEvictable()
		l.removeElement(evicted)
		evicted.Value.(*handshake).cancel(errTooManyHandshakes)
	}
	if l.sources == nil {
		l.sources = make(map[netip.Prefix]*handshakeSource)
	}
	if l.sources[prefix] == nil {
		l.sources[prefix] = &handshakeSource{prefix: prefix}
	}
	l.sources[prefix].handshakeCount++
	element := l.handshakes.PushBack(&handshake{handshakeTimeout{remainingTicks: handshakeTicks, cancel: cancel}, l.sources[prefix]})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.removeElement(element)
	}
}

// findEvictable counts in units of handshakesPerPeer. Otherwise the lanes of a new peer
// would rank above a flood with one connection from each of many sources.
func (l *handshakeList) findEvictable() (evictable *list.Element) {
	maxExcess := math.MinInt
	for element := l.handshakes.Front(); element != nil; element = element.Next() {
		source := element.Value.(*handshake).source
		// The first comparison avoids most lookups.
		if units := (source.handshakeCount + handshakesPerPeer - 1) / handshakesPerPeer; units > maxExcess && units-l.peerCounts[source.prefix] > maxExcess {
			evictable, maxExcess = element, units-l.peerCounts[source.prefix]
		}
	}
	return evictable
}

func (l *handshakeList) removeElement(element *list.Element) {
	removed := l.handshakes.Remove(element).(*handshake)
	if removed.source == nil {
		return
	}
	if removed.source.handshakeCount--; removed.source.handshakeCount == 0 {
		delete(l.sources, removed.source.prefix)
	}
	removed.source = nil
}

// countPeerSources requires Transport.mutex.
func (l *handshakeList) countPeerSources(peers map[protocol.PublicKey]*peerState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if clear(l.peerCounts); l.peerCounts == nil {
		l.peerCounts = make(map[netip.Prefix]int)
	}
	for _, p := range peers {
		l.peerCounts[cmp.Or(p.inboundSource, p.dialedSource)]++
	}
}

func (l *handshakeList) expireEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for element := l.handshakes.Front(); element != nil; element = element.Next() {
		element.Value.(*handshake).advance()
	}
}
