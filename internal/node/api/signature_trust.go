package api

import (
	"slices"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// distrustDuration bounds how often a client can make a shared batch fail, which costs about 3 ms.
const distrustDuration = time.Minute

// signatureTrust decides whether a client's small requests share signature batches with those of others.
// One invalid signature makes the node check its whole batch singly, so a client earns that with a valid request.
type signatureTrust struct {
	hasValidRequest atomic.Bool
	lastInvalidAt   atomic.Pointer[time.Time]
}

func (s *signatureTrust) permitsSharing(transactionCount int) bool {
	lastInvalidAt := s.lastInvalidAt.Load()
	return transactionCount <= nodeinfo.MaxSharedRequestSize && s.hasValidRequest.Load() && (lastInvalidAt == nil || time.Since(*lastInvalidAt) > distrustDuration)
}

func (s *signatureTrust) recordOutcomes(outcomes []nodeinfo.Outcome) {
	isInvalid := func(outcome nodeinfo.Outcome) bool {
		return outcome.Refusal != nil && outcome.Refusal.Code == protocol.RefusalInvalidSignature
	}
	if slices.ContainsFunc(outcomes, isInvalid) {
		s.lastInvalidAt.Store(new(time.Now()))
	} else if outcomes[0].Receipt != nil {
		s.hasValidRequest.Store(true)
	}
}
