package state

import (
	"encoding/binary"
	"slices"
	"sync"
)

// readsInFlight lets concurrent loads of a node share one read. The admission, the
// prefetch and the execution of a transaction overlap, and would each read its leaves.
type readsInFlight struct {
	mutex sync.Mutex
	// claims holds for each key a channel that is closed once its node is cached or has failed.
	claims map[uint64]chan struct{}
}

// getClaimKey is short, to keep the map in the CPU cache. A collision only delays a read.
func (p *pendingNode) getClaimKey() uint64 { return binary.LittleEndian.Uint64(p.key.hash[:]) }

// claimNodes splits missing into the nodes that the caller must read, and the claims of others.
func (f *readsInFlight) claimNodes(missing []*pendingNode, claim chan struct{}) (claimed []*pendingNode, others []chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.claims == nil {
		f.claims = map[uint64]chan struct{}{}
	}
	claimed = missing[:0]
	for _, pending := range missing {
		if other := f.claims[pending.getClaimKey()]; other == nil {
			f.claims[pending.getClaimKey()], claimed = claim, append(claimed, pending)
		} else if !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return claimed, others
}

func (f *readsInFlight) releaseClaim(claimed []*pendingNode, claim chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, pending := range claimed {
		delete(f.claims, pending.getClaimKey())
	}
	close(claim)
}

// loadShared reads the missing nodes that nobody else is reading, and then waits for the
// others. It holds no claim while it waits. A node that was not cached by then stays missing.
func (r *nodeReader) loadShared(nodes []pendingNode) {
	if r.claimed = appendSelected(r.claimed[:0], nodes, (*pendingNode).isMissing); len(r.claimed) == 0 {
		return
	}
	claim := make(chan struct{})
	claimed, others := r.pages.reads.claimNodes(r.claimed, claim)
	for _, pending := range claimed {
		pending.isClaimed = true
	}
	isClaimed := func(p *pendingNode) bool { return p.isClaimed && p.isMissing() }
	r.applyToCaches(nodes, isClaimed, (*nodeCache).pinCached) // Another read may have just ended.
	r.loadSelected(nodes, isClaimed)
	r.pages.reads.releaseClaim(claimed, claim)
	for _, other := range others {
		<-other
	}
	r.applyToCaches(nodes, (*pendingNode).isMissing, (*nodeCache).pinCached)
}
