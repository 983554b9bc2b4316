package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// The end-to-end overload test replaces the uncongested limit, so it passes even if congestion is never detected.
func TestAdmissionLimitFallsUnderCongestionAndRecovers(t *testing.T) {
	const shareCount = initialBlockLimit / 4
	pool := mempool.New()
	r, _ := newStubReplica(t)
	r.config.Pool = pool
	r.head = &chain.Head{CertifiedHeader: &protocol.CertifiedHeader{Header: protocol.Header{TransactionCount: initialBlockLimit}}}
	commitFullBlocks := func(leftBehindCount int) (admissionLimit int) {
		for range 10 {
			r.updateAdmissionLimit(shareCount, leftBehindCount)
		}
		return pool.CountFreeSlots(false)
	}

	uncongestedLimit := commitFullBlocks(0)
	require.Equal(t, 3*initialBlockLimit, uncongestedLimit)
	require.InEpsilon(t, 3*shareCount, commitFullBlocks(shareCount), 0.01)
	require.Equal(t, uncongestedLimit, commitFullBlocks(0))
}
