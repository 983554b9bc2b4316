package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// recordingReader counts three leaves for each transaction, as a payment with an ID has.
type recordingReader struct {
	capacity int
	heights  []uint64
}

func (r *recordingReader) GetReadAheadCapacity() int { return r.capacity }

func (r *recordingReader) ReadAhead(_ *rules.System, blocks []*protocol.Block) (leafCount int) {
	for _, block := range blocks {
		r.heights, leafCount = append(r.heights, block.Header.Height), leafCount+3*len(block.Transactions)
	}
	return leafCount
}

func TestReadAheadReadsEachBlockOnceWithinTheCapacity(t *testing.T) {
	var verified []chain.CertifiedBlock
	for height := range uint64(10) {
		block := &protocol.Block{Header: protocol.Header{Height: height + 1}, Transactions: make(protocol.Transactions, readAheadTransactionCount)}
		verified = append(verified, chain.CertifiedBlock{Block: block})
	}
	reader := &recordingReader{}
	r := readAhead{target: reader}
	runUntilIdle := func(executingHeight uint64) {
		for isIdle := false; !isIdle; {
			tasks := r.startTasks(nil, executingHeight, verified[executingHeight-1:])
			require.LessOrEqual(t, len(tasks), maxReadAheadTaskCount)
			for _, task := range tasks {
				require.NoError(t, task.(effect.Run).Work())
				task.(effect.Run).Done(0)
			}
			isIdle = len(tasks) == 0
		}
	}
	runUntilIdle(1)
	require.Empty(t, reader.heights, "a state without direct I/O has no capacity")

	reader.capacity = 4 * 3 * readAheadTransactionCount
	runUntilIdle(1)
	require.Equal(t, []uint64{2, 3, 4, 5}, reader.heights)
	r.finishHeight(3)
	runUntilIdle(4)
	require.Equal(t, []uint64{2, 3, 4, 5, 6, 7}, reader.heights)
}
