package conformance

import (
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// findValidatorKey returns the private key of the validator at index of the latest set.
func (s *scenario) findValidatorKey(index int) *protocol.PrivateKey {
	const maxKeyIndex = 100
	for keyIndex := range maxKeyIndex {
		if key := DeriveValidatorKey(keyIndex); key.PublicKey() == s.System.NextValidators.At(index).PublicKey {
			return key
		}
	}
	s.t.Fatalf("validator %d has none of the first %d derived keys", index, maxKeyIndex)
	return nil
}

func runProposerReports(s *scenario) {
	validators := s.System.NextValidators
	report := protocol.ProposerReport{Height: s.Header.Height, Proposer: validators.At(validators.Len() - 1).PublicKey}
	s.addTransaction(protocol.ResultUnauthorized, report, DeriveAccountKey(0))
	s.addTransaction(protocol.ResultSucceeded, protocol.ProposerReport{Height: s.Header.Height + 2, Proposer: report.Proposer}, s.findValidatorKey(0))
	s.addTransaction(protocol.ResultSucceeded, protocol.ProposerReport{Height: report.Height}, s.findValidatorKey(0))
	s.commitBlock("reports by or about an outsider, and of a later height")
	require.Nil(s.t, s.System.Proposers)

	for level, expectedTurns := range []int{16, 64} {
		report.Height = s.Header.Height + 1
		var power uint64
		for index := validators.Len() - 1; index >= 0; index-- {
			s.addTransaction(protocol.ResultSucceeded, report, s.findValidatorKey(index))
			s.addTransaction(protocol.ResultSucceeded, report, s.findValidatorKey(index))
			s.commitBlock("a report and its repetition")
			power += validators.At(index).Power
			require.Equal(s.t, 2*power > validators.TotalPower(), len(s.System.Proposers.Suspensions) == level+1)
		}
		suspension := s.System.Proposers.Suspensions[level]
		require.Equal(s.t, uint64(expectedTurns*validators.Len()), suspension.EndHeight-suspension.StartHeight)
		for s.Header.Height+1 < suspension.StartHeight {
			s.addTransaction(protocol.ResultSucceeded, report, s.findValidatorKey(0))
			s.commitBlock("a report of a turn before the suspension")
		}
		require.Empty(s.t, s.System.Proposers.Reports)
	}
}
