package rules

import (
	"slices"

	"nerova.example/ledger/protocol"
)

// Readiness is the progress toward the next protocol version. It is for reports
// only: execution uses MeetsReadinessThreshold.
type Readiness struct {
	// Tally is that of the rules digest with the most power. Without a signal, its digest is zero.
	Tally
	// RequiredPower is the least power that schedules the version.
	RequiredPower, TotalPower uint64
}

// SummarizeReadiness returns the readiness of NextValidators for the next version.
func (s *System) SummarizeReadiness() Readiness {
	leading := Tally{VersionDigest: protocol.VersionDigest{Version: s.Version + 1}}
	for _, tally := range s.TallySignals(leading.Version) {
		if tally.Power > leading.Power {
			leading = tally
		}
	}
	totalPower, denominator := s.NextValidators.TotalPower(), s.Parameters.ReadinessDenominator
	requiredPower := (totalPower*s.Parameters.ReadinessNumerator + denominator - 1) / denominator
	return Readiness{Tally: leading, RequiredPower: requiredPower, TotalPower: totalPower}
}

// SignalState is a validator's committed readiness for one version.
type SignalState string

// The values of SignalState.
const (
	SignalReady   SignalState = "ready"
	SignalMissing SignalState = "missing"
	// SignalMismatched means that the signal lists the version with another rules digest.
	SignalMismatched SignalState = "mismatched"
)

// ClassifySignal compares the committed signal of validator with target.
func (s *System) ClassifySignal(validator protocol.PublicKey, target protocol.VersionDigest) SignalState {
	hasTargetVersion := func(entry protocol.VersionDigest) bool { return entry.Version == target.Version }
	switch signal, _ := s.FindSignal(validator); {
	case signal.Includes(target):
		return SignalReady
	case slices.ContainsFunc(signal.Versions, hasTargetVersion):
		return SignalMismatched
	default:
		return SignalMissing
	}
}

// FindSpacePause reports whether validators with more than a third of the power signal low disk
// space, so that payments must pause. Before protocol version 6, the state does not know.
func (s *System) FindSpacePause() (isPaused, isKnown bool) {
	var power uint64
	for index := range s.NextValidators.Len() {
		validator := s.NextValidators.At(index)
		if signal, _ := s.FindSignal(validator.PublicKey); signal.IsSpaceLow {
			power += validator.Power
		}
	}
	return s.NextValidators.ExceedsOneThird(power), s.Version >= protocol.Signal{IsSpaceLow: true}.Format().Version
}
