package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func TestUnavailableNodeReportsThatItHoldsATransaction(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	n.stop()
	var err error
	n.Node, err = Open(n.options)
	require.NoError(t, err)
	defer n.Close()
	held, other := n.signMint(time.Minute), n.signMint(time.Minute)
	var hints sigverify.Hints
	require.NoError(t, n.pool.AddWithPriority(held, hints, false))

	var wasAdmitted []bool
	deliver := func(outcomes []nodeinfo.Outcome) {
		for _, outcome := range outcomes {
			require.Equal(t, protocol.RefusalUnavailable, outcome.Refusal.Code)
			wasAdmitted = append(wasAdmitted, outcome.WasAdmitted)
		}
	}
	n.Submit([][]byte{held.Bytes(), other.Bytes()}, deliver, nodeinfo.SubmitOptions{})
	n.Watch([]protocol.TransactionID{held.ID(), other.ID()}, deliver, nil)
	require.Equal(t, []bool{true, false, true, false}, wasAdmitted)
}
