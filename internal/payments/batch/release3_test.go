package batch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func encodeClaim(c claim) codec.Writer {
	w := codec.Writer{recordRelease3Claim}
	w.Uint64(c.nonce)
	w.Uint64(c.expiryMs)
	w.Uint64(c.absentHeight)
	codec.WriteList(&w, c.created)
	codec.WriteList(&w, c.conflicting)
	return w
}

// listRelease3Steps returns the records and transactions with which release 3 begins to pay
// the rows "1" and "2", in order. The end-to-end tests run the real program.
func (f *fixture) listRelease3Steps() []func() {
	f.options.Release3Seed = &[protocol.SeedSize]byte{1}
	b, err := f.openFile("1", "2")
	require.NoError(f.t, err)
	require.NoError(f.t, b.Close())
	j, header := b.journal, f.node.GetLastHeader().Header
	expiryMs := header.TimeMs + uint64(validity.Milliseconds())
	signed := append(append(codec.Writer{recordRelease3Signed}, j.genesis[:]...), j.signers[0][:]...)
	signed.Uint64(j.firstNonce)
	signed.Uint64(expiryMs)
	signed.Uint64(header.Height)
	signed.Uint32(uint32(len(b.rows)))
	for index, row := range b.rows {
		signed.Uint32(uint32(index))
		row.EncodeTo(&signed)
	}
	markers := []marker{
		{markerID: markerID{markerRow, rowSampler{j.genesis, j.signers[0], b.rows}.sampleRows("", 1)[0].hash, f.options.Label}},
		{markerID: markerID{kind: markerSequence, value: j.firstNonce}},
	}
	begun := claim{nonce: j.firstNonce, expiryMs: expiryMs, absentHeight: header.Height, created: markers, conflicting: markers}
	commitTransfer := func(transfer protocol.Transfer) {
		transaction, err := f.options.SignBody(protocol.NewBody(j.genesis, expiryMs, j.firstNonce, transfer, j.signers[0]))
		require.NoError(f.t, err)
		f.admitTransaction(transaction)
		f.commitBlock()
	}
	return []func(){
		func() { require.NoError(f.t, j.appendRecord(signed)) },
		func() { require.NoError(f.t, j.appendRecord(encodeClaim(begun))) },
		func() { commitTransfer(b.newMarkerReader().buildDeposit(markers[0])) },
		func() { commitTransfer(b.newMarkerReader().buildDeposit(markers[1])) },
		func() { require.NoError(f.t, j.recordClaimOutcome(markers)) },
		func() { commitTransfer(b.rows[0].transfer) },
	}
}

// The number of steps until the claim is recorded, until it is complete, and in all.
const pendingClaimStepCount, completeClaimStepCount, release3StepCount = 2, 5, 6

func runSteps(steps []func()) {
	for _, runStep := range steps {
		runStep()
	}
}

func TestBatchOfRelease3ContinuesAfterEveryStep(t *testing.T) {
	for stepCount := 1; stepCount <= release3StepCount; stepCount++ {
		for _, hasExpired := range []bool{false, true} {
			t.Run(fmt.Sprintf("steps=%d,expired=%t", stepCount, hasExpired), func(t *testing.T) {
				f := newFixture(t)
				if runSteps(f.listRelease3Steps()[:stepCount]); hasExpired {
					f.advanceOneDay()
				}
				f.options.ReportProgress = func(message string) {
					if strings.HasPrefix(message, "Waiting") {
						f.advanceOneDay()
					}
				}
				f.requirePaidOnce("1", "2", "1")
				f.requirePaidOnce("2", "1", "1")
				if stepCount < completeClaimStepCount {
					require.Equal(t, protocol.NewAmount(10_000-4), f.balances[f.options.Account], "deposits are refunded")
				}
			})
		}
	}
}

func TestOlderCopyOfARelease3StateIsRefused(t *testing.T) {
	f := newFixture(t)
	runSteps(f.listRelease3Steps())
	latest := f.disk
	for copiedCount := range pendingClaimStepCount {
		f.useCopiedState(latest, copiedCount)
		for _, f.options.IsDryRun = range []bool{true, false} {
			f.requireError("another batch that contains line", "2", "1")
		}
	}
	f.requireError("older copy", "3")
	require.Error(t, f.disk.Remove(f.options.Paths.Results), "a result file would list paid rows as not sent")
	f.requirePayments("1")
}

func TestRelease3BatchThatLostItsClaimIsRefused(t *testing.T) {
	f := newFixture(t)
	winnerSteps := f.listRelease3Steps()
	f.useNewMachine()
	steps := f.listRelease3Steps()
	runSteps(winnerSteps)
	runSteps(steps[:completeClaimStepCount-1])
	for range 2 {
		f.requireError("another batch that contains line", "1", "2")
	}
	f.requirePayments("1")
}

func TestRelease3StateNeedsItsLabelSeedAndBlocks(t *testing.T) {
	f := newFixture(t)
	f.useLabel("january")
	runSteps(f.listRelease3Steps())
	f.pruneBlocks()
	f.requireError("pruned", "1", "2")
	require.Equal(t, "unknown unknown", f.readResultColumn("status"))
	require.NotContains(t, f.readResultColumn("idempotency_key"), ":", "a cancel would succeed although row 1 is paid")
	f.options.Release3Seed = nil
	f.requireError("key file", "1", "2")
	f.options.Label = "february"
	f.requireError("with --label january", "1", "2")
	f.requirePayments("1")
}

func TestFileIsRefusedWhileTheMarkersOfRelease3CannotBeRead(t *testing.T) {
	f := newFixture(t)
	f.options.Release3Seed, f.options.IsAfterRelease3 = nil, false
	b, err := f.openFile("1", "2")
	require.NoError(t, err)
	defer b.Close()

	require.ErrorIs(t, b.Run(t.Context()), ErrDuplicate)
	require.Empty(t, b.journal.attempts)
}
