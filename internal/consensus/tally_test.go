package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func searchHighestRound(tally *timeoutTally, minRound, roundCount uint32, isEnough func(uint64) bool) (highestRound uint32, found bool) {
	for round := minRound; round < roundCount; round++ {
		var power uint64
		for index := range tally.validators.Len() {
			if tally.hasTimedOut(index, round) {
				power += tally.validators.At(index).Power
			}
		}
		if isEnough(power) {
			highestRound, found = round, true
		}
	}
	return highestRound, found
}

func TestHighestTimedOutRoundMatchesASumOverAllValidators(t *testing.T) {
	const validatorCount, roundCount = 7, 6
	var members []protocol.Validator
	for index := range validatorCount {
		members = append(members, protocol.Validator{PublicKey: protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)}).PublicKey(), Power: uint64(1 + index), Operator: "operator"})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	for seed := range uint64(50) {
		random, tally := rand.New(rand.NewPCG(seed, 0)), timeoutTally{validators: validators, endedRounds: make([]uint64, validatorCount)}
		for range 30 {
			tally.add(protocol.Vote{Ballot: protocol.Ballot{Round: random.Uint32N(roundCount)}, ValidatorIndex: uint16(random.IntN(validatorCount))})
			for _, isEnough := range []func(uint64) bool{validators.ExceedsOneThird, validators.IsQuorum} {
				minRound := random.Uint32N(roundCount)
				expectedRound, isExpected := searchHighestRound(&tally, minRound, roundCount, isEnough)
				round, found := tally.findHighestRound(minRound, isEnough)
				require.Equal(t, isExpected, found, "seed %d", seed)
				require.Equal(t, expectedRound, round, "seed %d", seed)
			}
		}
	}
}
