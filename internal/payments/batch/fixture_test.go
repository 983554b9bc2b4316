package batch

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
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
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/trie"
)

var recipient = protocol.Address{1}

type prunedNode struct {
	*apitest.Node
	earliestHeight atomic.Uint64
}

func (n *prunedNode) WaitForHeight(ctx context.Context, height uint64) error {
	if height < n.earliestHeight.Load() {
		return protocol.NewRefusal(protocol.RefusalPruned, "height %d is pruned", height)
	}
	return n.Node.WaitForHeight(ctx, height)
}

type fixture struct {
	*apitest.Network
	t       *testing.T
	node    *prunedNode
	disk    *memfs.FS
	options Options
	// failsPayments gives every payment to recipient a failure receipt.
	failsPayments bool
	balances      map[protocol.Address]protocol.Amount
	keyRanges     map[protocol.Hash]keyed.KeyRange
	nextHeight    uint64
	// paidRows has each successful payment to recipient, as a row of formatFile without its ID.
	paidRows []string
	// unfundedCancelCount counts the cancels that executed while their account had a balance of 0.
	unfundedCancelCount int
}

func newFixture(t *testing.T) *fixture { return newFixtureWithVersion(t, keyed.Version) }

func newFixtureWithVersion(t *testing.T, version protocol.Version) *fixture {
	f := &fixture{Network: apitest.NewNetwork(t, 4), t: t, balances: map[protocol.Address]protocol.Amount{}, keyRanges: map[protocol.Hash]keyed.KeyRange{}}
	f.node = &prunedNode{Node: f.AddNode()}
	ledger, err := client.New(client.Config{Endpoints: []string{apitest.StartServer(t, f.node).Address}, Genesis: f.Genesis})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	key := protocol.GenerateKey()
	f.options = Options{
		Ledger: ledger, Account: key.PublicKey().Address(), Signers: []protocol.Signer{key}, Paths: NewPaths("/files/payments.csv", ""),
		Format: csvfile.Options{Assets: []protocol.Asset{{Code: "EUR"}}}, ReportProgress: func(string) {},
	}
	f.useNewMachine()
	f.CommitBlock(apitest.BlockOptions{NextVersion: version})
	f.setBalance(10_000)
	return f
}

func (f *fixture) setBalance(units uint64) {
	sender := f.options.Account
	f.balances[sender] = protocol.NewAmount(units)
	f.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{genesis.NewBalanceEntry(sender, 0, f.balances[sender])}})
}

func (f *fixture) useNewMachine() {
	f.disk = memfs.New()
	f.options.FS = f.disk
	require.NoError(f.t, f.disk.MkdirAll("/files"))
}

// useCopiedState continues on a new machine with the first recordCount records of source.
func (f *fixture) useCopiedState(source vfs.FS, recordCount int) {
	f.useNewMachine()
	require.NoError(f.t, f.disk.MkdirAll(f.options.Paths.StateDirectory))
	for index := range recordCount {
		path := newJournal(f.options).getRecordPath(index)
		record, err := vfs.ReadFile(source, path)
		require.NoError(f.t, err)
		require.NoError(f.t, vfs.WriteFileAtomically(f.disk, path, record))
	}
}

func (f *fixture) commitOperation(operation protocol.Operation) {
	expiryMs := f.node.GetLastHeader().Header.TimeMs + uint64(validity.Milliseconds())
	body := protocol.NewBody(f.options.Ledger.GetGenesisHash(), expiryMs, 0, operation, f.options.Signers[0].PublicKey())
	transaction, err := protocol.SignBody(body, f.options.Signers)
	require.NoError(f.t, err)
	f.admitTransaction(transaction)
	f.commitBlock()
}

func (f *fixture) writeState(key protocol.Hash, value []byte) {
	f.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{{Key: key, Value: value}}})
}

// replaceSigners gives the account two new signers, and requires both.
func (f *fixture) replaceSigners() {
	f.options.Signers = []protocol.Signer{protocol.GenerateKey(), protocol.GenerateKey()}
	set, err := protocol.NewSignerSet(2, protocol.ListPublicKeys(f.options.Signers)...)
	require.NoError(f.t, err)
	f.writeState(protocol.ComputeSignersKey(f.options.Account), codec.Encode(set))
}

func (f *fixture) commitBlock() {
	f.nextHeight = f.node.GetLastHeader().Header.Height + 1
	f.CommitBlock(apitest.BlockOptions{Execute: f.executeTransaction})
}

func (f *fixture) executeTransaction(transaction *protocol.Transaction) (code protocol.ResultCode, writes []trie.Entry) {
	decoded, err := payment.Decode(transaction.Body())
	require.NoError(f.t, err)
	stateKey := keyed.ComputeStateKey(decoded.Account, decoded.Key)
	keyRange, closedStatus := f.keyRanges[stateKey], keyed.StatusCanceled
	switch status := keyRange.GetStatus(decoded.Key.Index); {
	case status == keyed.StatusConsumed:
		return protocol.ResultKeyConsumed, nil
	case decoded.Kind == "cancel":
		if f.balances[decoded.Account].IsZero() {
			f.unfundedCancelCount++
		}
	case status == keyed.StatusCanceled:
		return protocol.ResultKeyCanceled, nil
	default:
		code, writes = f.executeTransfer(decoded)
		closedStatus = keyed.StatusConsumed
	}
	if code == protocol.ResultSucceeded && !decoded.Key.IsZero() {
		keyRange.CloseKey(decoded.Key.Index, closedStatus, f.nextHeight)
		f.keyRanges[stateKey], writes = keyRange, append(writes, trie.Entry{Key: stateKey, Value: codec.Encode(&keyRange)})
	}
	return code, writes
}

