package batch

import (
	"testing"

	"nerova.example/ledger/protocol"
)

func TestInterruptedBatchContinuesWithOtherSigners(t *testing.T) {
	f, rows := newFixture(t), []string{"1", "2", "3"}
	f.useLabel("january")
	f.requirePaidOnce(rows[:1]...)
	keys := []*protocol.PrivateKey{protocol.GenerateKey(), protocol.GenerateKey()}
	f.options.Signers = protocol.ListPublicKeys(keys)
	f.options.SignBody = func(body protocol.Body) (*protocol.Transaction, error) { return body.Sign(keys...) }
	f.requirePaidOnce(rows...)
}

func TestPendingRowOfOtherSignersIsAwaited(t *testing.T) {
	f, key := newFixture(t), protocol.GenerateKey()
	pending := f.leaveUnknown("1")
	f.options.Signers = []protocol.PublicKey{key.PublicKey()}
	f.options.SignBody = func(body protocol.Body) (*protocol.Transaction, error) { return body.Sign(key) }
	// The run reports progress when it starts to wait for the blocks.
	f.options.ReportProgress = func(string) { f.admitTransaction(pending) }
	f.requirePaidOnce("1")
}
