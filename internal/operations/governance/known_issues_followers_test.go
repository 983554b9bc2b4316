package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// Each member of the new set is a follower whose only link is to the outgoing validator.
func TestLastApprovalNeedsLinksWithinAQuorumOfFollowers(t *testing.T) {
	members := newEqualPowerState(t, 4).Validators.Validators()
	outgoing := &nerovav1.GetStatusResponse{PublicKey: protocol.PublicKey{1}.String(), IsCurrent: true, Mode: "voting", Power: 10}
	for _, member := range members {
		outgoing.Peers = append(outgoing.Peers, &nerovav1.Peer{PublicKey: member.PublicKey.String(), IsConnected: true, CanSign: true, Height: 1})
	}

	err := Observation{Statuses: []*nerovav1.GetStatusResponse{outgoing}, IsLastApproval: true}.CheckLiveQuorum(members)
	knownissue.ExpectFailure(t, "a set without links is approved", func(t require.TestingT) {
		require.Error(t, err, "a set without links is approved")
	})
}
