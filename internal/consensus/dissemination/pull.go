package dissemination

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// PullInterval separates the requests for a missing part, body or result.
const PullInterval = 250 * time.Millisecond

// Pull is the retry state of a request for missing data of a block. The zero value is due at once.
type Pull struct {
	nextAt       time.Duration
	attemptCount int
	// holder is the recipient of the last attempt.
	holder *peers.Peer
}

// AttemptCount returns how often the request was sent.
func (p *Pull) AttemptCount() int { return p.attemptCount }

// GetDueTime returns when the next attempt is due.
func (p *Pull) GetDueTime() time.Duration { return p.nextAt }

// GetHolder returns the recipient of the last attempt, or nil.
func (p *Pull) GetHolder() *peers.Peer { return p.holder }

// Advance sends requests, when due, to the next of holders, which are validator indexes in view.
func (p *Pull) Advance(now time.Duration, view *peers.View, holders []int, requests ...wire.Message) effect.List {
	if now < p.nextAt {
		return effect.WakeAt(p.nextAt)
	}
	if len(holders) == 0 {
		return nil
	}
	// Starting at the own index spreads the requests of all validators.
	p.holder = view.At(holders[(view.SelfIndex()+1+p.attemptCount)%len(holders)])
	// The answers may be queued on a saturated link, so the third and later requests wait twice as long.
	p.nextAt = now + PullInterval<<min(p.attemptCount, 1)
	p.attemptCount++
	return p.SendRequests(requests)
}

// SendRequests sends requests to the recipient of the last attempt.
func (p *Pull) SendRequests(requests []wire.Message) (effects effect.List) {
	for _, request := range requests {
		effects.Send(request, p.holder.Key())
	}
	return effects
}

// ListHolders returns the indexes of the other connected validators that voted for or proposed the block.
func (a *Assembler) ListHolders(blockHash protocol.Hash) []int {
	var holders []int
	if certificate := a.state.LeadingCertificate(); certificate != nil && certificate.Ballot().BlockHash == blockHash {
		for _, entry := range certificate.Certificate().Signatures {
			holders = append(holders, int(entry.ValidatorIndex))
		}
	}
	for _, proposed := range a.proposals {
		if proposed.Vote.BlockHash == blockHash {
			holders = append(holders, int(proposed.Vote.ValidatorIndex))
			holders = append(holders, a.state.ListPrevoters(proposed.Vote.Round, blockHash)...)
		}
	}
	slices.Sort(holders)
	view := a.view
	return slices.DeleteFunc(slices.Compact(holders), func(index int) bool { return index == view.SelfIndex() || !view.At(index).IsConnected() })
}

// PullCertifiedBody requests the block of the leading certificate, which the caller lacks, unless its payload has arrived.
func (a *Assembler) PullCertifiedBody(now time.Duration) effect.List {
	certificate := a.state.LeadingCertificate()
	if certificate == nil {
		return nil
	}
	view, hash := a.view, certificate.Ballot().BlockHash
	if slices.ContainsFunc(a.proposals, func(proposed *Proposal) bool {
		return proposed.Vote.BlockHash == hash && (proposed.hasArrived || proposed.assembly == effect.TaskRunning)
	}) {
		return nil
	}
	if deadline := a.GetDeliveryDeadline(); now < deadline {
		return effect.WakeAt(deadline)
	}
	if !a.WasBodyMissing() {
		a.bodyPull.nextAt = now + PullInterval/2
	}
	return a.bodyPull.Advance(now, view, a.ListHolders(hash), wire.BodyRequest{Reference: wire.Reference{Height: view.Height(), Hash: hash}})
}

// GetDeliveryDeadline returns until when the DataPlane may still complete a proposal that a quorum has prevoted. A whole
// block would arrive no sooner than its few missing parts, and on a full link each such request delays the next block too.
// A faulty proposer can supply false contents part by part, so progress extends the deadline only so far.
func (a *Assembler) GetDeliveryDeadline() time.Duration {
	const maxTimeoutCount, maxDelay = 3, 3 * time.Second
	for _, proposed := range a.proposals {
		if len(proposed.Ranges) > 0 && proposed.assembly == effect.TaskPending && a.state.IsCertified(proposed.Vote.BlockHash) {
			status := a.plane.GetStatus()
			latest := proposed.ReceivedAt + min(maxTimeoutCount*status.DeliveryTimeout, maxDelay)
			return min(max(proposed.ReceivedAt, status.ArrivedAt)+status.DeliveryTimeout, latest)
		}
	}
	return 0
}

// WasBodyMissing reports whether dissemination failed to deliver a certified block of the current height.
func (a *Assembler) WasBodyMissing() bool { return a.bodyPull.nextAt != 0 }

// HandleBody accepts the block of the leading certificate.
func (a *Assembler) HandleBody(message wire.Body) effect.List {
	if certificate := a.state.LeadingCertificate(); certificate != nil && certificate.Ballot().BlockHash == message.Header.ComputeHash() {
		return effect.List{Assembled{Block: message.Block}}
	}
	return nil
}
