package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

// countOutcomes submits encoded until no entry is pending, and counts the result and refusal codes.
func (n *limitedNode) countOutcomes(encoded [][]byte) map[string]int {
	counts, service := map[string]int{}, n.newGRPCClient()
	for len(encoded) > 0 {
		response, err := service.SubmitBatch(n.t.Context(), &nerovav1.SubmitBatchRequest{Transactions: encoded})
		require.NoError(n.t, err)
		for _, block := range response.GetOutcomes().GetBlocks() {
			for _, receipt := range block.GetReceipts() {
				counts[receipt.GetResultCode()]++
			}
		}
		for _, refusal := range response.GetOutcomes().GetRefusals() {
			counts[refusal.GetCode()]++
		}
		var pending [][]byte
		for _, index := range response.GetPendingEntryIndexes() {
			pending = append(pending, encoded[index])
		}
		encoded = pending
	}
	return counts
}

func TestDefaultGRPCClientReadsTheOutcomesOfTheLargestBatch(t *testing.T) {
	t.Parallel()
	n := startLimitedNode(t)
	require.Equal(t, map[string]int{"succeeded": 10_000}, n.countOutcomes(n.signTransfers(10_000)))
}

func TestCircularSettlementsCreateFewBalances(t *testing.T) {
	t.Parallel()
	const settlementCount = 1000
	n, funded, empty := startLimitedNode(t), loadgen.DeriveKey(1), loadgen.DeriveKey(2)
	signCycles := func(known *protocol.PrivateKey, count int) (encoded [][]byte) {
		for range count {
			keys, cycle := []*protocol.PrivateKey{known}, settlement.Settlement{}
			for len(keys) < settlement.MaxLegs {
				keys = append(keys, protocol.GenerateKey())
			}
			for index, key := range keys {
				next := keys[(index+1)%len(keys)]
				cycle.Legs = append(cycle.Legs, settlement.Leg{From: key.PublicKey().Address(), To: next.PublicKey().Address(), Amount: protocol.NewAmount(1)})
			}
			encoded = append(encoded, n.signOperation(cycle, keys...).Bytes())
		}
		return encoded
	}
	spendAll := n.signOperation(protocol.Transfer{To: funded.PublicKey().Address(), Amount: testAccounts.InitialBalance}, empty)
	require.Equal(t, map[string]int{"succeeded": 1}, n.countOutcomes([][]byte{spendAll.Bytes()}))
	// The receipt precedes the commit, and admission reads the committed state. A read waits for that commit.
	balance, err := n.newGRPCClient().GetBalance(t.Context(), &nerovav1.GetBalanceRequest{Address: empty.PublicKey().Address().String()})
	require.NoError(t, err)
	require.Equal(t, "0", balance.GetAmount())
	require.Equal(t, map[string]int{"unknown_sender": 10}, n.countOutcomes(signCycles(empty, 10)))

	// Each creates 15 balances. The burst is 2,000, and a slow machine adds 100 for each second of admission.
	counts := n.countOutcomes(signCycles(funded, settlementCount))
	require.Equal(t, settlementCount, counts["succeeded"]+counts["overloaded"], counts)
	require.GreaterOrEqual(t, counts["succeeded"], 2000/15)
	require.Less(t, counts["succeeded"], settlementCount/2)
}
