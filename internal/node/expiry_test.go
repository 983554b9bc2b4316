package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

func TestOnlyTheValidatorSubmitsAnExpiry(t *testing.T) {
	t.Parallel()
	n := startTestNodeAtVersion(t, int(record.Version))
	payer, amount := n.key.PublicKey().Address(), protocol.NewAmount(1)
	n.requireSuccess(n.submitBytes(n.signOperation(protocol.Mint{To: payer, Amount: amount}, n.key, time.Minute).Bytes()))
	terms := hold.Terms{DeadlineMs: uint64(time.Now().UnixMilli()) + 10_000, DurationMs: 10_000, Payee: protocol.Address{1}, Amount: amount}
	reserve := hold.Reserve{Terms: terms, Details: record.Details{ID: "order-1"}}
	n.requireSuccess(n.submitBytes(n.signOperation(reserve, n.key, time.Minute).Bytes()))
	premature := n.signOperation(hold.Expire{Hold: reserve.BuildHold(payer)}, protocol.GenerateKey(), 298*time.Second)
	outcome := n.submitBytes(premature.Bytes())
	n.requireRefusal(protocol.RefusalPermissionDenied, outcome)
	require.Contains(t, outcome.Refusal.Message, "only validators")
}
