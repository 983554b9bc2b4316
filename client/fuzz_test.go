package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// newFuzzFixture returns a client of a network whose block 1 holds transactions
// and gives the account of requireBalance a balance of 7.
func newFuzzFixture(f *testing.F) (ledger *Client, transactions protocol.Transactions) {
	c := newCluster(f, 1)
	ledger, transactions = c.newClient(Config{}), c.SignTransfers(3)
	results := submitAll(f.Context(), ledger, transactions)
	c.waitForPending(0, 3)
	c.commitBalance(7)
	c.requireReceipts(results, c.GenesisCommittee)
	return ledger, transactions
}

// fuzzResponse passes corrupted copies of a valid response to verify, which
// asserts that whatever it accepts is true. The input is an edit, because each
// fuzzing process has its own keys.
func fuzzResponse[T proto.Message](f *testing.F, valid T, verify func(*testing.T, T) error) {
	encoded, err := proto.Marshal(valid)
	require.NoError(f, err)
	f.Add(uint16(0), uint16(0), []byte{})
	for offset := 0; offset < len(encoded); offset += 7 {
		f.Add(uint16(offset), uint16(1), []byte{0x55})
	}
	f.Fuzz(func(t *testing.T, offset, removedCount uint16, inserted []byte) {
		start := int(offset) % len(encoded)
		edited := append(append(encoded[:start:start], inserted...), encoded[min(start+int(removedCount), len(encoded)):]...)
		response := proto.CloneOf(valid)
		if proto.Unmarshal(edited, response) != nil {
			return
		}
		if err := verify(t, response); proto.Equal(valid, response) {
			require.NoError(t, err)
		}
	})
}

func FuzzVerifyOutcomes(f *testing.F) {
	ledger, transactions := newFuzzFixture(f)
	source, id := ledger.endpoints[0], transactions[1].ID()
	valid, err := source.service.WaitForReceipts(f.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: []string{id.String()}})
	require.NoError(f, err)
	expected, err := ledger.WaitForReceipt(f.Context(), id)
	require.NoError(f, err)
	fuzzResponse(f, valid.GetOutcomes(), func(t *testing.T, outcomes *nerovav1.Outcomes) error {
		stream := &settleStream{dispatcher: ledger.dispatcher, endpoint: source}
		answers, err := stream.verifyOutcomes(t.Context(), outcomes)
		for _, answer := range answers {
			if answer.receipt != nil {
				require.Equal(t, expected, answer.receipt)
			}
		}
		return err
	})
}

func FuzzVerifyState(f *testing.F) {
	ledger, _ := newFuzzFixture(f)
	source, address := ledger.endpoints[0], protocol.Address{1}
	valid, err := source.service.GetBalance(f.Context(), &nerovav1.GetBalanceRequest{Address: address.String()})
	require.NoError(f, err)
	fuzzResponse(f, valid.GetProof(), func(t *testing.T, proof *nerovav1.StateProof) error {
		value, _, err := ledger.verifier.verifyState(t.Context(), source, proof, protocol.ComputeBalanceKey(address, 0), 1)
		if err != nil {
			return err
		}
		amount, err := protocol.DecodeBalance(value)
		require.Equal(t, protocol.NewAmount(7), amount)
		return err
	})
}

func FuzzVerifyBlock(f *testing.F) {
	ledger, transactions := newFuzzFixture(f)
	source := ledger.endpoints[0]
	call, err := source.service.StreamBlocks(f.Context(), &nerovav1.StreamBlocksRequest{ToHeight: 1})
	require.NoError(f, err)
	require.True(f, call.Receive())
	fuzzResponse(f, call.Msg(), func(t *testing.T, message *nerovav1.StreamBlocksResponse) error {
		block, err := (&blockStream{client: ledger, remaining: BlockRange{From: 1}}).verifyBlock(t.Context(), source, message)
		if err == nil {
			require.Equal(t, transactions, block.Transactions)
			require.Equal(t, protocol.Result{ID: transactions[2].ID()}, block.Results[2])
		}
		return err
	})
}
