package batch

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/trie"
)

var recipient = protocol.Address{1}

type fixture struct {
	*apitest.Network
	t       *testing.T
	node    *apitest.Node
	disk    *memfs.FS
	options Options
	// resultCode is the result of the payments that payFile commits.
	resultCode protocol.ResultCode
	balances   map[protocol.Address]protocol.Amount
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: apitest.NewNetwork(t, 4), t: t, disk: memfs.New()}
	f.node = f.AddNode()
	ledger, err := client.New(client.Config{Endpoints: []string{apitest.StartServer(t, f.node).Address}, Genesis: f.Genesis})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	f.options = Options{
		FS: f.disk, Paths: NewPaths("/files/payments.csv", "", ""), Ledger: ledger, Key: protocol.GenerateKey(),
		Assets: []protocol.Asset{{Code: "EUR"}}, ReportProgress: func(string) {},
	}
	f.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{genesis.NewBalanceEntry(f.options.Key.PublicKey().Address(), 0, protocol.NewAmount(1000))}})
	f.balances = map[protocol.Address]protocol.Amount{f.options.Key.PublicKey().Address(): protocol.NewAmount(1000)}
	return f
}

func (f *fixture) commitBlock() protocol.Checkpoint {
	return f.CommitBlock(apitest.BlockOptions{Execute: f.executeTransfer})
}

func (f *fixture) executeTransfer(transaction *protocol.Transaction) (protocol.ResultCode, []trie.Entry) {
	from, transfer := transaction.Signer(0).Address(), protocol.ReadTransfer(codec.NewReader(transaction.Payload()))
	remainder, isCovered := f.balances[from].Sub(transfer.Amount)
	if !isCovered || (transfer.To == recipient && f.resultCode != protocol.ResultSucceeded) {
		return protocol.ResultInsufficientFunds, nil
	}
	f.balances[from] = remainder
	f.balances[transfer.To], _ = f.balances[transfer.To].Add(transfer.Amount)
	return protocol.ResultSucceeded, []trie.Entry{
		genesis.NewBalanceEntry(from, 0, remainder), genesis.NewBalanceEntry(transfer.To, 0, f.balances[transfer.To]),
	}
}

func (f *fixture) getLastReceived() *protocol.Transaction {
	received := f.node.ListReceived()
	return received[len(received)-1]
}

// openFile opens a file with one row per amount.
func (f *fixture) openFile(amounts ...string) (*Batch, error) {
	text := "to,amount\n"
	for _, amount := range amounts {
		text += fmt.Sprintf("%s,%s\n", recipient, amount)
	}
	rows, err := ReadRows(strings.NewReader(text), csvfile.Options{Assets: f.options.Assets}, protocol.Address{})
	require.NoError(f.t, err)
	return Open(rows, f.options)
}

// payFile runs a file while blocks commit.
func (f *fixture) payFile(amounts ...string) (Summary, error) {
	b, err := f.openFile(amounts...)
	if err != nil {
		return Summary{}, err
	}
	defer b.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	done := make(chan error)
	go func() { done <- b.Run(ctx) }()
	for {
		select {
		case err := <-done:
			return b.Summarize(), err
		case <-time.After(2 * time.Millisecond):
			f.commitBlock()
		}
	}
}

func (f *fixture) requireError(expected string, amounts ...string) {
	f.t.Helper()
	_, err := f.payFile(amounts...)
	require.ErrorContains(f.t, err, expected)
}

// requirePaidOnce runs the file, and requires that the chain then holds exactly its payments.
func (f *fixture) requirePaidOnce(amounts ...string) {
	f.t.Helper()
	summary, err := f.payFile(amounts...)
	require.NoError(f.t, err)
	require.Equal(f.t, len(amounts), summary.PaidCount)
	require.ElementsMatch(f.t, amounts, f.listPaidAmounts())
	f.requireRefundedDeposits()
}

func (f *fixture) requireRefundedDeposits() {
	f.t.Helper()
	for address, amount := range f.balances {
		require.True(f.t, amount.IsZero() || address == recipient || address == f.options.Key.PublicKey().Address())
	}
}

func (f *fixture) listPaidAmounts() (amounts []string) {
	lastHeight := f.commitBlock().Header.Height
	for block, err := range f.options.Ledger.StreamBlocks(f.t.Context(), client.BlockRange{To: lastHeight}) {
		require.NoError(f.t, err)
		for index, transaction := range block.Transactions {
			decoded, err := payment.Decode(transaction.Body())
			require.NoError(f.t, err)
			if block.Results[index].Code == protocol.ResultSucceeded && decoded.Legs[0].Credits(recipient) {
				amounts = append(amounts, decoded.Legs[0].Amount.String())
			}
		}
	}
	return amounts
}

func (f *fixture) advanceOneDay() {
	f.CommitBlock(apitest.BlockOptions{TimeMs: f.node.GetLastHeader().Header.TimeMs + uint64((24 * time.Hour).Milliseconds())})
}

// leaveUnknown signs the rows, and no block receives them.
func (f *fixture) leaveUnknown(amounts ...string) {
	f.options.ReportProgress = func(string) {
		f.node.SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalUnknownSender}})
	}
	f.requireError("unknown_sender", amounts...)
	f.options.ReportProgress = func(string) {}
	f.node.SetBehavior(apitest.Behavior{})
}

