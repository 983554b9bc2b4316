package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestRemovalOfTheOnlyRelayIsRefused(t *testing.T) {
	relay := &nerovav1.GetStatusResponse{PublicKey: protocol.GenerateKey().PublicKey().String(), IsCurrent: true}
	var members []protocol.Validator
	for _, operator := range []string{"alpha", "bravo"} {
		key := protocol.GenerateKey().PublicKey()
		members = append(members, protocol.Validator{PublicKey: key, Operator: operator, Power: 1})
		relay.Peers = append(relay.Peers, &nerovav1.Peer{PublicKey: key.String(), Power: 1, IsLive: true, CanRelay: true})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	require.NoError(t, CheckLiveQuorum(validators, []*nerovav1.GetStatusResponse{relay}, 0))

	relay.Peers[0].MissingLinks = []uint32{1}
	alpha := &nerovav1.GetStatusResponse{PublicKey: members[0].PublicKey.String(), IsCurrent: true, Peers: []*nerovav1.Peer{
		{PublicKey: members[1].PublicKey.String(), Power: 1, IsLive: true, CanRelay: true, Relays: []string{relay.GetPublicKey()}},
	}}
	for _, status := range []*nerovav1.GetStatusResponse{relay, alpha} {
		require.ErrorContains(t, CheckLiveQuorum(validators, []*nerovav1.GetStatusResponse{status}, 0), "only power 1 of 2")
	}
}
