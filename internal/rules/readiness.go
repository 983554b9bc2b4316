package rules

import "nerova.example/ledger/protocol"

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
