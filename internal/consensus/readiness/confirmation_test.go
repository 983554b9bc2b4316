package readiness_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/readiness"
	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

type unmeasuredNetwork struct{}

func (unmeasuredNetwork) GetPeerInfo(protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{}, false
}

// Validators 0 and 1 run version 2, validator 2 runs only version 1, and validator 3 is offline.
func TestConfirmationNeedsTheThresholdOfEverySet(t *testing.T) {
	const height = 10
	for name, testCase := range map[string]struct {
		currentPowers, nextPowers []uint64
		isExpected                bool
	}{
		"five sixths of both sets":              {[]uint64{1, 9, 1, 1}, []uint64{1, 4, 1}, true},
		"next set has less total power":         {[]uint64{1, 99, 1}, []uint64{1, 1, 1}, false},
		"next set gains an offline validator":   {[]uint64{1, 99, 1}, []uint64{1, 5, 1, 3}, false},
		"next set has much more total power":    {[]uint64{1, 4, 1}, []uint64{1, 99, 1}, true},
		"a quorum below the threshold is ready": {[]uint64{1, 2, 1}, []uint64{1, 2, 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			getKey := func(index int) protocol.PublicKey { return conformance.DeriveValidatorKey(index).PublicKey() }
			versions := []protocol.VersionDigest{{Version: 1}, {Version: 2}}
			table := peers.NewTable(getKey(0), 2, versions, unmeasuredNetwork{})
			newView := func(height uint64, powers []uint64) *peers.View {
				var members []protocol.Validator
				for index, power := range powers {
					members = append(members, protocol.Validator{PublicKey: getKey(index), Power: power, Operator: "operator"})
				}
				validators, err := protocol.NewValidatorSet(members)
				require.NoError(t, err)
				return table.NewView(height, validators)
			}
			current, next := newView(height, testCase.currentPowers), newView(height+1, testCase.nextPowers)
			table.BeginHeight(0, current, current.PredictNext())
			table.UpdateOffer(peers.OfferConditions{CanSign: true, IsVoting: true})
			for index := range 3 {
				if index > 0 {
					table.HandleSession(getKey(index), true)
					table.HandleStatus(0, current.At(index), wire.Status{ProposeFrom: 1, ProposeUntil: peers.NoProposeLimit, Versions: versions[:3-index]})
				}
				table.RecordVote(current.At(index), protocol.Ballot{Height: height - 1, Type: protocol.VotePrecommit})
			}
			parent := &chain.Head{System: &rules.System{
				Version: 1, Parameters: protocol.NewDefaultParameters("test"), Validators: current.Validators(), NextValidators: next.Validators(),
				Schedule: rules.Schedule{Target: versions[1], Height: height},
			}}
			parent.CertifiedHeader = &protocol.CertifiedHeader{Header: protocol.Header{Height: height - 1}}

			require.Equal(t, testCase.isExpected, readiness.ChooseNextVersion(parent, current, next, 0) == 2, "proposer")
			require.Equal(t, testCase.isExpected, readiness.AcceptsConfirmation(parent, current, next), "voter")
			require.EqualValues(t, 1, readiness.ChooseNextVersion(parent, current, next, 1))
		})
	}
}
