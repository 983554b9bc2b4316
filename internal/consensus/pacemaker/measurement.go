package pacemaker

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
)

const (
	// sampleCount is the number of recent blocks whose median counts. Turns are drawn by power,
	// so a faulty third has proposed most of them in 0.3% of all windows.
	sampleCount = 63
	// initialSampleCount zeros keep the first few proposers of a process from determining the median.
	initialSampleCount = 7
	// maxProposerDuration bounds what one proposer's own turns add to its timeout. Later blocks are reported.
	maxProposerDuration = 600 * time.Millisecond
	// maxBackoffCount doublings take minTimeout beyond maxTimeout.
	maxBackoffCount = 6
)

// certificateMeter measures the time from a cutoff to the prevote certificate, and derives the timeout from it.
//
// A faulty proposer controls the sample of its own turn, which the median ignores. Faulty voters
// can move a sample only between the prevotes of the median and of the slowest correct validator.
type certificateMeter struct {
	// durations holds the last sampleCount samples, the oldest first.
	durations []time.Duration
	median    time.Duration
	// byProposer holds the sample of each proposer's last turn, up to maxProposerDuration.
	byProposer map[*peers.Peer]time.Duration
	// backoffCount rises with each height that needs a leaderless round, and falls with any other. Such
	// heights give no sample, so without it a network that has become slow would commit only empty blocks.
	backoffCount int
}

func newCertificateMeter() certificateMeter {
	return certificateMeter{durations: make([]time.Duration, initialSampleCount), byProposer: map[*peers.Peer]time.Duration{}}
}

// recordCertificate takes the duration of a round 0 that committed.
func (m *certificateMeter) recordCertificate(proposer *peers.Peer, duration time.Duration) {
	m.durations = append(m.durations[max(0, len(m.durations)+1-sampleCount):], duration)
	m.median = slices.Sorted(slices.Values(m.durations))[len(m.durations)/2]
	m.byProposer[proposer] = min(duration, maxProposerDuration)
}

// recordFailedTurn gives proposer more time in its next turn, because it may only be distant.
func (m *certificateMeter) recordFailedTurn(proposer *peers.Peer) {
	m.byProposer[proposer] = maxProposerDuration
}

func (m *certificateMeter) recordHeight(hasReachedLeaderlessRound bool) {
	if hasReachedLeaderlessRound {
		m.backoffCount = min(m.backoffCount+1, maxBackoffCount)
	} else {
		m.backoffCount = max(m.backoffCount-1, 0)
	}
}

// computeLeaderlessBudget follows the last sample, because the median would notice a slower network too late.
// A faulty proposer can thus shorten the next height's rounds with a proposer, but only to proposerBudget.
func (m *certificateMeter) computeLeaderlessBudget() time.Duration {
	return min(max(3*m.durations[len(m.durations)-1], minLeaderlessBudget), maxLeaderlessBudget)
}

// computeTimeout returns the timeout of a round 0 of proposer, which may be nil. It is at least floor.
func (m *certificateMeter) computeTimeout(proposer *peers.Peer, floor time.Duration) time.Duration {
	return min(max(floor<<m.backoffCount, max(m.median, m.byProposer[proposer])*3/2), maxTimeout)
}