func TestInterruptionAtEveryDiskOperationPaysEachRowOnce(t *testing.T) {
	amounts := []string{"1", "2", "2"}
	for name, interrupt := range map[string]func(f *fixture, seed uint64){
		"power loss":                  func(f *fixture, _ uint64) { f.disk.Crash(0) },
		"torn writes and a day's gap": func(f *fixture, seed uint64) { f.disk.Crash(seed); f.advanceOneDay() },
		"kill, then power loss": func(f *fixture, _ uint64) {
			f.disk.Kill()
			f.disk.FailAfter(4)
			_, _ = f.payFile(amounts...) // It may fail.
			f.disk.Crash(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
				f := newFixture(t)
				f.disk.FailAfter(operationCount)
				_, err := f.payFile(amounts...)
				if isComplete = err == nil; !isComplete {
					require.ErrorIs(t, err, memfs.ErrInjected)
				}
				interrupt(f, uint64(operationCount)+1)
				f.requirePaidOnce(amounts...)
			}
		})
	}
}

func TestExpiredRowsAreSignedAgain(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("1", "1")
	f.advanceOneDay()
	f.requirePaidOnce("1", "1")
	f.requirePaidOnce("1", "1")
}

func TestFalseExpiryClaimCausesNoSecondPayment(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1")
	require.NoError(t, f.disk.Remove(f.options.Paths.StateDirectory+"/00000003.record"))
	f.advanceOneDay()
	f.node.SetBehavior(apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) {
		outcome.Receipt, outcome.Refusal = nil, &protocol.Refusal{Code: protocol.RefusalExpired}
	}})
	f.requirePaidOnce("1")
}

func TestEditedFile(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1", "2", "2")
	f.requirePaidOnce("2", "3", "2", "1", "2")
	f.requireError("no longer contains", "2", "30", "2", "1", "2")
	f.requireError("no longer contains", "2", "3", "2", "1")
	require.Len(t, f.listPaidAmounts(), 5)
}

func TestEditedUnknownRowWaitsForItsExpiry(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("10")
	f.options.ReportProgress = func(message string) {
		if strings.HasPrefix(message, "Verifying") {
			f.advanceOneDay()
		}
	}
	f.requirePaidOnce("11")
}

func TestEditedUnknownRowThatCommitsLateStopsTheRun(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("10")
	f.options.ReportProgress = func(string) { f.node.Submit([][]byte{f.getLastReceived().Bytes()}, func([]nodeinfo.Outcome) {}) }
	f.requireError("no longer contains", "11")
	f.requirePaidOnce("10")
}

func TestFailedRowsAreSentAgainOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	for _, f.resultCode = range []protocol.ResultCode{protocol.ResultInsufficientFunds, protocol.ResultSucceeded} {
		summary, err := f.payFile("1", "1")
		require.NoError(t, err)
		require.Equal(t, 2, summary.FailedCount)
	}
	f.options.RetriesFailed = true
	f.requirePaidOnce("1", "1")
	f.requirePaidOnce("1", "1")
}

func TestCopyAndDeletedStateAreRecognized(t *testing.T) {
	f := newFixture(t)
	original := f.options.Paths
	f.requirePaidOnce("1", "2", "3")
	f.options.Paths = NewPaths("/files/payments (1).csv", "", "")
	f.requireError("shares most rows", "2", "3", "4")
	f.options.Paths = NewPaths("/files/payments (1).csv", "", original.StateDirectory)
	f.requirePaidOnce("1", "2", "3", "4")

	f.options.Paths = original
	require.NoError(t, f.disk.RemoveAll(original.StateDirectory))
	f.requireError("has no record", "1")
	require.Len(t, f.listPaidAmounts(), 4)
}

func TestUnusableStateStopsTheRun(t *testing.T) {
	f := newFixture(t)
	f.requireError("they need 1001 EUR, and the account holds 1000 EUR", "1", "1000")
	f.requirePaidOnce("1")
	lock, err := f.disk.LockDirectory(f.options.Paths.StateDirectory)
	require.NoError(t, err)
	f.requireError("another run", "1")
	require.NoError(t, lock.Close())
	require.NoError(t, f.disk.FlipBit(f.options.Paths.StateDirectory+"/00000001.record", 100))
	f.requireError("invalid checksum", "1")
	f.options.Key = protocol.GenerateKey()
	f.requireError("belongs to account", "1")
	require.Len(t, f.listPaidAmounts(), 1)
}

func TestResultFileReportsAnOpenOutcome(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("7")
	results, err := vfs.ReadFile(f.disk, f.options.Paths.Results)
	require.NoError(t, err)
	_, actual, _ := bytes.Cut(results, []byte("\n"))
	require.Equal(t, fmt.Sprintf("2,%s,EUR,7,,unknown,unknown_sender: ,%s,,,\n", recipient, f.getLastReceived().ID()), string(actual))
}

func FuzzApplyRecord(f *testing.F) {
	f.Add(append([]byte{recordSigned}, make([]byte, 92)...))
	f.Add([]byte{recordExpired, 0, 0, 0, 1, 0, 0, 0, 0})
	f.Add([]byte{recordReceipts})
	f.Add(append([]byte{recordClaim}, codec.Encode(claim{created: []marker{{}}})...))
	f.Add([]byte{recordClaimOutcome, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, record []byte) {
		var j journal
		if j.applyRecord(record) == nil {
			require.Len(t, selectUnknown(j.attempts), len(j.attempts))
		}
	})
}

func FuzzReadSketch(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fileSystem := memfs.New()
		require.NoError(t, vfs.WriteFileAtomically(fileSystem, "/"+sketchName, encoded))
		if sketch, err := readSketch(fileSystem, "/"); err == nil {
			require.Len(t, encoded, 4+8*len(sketch))
		}
	})
}
