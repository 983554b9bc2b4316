package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// pullBytesPerSecond bounds what one peer can pull from memory. Further
// requests are ignored, and the peer asks another validator.
const pullBytesPerSecond = 16 << 20

// pull is the retry state of a request for missing data of a block.
type pull struct {
	nextAt       time.Duration
	attemptCount int
}

// advancePull sends requests, when due, to the next holder of the block.
func (r *Replica) advancePull(state *pull, blockHash protocol.Hash, requests ...wire.Message) {
	if !r.isDue(state.nextAt) {
		return
	}
	holders := r.listHolders(blockHash)
	if len(holders) == 0 {
		return
	}
	// Starting at the own index spreads the requests of all validators.
	holder := holders[(r.current.SelfIndex()+1+state.attemptCount)%len(holders)]
	for _, request := range requests {
		r.environment.Send(request, r.current.peers[holder].Key())
	}
	state.attemptCount++
	state.nextAt = r.environment.Now() + pullInterval
}

// listHolders returns the indexes of the connected validators that voted for or
// proposed the block.
func (r *Replica) listHolders(blockHash protocol.Hash) []int {
	h := r.current
	var holders []int
	if certificate := h.findLeadingCertificate(); certificate != nil && certificate.Ballot().BlockHash == blockHash {
		for _, entry := range certificate.Certificate().Signatures {
			holders = append(holders, int(entry.ValidatorIndex))
		}
	}
	for _, proposed := range h.proposals {
		if proposed.Vote.BlockHash == blockHash {
			holders = append(holders, int(proposed.Vote.ValidatorIndex))
			holders = append(holders, h.machine.ListPrevoters(proposed.Vote.Round, blockHash)...)
		}
	}
	slices.Sort(holders)
	return slices.DeleteFunc(slices.Compact(holders), func(index int) bool { return index == h.SelfIndex() || !h.peers[index].IsConnected() })
}

// chargePullAllowance reports whether a reply of size bytes may be sent to requester.
func (r *Replica) chargePullAllowance(requester *peer, size int) bool {
	now := r.environment.Now()
	if requester.servedUntil > now+time.Second {
		return false
	}
	requester.servedUntil = max(requester.servedUntil, now) + time.Duration(size)*time.Second/pullBytesPerSecond
	return true
}
