package node

import (
	"testing"
	"time"

	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/protocol"
)

func TestPaymentsAreRefusedWhileTheMemoryBudgetIsExceeded(t *testing.T) {
	n := startTestNode(t)
	mint := n.signMint(time.Minute).Bytes()
	memorybudget.SetExceeded(true)
	outcome := n.submitBytes(mint)
	memorybudget.SetExceeded(false)
	n.requireRefusal(protocol.RefusalOverloaded, outcome)
	n.requireSuccess(n.submitBytes(mint))
}
