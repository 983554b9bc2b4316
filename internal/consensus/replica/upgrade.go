package replica

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// signalValidityMs is the lifetime of a readiness transaction, after which a new one is sent.
const signalValidityMs = 60_000

// listSignaledVersions returns the supported versions that the operator does not hold back.
func (r *Replica) listSignaledVersions() []protocol.VersionDigest {
	return slices.DeleteFunc(slices.Clone(r.config.Chain.Registry().Supported()), func(entry protocol.VersionDigest) bool {
		return r.config.MaxSignalVersion != 0 && entry.Version > max(r.config.MaxSignalVersion, r.head.System.Version)
	})
}

// advanceSignal keeps this validator's committed readiness equal to what the
// running process supports, so a downgrade withdraws the signal.
func (r *Replica) advanceSignal() {
	if !r.current.machine.IsVoting() || r.current.isCommitting || r.table.IsDraining() {
		return
	}
	versions := r.self.Status().Versions
	committed, exists := r.head.System.FindSignal(r.self.Key())
	hasNothingToSignal := !exists && versions[len(versions)-1].Version <= r.head.System.Version
	if hasNothingToSignal || slices.Equal(committed.Versions, versions) || r.config.Pool.Contains(r.signalID) {
		return
	}
	// The local clock is not used: an expiry far ahead would keep the signal pending, and so prevent the next one.
	expiryMs := r.head.Header.TimeMs + signalValidityMs
	signal := protocol.Signal{Counter: committed.Counter + 1, Versions: versions}
	transaction, err := protocol.NewBody(r.genesis, expiryMs, r.config.Nonce, signal, r.self.Key()).Sign(r.config.Key)
	if err != nil {
		panic(fmt.Sprintf("replica: own readiness signal is malformed: %v", err))
	}
	if r.config.Pool.Add(transaction, nil) == nil {
		r.signalID = transaction.ID()
	}
}

// isReadyForDueUpgrade reports whether the validator's running process supports
// the exact rules that the current height may confirm.
func (r *Replica) isReadyForDueUpgrade(validator *peer) bool {
	due, isDue := r.head.System.FindDueUpgrade(r.current.Height())
	return isDue && slices.Contains(validator.Status().Versions, due)
}

// chooseNextVersion confirms a due upgrade only while the threshold of power is
// live and ready now; committed signals may predate a rollback. After a failed
// round it does not confirm, so that the height commits under unchanged rules.
func (r *Replica) chooseNextVersion() protocol.Version {
	h, system := r.current, r.head.System
	if h.machine.Round() > 0 || !r.isReadyForDueUpgrade(r.self) {
		return system.Version
	}
	readyPower := h.SumPower(func(index int) bool {
		return h.IsVotingSteadily(index) && r.isReadyForDueUpgrade(h.peers[index])
	})
	if !system.MeetsReadinessThreshold(readyPower) {
		return system.Version
	}
	due, _ := system.FindDueUpgrade(h.Height())
	return due.Version
}
