package batch

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

// hookedSigner calls beforeSigning with the index of each signature, one at a time.
type hookedSigner struct {
	protocol.Signer
	beforeSigning func(index int)
	mutex         sync.Mutex
	count         int
}

func (s *hookedSigner) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.beforeSigning(s.count)
	s.count++
	return s.Signer.SignDigest(digest)
}

func generateRows(count int) (rows []string) {
	for index := range count {
		rows = append(rows, fmt.Sprintf("row-%d;1", index))
	}
	return rows
}

func TestRerunChecksFundsBeforeSending(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("a;6", "b;6")
	f.setBalance(10)
	for _, f.options.IsDryRun = range []bool{true, false} {
		f.requireError("they need 12 EUR", "a;6", "b;6")
	}
	f.requirePayments()
	f.setBalance(12)
	f.requirePaidOnce("a;6", "b;6")
}

func TestRerunSendsNoUnknownRowAfterAConflict(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;1")
	f.leaveUnknown("a;1", "b;2")
	f.requireError(ErrConflict.Error(), "a;3", "b;2")
	f.requirePayments("a;1")
}

func TestConflictInAReceiptStopsTheLaterChunks(t *testing.T) {
	f := newFixture(t)
	other := instruction{key: deriveKey(t, "row-0"), transfer: protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}}
	transaction, err := f.options.Ledger.SignFor(f.options.Account, other.buildOperation(), f.options.Signers...)
	require.NoError(t, err)
	f.options.Signers[0] = &hookedSigner{Signer: f.options.Signers[0], beforeSigning: func(index int) {
		if index == 0 {
			f.admitTransaction(transaction)
		} else if index < initialChunkSize+100 {
			// The first chunk commits while the later ones are signed.
			time.Sleep(10 * time.Millisecond)
		}
	}}
	summary, err := f.payFile(generateRows(chunkSize + 1)...)
	require.ErrorIs(t, err, ErrConflict)
	require.Equal(t, 1, summary.ConflictCount)
	require.Less(t, len(f.paidRows), chunkSize-1)
}

func TestSlowSignerPaysAFile(t *testing.T) {
	// A signature takes 2 ms, during which block time advances by 1 s.
	const signingTime, signingTimeMs = 2 * time.Millisecond, 1000
	f, rows := newFixture(t), generateRows(300)
	var elapsedMs atomic.Uint64
	f.options.Signers[0] = &hookedSigner{Signer: f.options.Signers[0], beforeSigning: func(int) {
		time.Sleep(signingTime)
		elapsedMs.Add(signingTimeMs)
	}}
	b, err := f.openFile(rows...)
	require.NoError(t, err)
	b.pacer.targetTime = time.Duration(targetSigningTime.Milliseconds()/signingTimeMs) * signingTime
	done := make(chan error)
	go func() { done <- b.Run(t.Context()) }()
	for isDone := false; !isDone; {
		select {
		case err = <-done:
			isDone = true
		case <-time.After(signingTime):
			f.commitBlock()
			f.CommitBlock(apitest.BlockOptions{TimeMs: f.node.GetLastHeader().Header.TimeMs + 1 + elapsedMs.Swap(0), Execute: f.executeTransaction})
		}
	}
	require.NoError(t, err)
	f.requirePayments(rows...)
}
