package pacemaker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// recordLateDeliveries returns a Pacemaker that has received a late block from each of validatorCount proposers in turn.
func recordLateDeliveries(t *testing.T, validatorCount int) *Pacemaker {
	t.Helper()
	var members []protocol.Validator
	for index := range validatorCount {
		key := protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)})
		members = append(members, protocol.Validator{PublicKey: key.PublicKey(), Power: 1, Operator: "operator"})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	n := consensustest.NewNode(t)
	n.Next = n.Table.NewView(n.Next.Height(), validators)
	p := New(n.Logger)
	for index := range validatorCount {
		n.BeginHeight()
		p.BeginHeight(n.Now, Height{Current: n.Current, Next: n.Next, State: n.Machine, BlockInterval: time.Second})
		p.lateDeliveryHeights[n.Current.At(index)] = n.Current.Height()
	}
	return p
}

func TestSlowLinkIsRecognizedInALargeSet(t *testing.T) {
	require.True(t, recordLateDeliveries(t, 30).HasSlowLink())
	hasSlowLink := recordLateDeliveries(t, 150).HasSlowLink()
	knownissue.ExpectFailure(t, "the slow link is not recognized", func(t require.TestingT) {
		require.True(t, hasSlowLink, "the slow link is not recognized")
	})
}
