package voting

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// regionalSet is a set as validator 0 knows it. All of its members offer to propose.
type regionalSet struct {
	table      *peers.Table
	membership election.Membership
}

func (*regionalSet) GetPeerInfo(protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{Capabilities: wire.GetCapabilities(release.Number)}, true
}

// newRegionalSet puts the validators into regionCount regions in turn. With zero, they have none.
func newRegionalSet(t *testing.T, validatorCount, regionCount int, blockInterval time.Duration) *regionalSet {
	var members []protocol.Validator
	var names []string
	for index := range validatorCount {
		key := protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index), byte(index >> 8)}).PublicKey()
		members = append(members, protocol.Validator{PublicKey: key, Power: 1, Operator: "operator"})
		if regionCount > 0 {
			names = append(names, fmt.Sprint("region-", index%regionCount))
		}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	s := &regionalSet{membership: election.Membership{Validators: validators, Regions: protocol.NewRegions(names, nil)}}
	s.table = peers.NewTable(validators.At(0).PublicKey, release.Number, nil, s)
	s.table.SetBlockInterval(blockInterval)
	for _, member := range validators.Validators() {
		s.table.HandleSession(member.PublicKey, true)
		s.table.HandleStatus(0, s.table.RegisterPeer(member.PublicKey), wire.Status{ProposeFrom: 1, ProposeUntil: peers.NoProposeLimit})
	}
	return s
}

// beginHeight records a vote at the parent height of each validator for which hasVoted holds.
func (s *regionalSet) beginHeight(height uint64, hasVoted func(validatorIndex int) bool) *peers.View {
	view := s.table.NewMembershipView(height, s.membership)
	for index := range view.Len() {
		if hasVoted(index) {
			s.table.RecordVote(view.At(index), protocol.Ballot{Height: height - 1, Type: protocol.VotePrevote})
		}
	}
	return view
}

func isAnyValidator(int) bool { return true }

func TestCollectorsFollowTheSetItsRegionsAndTheInterval(t *testing.T) {
	const short = 100 * time.Millisecond
	for _, example := range []struct {
		validatorCount, regionCount      int
		blockInterval                    time.Duration
		expectedCount, expectedGroupSize int
	}{
		{4, 2, short, 0, 0}, {31, 5, short, 0, 0}, {150, 5, time.Second, 0, 0}, {150, 5, 750 * time.Millisecond, 0, 0},
		{150, 5, 745 * time.Millisecond, 10, 30}, {150, 1, short, 6, 50}, {150, 12, short, 24, 13}, {32, 5, short, 10, 7},
		{150, 0, short, 24, 0}, {150, 150, short, 24, 0},
		{1000, 5, time.Second, 39, 0}, {1000, 0, time.Second, 39, 0},
	} {
		assigned := assignCollectors(newRegionalSet(t, example.validatorCount, example.regionCount, example.blockInterval).beginHeight(10, isAnyValidator))
		require.Len(t, assigned.collectors, example.expectedCount, "%+v", example)
		require.Len(t, assigned.group, example.expectedGroupSize, "%+v", example)
	}
}

func TestLargeSetHasTheSameCollectorsBeforeAnyPeerConnects(t *testing.T) {
	s := newRegionalSet(t, 300, 5, time.Second)
	expectedKeys := listKeys(assignCollectors(s.beginHeight(10, isAnyValidator)).collectors)
	require.NotEmpty(t, expectedKeys)

	started := peers.NewTable(s.membership.Validators.At(1).PublicKey, release.Number, nil, s)
	require.ElementsMatch(t, expectedKeys, listKeys(assignCollectors(started.NewMembershipView(10, s.membership)).collectors))
}

func TestEveryPairOfAGroupServesEquallyOften(t *testing.T) {
	const groupSize = 8
	s := newRegionalSet(t, 5*groupSize, 5, 100*time.Millisecond)
	pairs := map[[2]*peers.Peer]bool{}
	for height := range uint64(groupSize * (groupSize - 1)) {
		pairs[[2]*peers.Peer(assignCollectors(s.beginHeight(10+height, isAnyValidator)).groupCollectors)] = true
	}
	require.Len(t, pairs, groupSize*(groupSize-1))
}

func TestOnlyVotingValidatorsCollect(t *testing.T) {
	s := newRegionalSet(t, 40, 5, 100*time.Millisecond)
	// Region 1 has no voter, and region 2 has one.
	hasVoted := func(index int) bool { return index%5 != 1 && (index%5 != 2 || index == 2) && index != 5 }
	for height := uint64(10); height < 30; height++ {
		view := s.beginHeight(height, hasVoted)
		collectors := assignCollectors(view).collectors
		require.Len(t, collectors, 7)
		for _, member := range collectors {
			index, _ := view.FindIndex(member)
			require.True(t, hasVoted(index), "validator %d at height %d", index, height)
		}
	}
}
