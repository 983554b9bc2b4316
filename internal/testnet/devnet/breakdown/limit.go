package breakdown

import (
	"cmp"
	"math"
	"slices"

	"nerova.example/ledger/protocol"
)

// maxModeledProposers bounds the work of ComputeLimit, which is quadratic in the validators for each proposer.
const maxModeledProposers = 25

// Limit is the least time that the run's links and disks allow for its protocol and its block interval.
//
// Each message takes half of the shortest round trip that was measured on its link. Each vote and the
// block take one fsync. Computing and bandwidth cost nothing, and the proposer is any validator.
type Limit struct {
	// Stages run from the cutoff, like those of a Phase.
	Stages []Stage `json:"stages"`
	// A request travels from its node to the proposer, waits for the next cutoff, and is answered with its node's commit certificate.
	RequestP50Ms float64 `json:"request_p50_ms"`
	RequestP99Ms float64 `json:"request_p99_ms"`
	// RoundTripMs and SyncMs are the medians of the inputs.
	RoundTripMs float64 `json:"round_trip_ms"`
	SyncMs      float64 `json:"sync_ms"`
}

// linkModel holds the validators that reported, by their position in it.
type linkModel struct {
	set        *protocol.ValidatorSet
	validators []*Validator
}

// getDelayMs is infinite for a link that neither end has measured.
func (m linkModel) getDelayMs(from, to *Validator) float64 {
	delayMs := math.Inf(1)
	for _, link := range [][2]*Validator{{from, to}, {to, from}} {
		if roundTrips := link[0].RoundTripsMs; link[1].Index < len(roundTrips) && roundTrips[link[1].Index] > 0 {
			delayMs = min(delayMs, float64(roundTrips[link[1].Index])/2)
		}
	}
	if from == to {
		return 0
	}
	return delayMs
}

func (m linkModel) addSyncs(timesMs []float64) (syncedMs []float64) {
	for position, validator := range m.validators {
		syncedMs = append(syncedMs, timesMs[position]+validator.SyncMs)
	}
	return syncedMs
}

// computeCertificateTimes returns when each validator has the votes of a quorum, which were sent at sentMs.
func (m linkModel) computeCertificateTimes(sentMs []float64) (certifiedMs []float64) {
	type arrival struct {
		atMs  float64
		power uint64
	}
	arrivals := make([]arrival, len(m.validators))
	for _, receiver := range m.validators {
		for position, sender := range m.validators {
			arrivals[position] = arrival{sentMs[position] + m.getDelayMs(sender, receiver), m.set.At(sender.Index).Power}
		}
		slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.atMs, b.atMs) })
		atMs, power := math.Inf(1), uint64(0)
		for _, vote := range arrivals {
			if power += vote.power; m.set.IsQuorum(power) {
				atMs = vote.atMs
				break
			}
		}
		certifiedMs = append(certifiedMs, atMs)
	}
	return certifiedMs
}

// computePaths returns the earliest time of each point at each validator, after a proposal at time 0.
func (m linkModel) computePaths(proposer *Validator) (timesMs [pointCount][]float64) {
	for _, validator := range m.validators {
		timesMs[pointProposal] = append(timesMs[pointProposal], m.getDelayMs(proposer, validator))
	}
	timesMs[pointPayload], timesMs[pointExecuted] = timesMs[pointProposal], timesMs[pointProposal]
	timesMs[pointPrevote] = m.addSyncs(timesMs[pointProposal])
	timesMs[pointPrevoteCertificate] = m.computeCertificateTimes(timesMs[pointPrevote])
	timesMs[pointPrecommit] = m.addSyncs(timesMs[pointPrevoteCertificate])
	timesMs[pointCommitCertificate] = m.computeCertificateTimes(timesMs[pointPrecommit])
	timesMs[pointCommitted] = m.addSyncs(timesMs[pointCommitCertificate])
	return timesMs
}

// ComputeLimit returns nil unless the measured links connect a quorum. Each validator's index must be in set.
func ComputeLimit(set *protocol.ValidatorSet, validators []*Validator, blockIntervalMs float64) *Limit {
	model := linkModel{set, validators}
	var spreads stageSpreads
	var requestsMs, roundTripsMs, syncsMs []float64
	proposerCount := min(len(validators), maxModeledProposers)
	for number := range proposerCount {
		proposer := validators[number*len(validators)/proposerCount]
		timesMs := model.computePaths(proposer)
		var paths [][pointCount]float64
		for position, validator := range validators {
			hopMs, decidedMs := timesMs[pointProposal][position], timesMs[pointCommitCertificate][position]
			if math.IsInf(hopMs+timesMs[pointPrecommit][position]+decidedMs, 1) {
				continue
			}
			var path [pointCount]float64
			for at := pointProposal; at < pointCount; at++ {
				path[at] = timesMs[at][position]
			}
			paths, requestsMs, syncsMs = append(paths, path), append(requestsMs, hopMs+decidedMs), append(syncsMs, validator.SyncMs)
			if validator != proposer {
				roundTripsMs = append(roundTripsMs, 2*hopMs)
			}
		}
		spreads.addHeight(paths)
	}
	if len(requestsMs) == 0 {
		return nil
	}
	return &Limit{
		Stages:       spreads.listMedians(),
		RequestP50Ms: computeRequestQuantile(requestsMs, blockIntervalMs, 0.5), RequestP99Ms: computeRequestQuantile(requestsMs, blockIntervalMs, 0.99),
		RoundTripMs: roundMs(computeQuantile(roundTripsMs, 0.5)), SyncMs: computeQuantile(syncsMs, 0.5),
	}
}

// computeRequestQuantile bisects for a quantile of any of fixedMs plus a uniform wait of up to intervalMs.
func computeRequestQuantile(fixedMs []float64, intervalMs, quantile float64) float64 {
	lowMs, highMs := 0.0, slices.Max(fixedMs)+intervalMs
	for highMs-lowMs > 0.01 {
		middleMs, share := (lowMs+highMs)/2, 0.0
		for _, delayMs := range fixedMs {
			share += min(max((middleMs-delayMs)/intervalMs, 0), 1) / float64(len(fixedMs))
		}
		if share < quantile {
			lowMs = middleMs
		} else {
			highMs = middleMs
		}
	}
	return math.Round(highMs)
}
