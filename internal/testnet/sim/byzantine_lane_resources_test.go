package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newChainFeeder sends, once in each height, a chain of batchCount batches in a new lane to the next proposer alone.
func newChainFeeder(batchCount int) behavior {
	fedHeights := map[*process]uint64{}
	return behavior{name: "feed_chain_to_proposer", react: func(p *process, _ *host, message wire.Message) bool {
		s := p.simulation
		batch, isBatch := message.(wire.Batch)
		height := s.ledger.header.Height + 1
		if !isBatch || fedHeights[p] == height {
			return false
		}
		fedHeights[p] = height
		index, _ := s.ledger.system.Validators.FindIndex(p.host.key.PublicKey())
		header := wire.BatchHeader{Relays: batch.Relays}
		header.Lane = wire.LaneID{Term: batch.Lane.Term, Owner: uint16(index), Nonce: uint32(height)}
		for range batchCount {
			header.Sequence++
			fed := p.forgeBatch(header, batch.Transactions[:1])
			s.sendMessage(p, fed, []protocol.PublicKey{s.findFirstProposer(height).key.PublicKey()})
			header.Previous = fed.ComputeHash(s.ledger.system.Genesis)
		}
		return true
	}}
}

func TestOwnerThatFeedsLongChainsToProposersFailsNoRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newLaneScenario(t, 24*time.Second, newChainFeeder(200), falseReports)
		failedCount := 0
		s.observeBlock = func(round uint32) { failedCount += min(1, int(round)) }
		load := offerLoad(s, 100)
		load.runUntilSettled(t)
		t.Logf("p99 %s, %d failed heights", load.computeP99(0), failedCount)
		countSuspended(t, s)
		require.Zero(t, load.refusedCount)
		requireLess(t, load.computeP99(0), maxBlockGap, "p99 exceeds the limit")
		requireAtMost(t, failedCount, 0, "a round fails")
	})
}
