package replica

import (
	"cmp"
	"time"

	"nerova.example/ledger/internal/consensus/readiness"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

// SharedSigner is a signer that may have passed to another node, which this one learns only by asking.
type SharedSigner interface {
	// Confirm calls action on the event loop, once a request that begins after this call has found
	// that no other node has the signer. It may never call it.
	Confirm(action func())
}

// confirmSigner calls claim once this node's head and record are known to have bounded the key's votes at a time after this call.
// An unsigned message that tells a peer so must be built in claim: a node that has been replaced may be far behind its successor.
func (r *Replica) confirmSigner(claim func()) {
	if r.config.SharedSigner == nil {
		claim()
		return
	}
	r.config.SharedSigner.Confirm(func() { r.finishTask(claim) })
}

// performClaims is confirmSigner for messages that are already built. If no other node has the signer later, none had it then.
func (r *Replica) performClaims(effects effect.List) {
	for _, requested := range effects {
		if send, isSend := requested.(effect.Send); isSend {
			r.confirmSigner(func() { r.perform(effect.List{send}) })
		} else {
			r.perform(effect.List{requested})
		}
	}
}

// RecordConfirmation reports that no other node had the shared signer at confirmedAt.
func (r *Replica) RecordConfirmation(confirmedAt time.Duration) {
	r.prober.SetOwnConfirmation(confirmedAt)
}

// Activity is what a standby needs to know of the node that it would replace.
type Activity struct {
	// IsRecordConfirmed means that the handshake has ended, and that the signer has any fence from it.
	IsRecordConfirmed bool
	IsProposing       bool
	// ParkingPeerCount counts the validators with a direct session that would accept a standby.
	ParkingPeerCount int
}

// DescribeActivity returns the current Activity.
func (r *Replica) DescribeActivity() Activity {
	activity := Activity{
		IsRecordConfirmed: r.guard.IsComplete() && r.signing.IsFenceDurable(), IsProposing: r.pacemaker.IsProposer() || r.pacemaker.IsNextProposer(),
	}
	for _, key := range r.current.OtherKeys() {
		if info, _ := r.environment.GetPeerInfo(key); info.Capabilities.Contains(transport.CapabilityStandby) {
			activity.ParkingPeerCount++
		}
	}
	return activity
}

// SetHandover ends this node's offer to propose after the next height, so that its standby takes over between two turns, or renews it.
func (r *Replica) SetHandover(isExpected bool) {
	if !isExpected {
		r.handoverHeight = 0
	} else if r.handoverHeight == 0 {
		r.handoverHeight = r.next.Height()
		r.requestAdvance()
	}
}

// SetMaxSignalVersion holds back the readiness signal for the versions after limit. Zero restores Config.MaxSignalVersion.
func (r *Replica) SetMaxSignalVersion(limit protocol.Version) {
	versions := readiness.ListVersions(r.config.Chain.Registry().Supported(), cmp.Or(limit, r.config.MaxSignalVersion), r.head.System.Version)
	r.signaler.SetVersions(versions)
	r.perform(r.table.SetVersions(versions))
}
