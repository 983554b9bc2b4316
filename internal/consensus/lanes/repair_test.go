package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

func TestSuspendedRepairsRequestNothingUntilTheyResume(t *testing.T) {
	const downloading = 7
	n := newRegionalNetwork(t)
	n.planes[downloading].SuspendRepairs(n.now, true)
	n.isDropped = func(sent envelope) bool { return sent.to == downloading && sent.message.Kind() == wire.KindBatch }
	n.submitTransfers(2, 1)
	n.runFor(100 * time.Millisecond)
	n.isDropped = func(envelope) bool { return false }
	n.submitTransfers(2, 1)
	n.runFor(time.Second)
	isRequest := func(sent envelope) bool {
		return sent.from == downloading && sent.message.Kind() == wire.KindBatchRequest
	}
	require.False(t, slices.ContainsFunc(n.delivered, isRequest))

	n.planes[downloading].SuspendRepairs(n.now, false)
	n.perform(downloading, n.planes[downloading].Advance(n.now))
	n.runFor(time.Second)
	require.True(t, slices.ContainsFunc(n.delivered, isRequest))
	require.Empty(t, n.planes[downloading].repairer.gaps)
}