func (f *fixture) executeTransfer(transfer payment.Payment) (protocol.ResultCode, []trie.Entry) {
	from, to, amount := *transfer.Legs[0].From, *transfer.Legs[0].To, transfer.Legs[0].Amount
	remainder, isCovered := f.balances[from].Sub(amount)
	if !isCovered || (to == recipient && f.failsPayments) {
		return protocol.ResultInsufficientFunds, nil
	} else if to == recipient {
		f.paidRows = append(f.paidRows, strings.TrimSuffix(amount.String()+";"+transfer.Reference, ";"))
	}
	f.balances[from] = remainder
	f.balances[to], _ = f.balances[to].Add(amount)
	return protocol.ResultSucceeded, []trie.Entry{genesis.NewBalanceEntry(from, 0, remainder), genesis.NewBalanceEntry(to, 0, f.balances[to])}
}

// formatFile takes rows of the form ID;AMOUNT, ID;AMOUNT;REFERENCE or ID;AMOUNT;REFERENCE;ASSET.
func (f *fixture) formatFile(rows []string) io.Reader {
	text := bytes.NewBufferString("to;payment_id;amount;reference\n")
	if len(rows) > 0 && strings.Count(rows[0], ";") == 3 {
		text = bytes.NewBufferString("to;payment_id;amount;reference;asset\n")
	}
	for _, row := range rows {
		fmt.Fprintf(text, "%s;%s\n", recipient, row)
	}
	return text
}

func (f *fixture) openFile(rows ...string) (*Batch, error) {
	return Open(f.formatFile(rows), f.options)
}

// payFile runs a file while blocks commit.
func (f *fixture) payFile(rows ...string) (Summary, error) {
	b, err := f.openFile(rows...)
	if err != nil {
		return Summary{}, err
	}
	return f.runBatch(b)
}

func (f *fixture) runBatch(b *Batch) (Summary, error) {
	defer b.Close()
	err := f.runWhileCommitting(func(ctx context.Context) error {
		if err := b.Run(ctx); err != nil {
			return err
		}
		return b.CloseRelease4Keys(ctx)
	})
	return b.Summarize(), err
}

func (f *fixture) runWhileCommitting(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	done := make(chan error)
	go func() { done <- run(ctx) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(2 * time.Millisecond):
			f.commitBlock()
		}
	}
}

func (f *fixture) requireRun(rows ...string) Summary {
	f.t.Helper()
	summary, err := f.payFile(rows...)
	require.NoError(f.t, err)
	return summary
}

func (f *fixture) requireError(expected string, rows ...string) {
	f.t.Helper()
	_, err := f.payFile(rows...)
	require.ErrorContains(f.t, err, expected)
}

// requireStatuses runs the file and compares the result file's statuses.
func (f *fixture) requireStatuses(expected string, rows ...string) {
	f.t.Helper()
	f.requireRun(rows...)
	require.Equal(f.t, expected, f.readResultColumn("status"))
}

// requirePaidOnce runs the file, and requires that the chain then holds exactly its payments.
func (f *fixture) requirePaidOnce(rows ...string) {
	f.t.Helper()
	require.Equal(f.t, len(rows), f.requireRun(rows...).PaidCount)
	f.requirePayments(rows...)
}

// requirePayments compares all successful payments on the chain.
func (f *fixture) requirePayments(rows ...string) {
	f.t.Helper()
	f.commitBlock()
	var expected []string
	for _, row := range rows {
		_, contents, _ := strings.Cut(row, ";")
		expected = append(expected, contents)
	}
	require.Equal(f.t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(f.paidRows)))
}

// readResultColumn returns the cells of a column, separated by spaces.
func (f *fixture) readResultColumn(name string) string {
	contents, err := vfs.ReadFile(f.disk, f.options.Paths.Results)
	require.NoError(f.t, err)
	records, err := csv.NewReader(bytes.NewReader(contents)).ReadAll()
	require.NoError(f.t, err)
	var cells []string
	for _, record := range records[1:] {
		cells = append(cells, record[slices.Index(records[0], name)])
	}
	return strings.Join(cells, " ")
}

func (f *fixture) advanceOneDay() {
	f.CommitBlock(apitest.BlockOptions{TimeMs: f.node.GetLastHeader().Header.TimeMs + uint64((24 * time.Hour).Milliseconds())})
}

func (f *fixture) pruneBlocks() {
	f.advanceOneDay()
	f.node.earliestHeight.Store(f.node.GetLastHeader().Header.Height)
}

// leaveUnknown signs the rows, and no block receives them. It returns the last transaction sent.
func (f *fixture) leaveUnknown(rows ...string) *protocol.Transaction {
	if f.options.Approval != nil {
		b, err := f.openFile(rows...)
		require.NoError(f.t, err)
		require.NoError(f.t, errors.Join(f.runWhileCommitting(b.runElection), b.Close()))
	}
	f.node.SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalUnknownSender}})
	f.requireError("unknown_sender", rows...)
	f.node.SetBehavior(apitest.Behavior{})
	received := f.node.ListReceived()
	return received[len(received)-1]
}

func (f *fixture) admitTransaction(transaction *protocol.Transaction) {
	f.node.Submit([][]byte{transaction.Bytes()}, func([]nodeinfo.Outcome) {}, nodeinfo.SubmitOptions{})
}
