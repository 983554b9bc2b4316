package execution

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// Each failed round of a height adds a block without a certificate. The test shares one payload, where a node has one for each block.
func TestCandidateBlocksFitTheHeap(t *testing.T) {
	body := protocol.Body{Signers: []protocol.PublicKey{{}}, Payload: make([]byte, protocol.MaxTransactionSize/2)}
	transaction, err := body.AttachSignatures(protocol.Signature{})
	require.NoError(t, err)
	transactions := slices.Repeat(protocol.Transactions{transaction}, (36<<20)/len(transaction.Bytes()))
	heapSize, blockSize := memorybudget.ComputeHeapSize(), int64(transactions.ComputeSize())
	n := consensustest.NewNode(t)
	pipeline := NewPipeline(n.Chain, nil, n.Logger)
	pipeline.BeginHeight(n.Chain.Head(), n.Machine)
	for round := range uint64(heapSize/blockSize + 1) {
		pipeline.AddBlock(n.Now, &protocol.Block{Header: protocol.Header{Height: 1, TimeMs: consensustest.GenesisTimeMs + 1 + round}, Transactions: transactions})
	}

	retainedSize := int64(len(slices.Collect(pipeline.Candidates))) * blockSize
	require.Positive(t, retainedSize)
	knownissue.ExpectFailure(t, "the candidates exceed the heap", func(t require.TestingT) {
		require.Less(t, retainedSize, heapSize, "the candidates exceed the heap")
	})
}
