package main

import (
	"math"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// These values equal those of internal/consensus/replica.
const (
	forwardMargin      = 20 * time.Millisecond
	minSegmentInterval = 120 * time.Millisecond
	minSegmentCount    = 500
)

// forwardLeadPercents are the times before a proposer's deadline at which a
// validator forwards, in percent of the block interval.
var forwardLeadPercents = []int{70, 50, 30, 10, 0}

type forward struct {
	height       int
	transactions protocol.Transactions
}

func (f forward) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(f.height))
	f.transactions.EncodeTo(w)
}

func readForward(r *codec.Reader) forward {
	return forward{height: int(r.Uint16()), transactions: protocol.ReadTransactions(r)}
}

type proposal struct {
	height     int
	segmentIDs []segmentID
}

func (p *proposal) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(p.height))
	codec.WriteList(w, p.segmentIDs)
}

func readProposal(r *codec.Reader) *proposal {
	return &proposal{height: int(r.Uint16()), segmentIDs: codec.ReadList(r, math.MaxInt32, 1, readSegmentID)}
}

// computeDeadline returns the last time to send a message that the proposer of height must receive by its cutoff.
func (t *trial) computeDeadline(height int) time.Duration {
	path, _ := t.transport.GetPeerInfo(t.keys[t.selectProposer(height)])
	return t.getCutoff(height) - path.RoundTrip/2 - path.ClockOffset - forwardMargin
}

func (t *trial) forwardArrivals() {
	for height := 1; height <= t.blockCount; height++ {
		proposer, deadline := t.selectProposer(height), t.computeDeadline(height)
		for _, percent := range forwardLeadPercents {
			t.sleepUntil(deadline - t.interval*time.Duration(percent)/100)
			if arrived := t.takeArrivals(); len(arrived) > 0 {
				t.send(kindForward, forward{height, arrived}, uint16(proposer))
			}
		}
	}
}

// handleForward passes transactions that missed the cutoff to the next proposer.
func (t *trial) handleForward(f forward) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h := &t.heights[f.height]; time.Since(t.startTime) < t.getCutoff(f.height) {
		h.draft = append(h.draft, f.transactions...)
	} else if f.height++; f.height <= t.blockCount {
		t.send(kindForward, f, uint16(t.selectProposer(f.height)))
	}
}

func (t *trial) proposeBlocks() {
	for height := 1; height <= t.blockCount; height++ {
		if t.selectProposer(height) != t.index {
			continue
		}
		block := &proposal{height: height}
		for remaining := int(t.interval / minSegmentInterval); t.design == designStreamed && remaining > 0; remaining-- {
			t.sleepUntil(t.getCutoff(height) - time.Duration(remaining)*minSegmentInterval + forwardMargin)
			block.segmentIDs = append(block.segmentIDs, t.sendSegments(t.takeDraft(height, minSegmentCount))...)
		}
		t.sleepUntil(t.getCutoff(height))
		if t.design == designBatches {
			block.segmentIDs = t.listUnproposedSegments()
		} else {
			block.segmentIDs = append(block.segmentIDs, t.sendSegments(t.takeDraft(height, 1))...)
		}
		t.send(kindProposal, block, t.allIndexes...)
	}
}

func (t *trial) takeDraft(height, minCount int) (draft protocol.Transactions) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h := &t.heights[height]; len(h.draft) >= minCount {
		draft, h.draft = h.draft, nil
	}
	return draft
}

func (t *trial) listUnproposedSegments() (ids []segmentID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, s := range t.segments {
		if s.isComplete && !s.isProposed {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *trial) handleProposal(block *proposal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heights[block.height].proposal = block
	for _, id := range block.segmentIDs {
		t.getSegment(id).isProposed = true
	}
	t.advanceHeight(block.height)
}
