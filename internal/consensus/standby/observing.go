package standby

import (
	"errors"
	"time"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
)

// upstreamTimeout is how long a standby without its signer tries the validators, or its partner, before the other.
const upstreamTimeout = 3 * time.Second

// observingState fences every height. A replica with it signs no ballot, takes no vote of its key for a forgotten one, and never counts itself.
var observingState = signer.State{HasRecord: true, Record: signer.Record{FenceHeight: 1 << 62}}

// selectUpstream follows each poll. A standby that reaches neither the signer nor a current partner observes the validators
// itself, until the next reply, which precedes any grant. Its sessions rest on a delegation, so the peers close them for a
// partner that does reach the signer. It runs a validator's replica, because validators accept no follower under their keys.
func (s *Supervisor) selectUpstream() {
	now, isObserving := s.host.Now(), s.role.isObserving
	switch {
	case s.role.isActive() || !errors.Is(s.pollErr, signer.ErrUnavailable):
		isObserving = false
	case now < s.published.CurrentUntil || s.current.isHalted() || s.drainAt != 0:
	case !s.isPartnerConnected():
		isObserving = true
	case !s.config.IsFirst:
		isObserving = false
	case now >= s.upstreamSelectedAt+upstreamTimeout && s.current.availability.Mode != nodeinfo.ModeCatchingUp:
		isObserving = !isObserving
	}
	if isObserving == s.role.isObserving {
		return
	}
	if s.role, s.upstreamSelectedAt = (role{isObserving: isObserving}), now; !isObserving {
		s.host.SetRole(transport.RoleStandby)
	}
	s.host.RequestAdvance()
}
