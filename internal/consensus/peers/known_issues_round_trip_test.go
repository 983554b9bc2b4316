package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// All peers confirm the height 10 of the validator, and commit two more blocks during one round trip.
func TestValidatorThatTrailsByOneRoundTripIsCurrent(t *testing.T) {
	const blockInterval = 100 * time.Millisecond
	n := newProbedNode(t, 3, 5, 0, 1, 2)
	n.receiveReplies(n.sendProbe(), 10, 0, 1, 2)
	announceHeight := func(height uint64) Availability {
		n.now += blockInterval
		for index := range 3 {
			n.table.HandleStatus(n.now, n.getPeer(index), wire.Status{Height: height, Release: 5, Versions: []protocol.VersionDigest{{}}})
		}
		n.table.Advance(n.now, true, 0)
		n.Advance(n.now, blockInterval)
		availability, _ := n.ComputeAvailability(n.now, AvailabilityConditions{SigningMode: nodeinfo.ModeVoting, BlockInterval: blockInterval, HasCommitted: true})
		return availability
	}

	require.Greater(t, announceHeight(11).CurrentUntil, n.now)
	availability := announceHeight(12)
	knownissue.ExpectFailure(t, "the validator refuses clients", func(t require.TestingT) {
		require.NotEqual(t, nodeinfo.ModeCatchingUp, availability.Mode, "the validator refuses clients")
	})
}
