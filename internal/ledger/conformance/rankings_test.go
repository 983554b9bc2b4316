package conformance

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
)

// The sample in config.json has one validator set, which does not exercise every criterion of the regional ranking.
func TestRankingsOfVersion6AreFrozen(t *testing.T) {
	const maxValidatorCount = 9
	schedule, g := release.ListDefinitions()[5].Config.Election, &generator{random: rand.NewPCG(6, 0)}
	var keys [maxValidatorCount]protocol.PublicKey
	for index := range keys {
		keys[index] = derivePublicKey(index)
	}
	regionNames, digest := []string{"", "a", "b", "c"}, sha256.New()
	for height := range uint64(1000) {
		members, proposers := make([]protocol.Validator, 1+g.drawIndex(maxValidatorCount)), &election.Record{}
		names := make([]string, len(members))
		for index := range members {
			members[index] = protocol.Validator{PublicKey: keys[index], Power: uint64(1 + g.drawIndex(3)), Operator: fmt.Sprint(g.drawIndex(3))}
			names[index] = regionNames[g.drawIndex(len(regionNames))]
		}
		for range g.drawIndex(4) {
			startHeight := height - min(height, 2) + uint64(g.drawIndex(4))
			proposers.Suspensions = append(proposers.Suspensions, election.Suspension{
				Proposer: keys[g.drawIndex(maxValidatorCount)], StartHeight: startHeight, EndHeight: startHeight + uint64(1+g.drawIndex(4)), EndMs: uint64(1 + g.drawIndex(3)),
			})
		}
		validators, err := protocol.NewValidatorSet(members)
		require.NoError(t, err)
		membership := election.Membership{Validators: validators, Regions: protocol.NewRegions(names, regionNames[1:1+g.drawIndex(len(regionNames))])}
		for _, round := range []uint32{0, 1, 3, 4} {
			fmt.Fprintln(digest, slices.Collect(schedule.RankProposers(membership, proposers, height, round).All))
		}
	}
	require.Equal(t, "c0b810ac7ed6babc347f1d510b906857f7b7da19fa0e2bfc289a139084905f86", fmt.Sprintf("%x", digest.Sum(nil)))
}
