package dashboard

import (
	"math"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/dashboard/browsertest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/reference"
)

const ambiguousReference = "A  B\u200b\\ فاتورة 12-34"

// searchableNode has block 7 with 60 transfers, of which index 1 failed and index 2 is a duplicate.
type searchableNode struct {
	*fakeNode
	record blocklog.Record
	// state is the answer for every transaction ID.
	state atomic.Pointer[nodeinfo.TransactionState]
}

func (n *searchableNode) ReadRecord(uint64) (*blocklog.Record, error) { return &n.record, nil }

func (n *searchableNode) FindTransaction(protocol.TransactionID) nodeinfo.TransactionState {
	return *n.state.Load()
}

func (n *searchableNode) setReceipt(index uint32) {
	n.state.Store(&nodeinfo.TransactionState{Receipt: &protocol.Receipt{Index: index, Block: &n.record.CertifiedHeader}})
}

func openSearchPage(t *testing.T) (*searchableNode, *faultyServer, *browsertest.Page) {
	node := &searchableNode{fakeNode: newFakeNode(t)}
	node.system.Assets, node.record.Header = []protocol.Asset{{Code: "USD", Scale: 2}}, protocol.Header{Height: 7, TimeMs: 7000, TransactionCount: 60}
	codes := map[uint64]protocol.ResultCode{1: protocol.ResultInsufficientFunds, 2: protocol.ResultKeyConsumed}
	transfer := reference.Transfer{Transfer: protocol.Transfer{Amount: protocol.NewAmount(math.MaxUint64)}, Reference: ambiguousReference}
	for index := range uint64(60) {
		transaction, err := protocol.NewBody(protocol.Hash{}, 1, index, transfer, node.keys[0].PublicKey()).Sign(node.keys[0])
		require.NoError(t, err)
		node.record.Transactions = append(node.record.Transactions, transaction)
		node.record.Results = append(node.record.Results, protocol.Result{ID: transaction.ID(), Code: codes[index]})
	}
	node.setReceipt(0)
	server := startFaultyServer(t, Config{Sampler: node.newConfig().Sampler, Ledger: node})
	page := browsertest.OpenPage(t, server.url+"/#"+node.record.Results[0].ID.String())
	page.WaitForText("#search-result", "succeeded")
	return node, server, page
}

func TestAmountsAreNotClippedAtAnyWidth(t *testing.T) {
	node, _, page := openSearchPage(t)
	for title, query := range map[string]string{"Block 7": "7", "Reference": node.record.Results[0].ID.String()} {
		page.SubmitText("#query", query)
		page.WaitForText("#search-result", title)
		page.WaitForText("#search-result", "184,467,440,737,095,516.15 USD")
		for _, width := range []int{800, 320, 390} {
			page.SetWidth(width)
			page.CheckLayout("search-" + query[:1])
		}
	}
}

func TestBlockIsPaged(t *testing.T) {
	_, _, page := openSearchPage(t)
	page.SubmitText("#query", "7")
	page.WaitForText("#search-result tbody tr:nth-child(2) .numeric", "none")
	page.WaitForText("#search-result tbody tr:nth-child(3) .badge", "key consumed by an earlier payment")
	for _, expected := range []string{"indexes 25 to 49", "indexes 50 to 59"} {
		page.MustElementR("#search-result a", "Next").MustClick()
		page.WaitForText("#search-result", expected)
	}
	require.Equal(t, 10, page.CountElements("#search-result tbody tr"))
	page.SubmitText("#query", "7:60")
	page.WaitForText("#search-result", "no index 60")
}

func TestReferenceIsShownExactly(t *testing.T) {
	_, _, page := openSearchPage(t)
	page.WaitForText("#search-result", `A  B\u200b\\ فاتورة 12-34`)
	require.True(t, page.MustEval(`() => {
		const word = document.querySelector("#search-result bdi");
		const offsets = [word.getBoundingClientRect().left];
		for (let index = 0; index < word.nextSibling.length; index++) {
			const range = new Range();
			range.setStart(word.nextSibling, index);
			range.setEnd(word.nextSibling, index + 1);
			offsets.push(range.getBoundingClientRect().left);
		}
		return offsets.length === 7 && offsets.every((offset, index) => index === 0 || offset > offsets[index - 1]);
	}`).Bool(), "the digits do not follow the Arabic word from left to right")
}

func TestLookupIsRefreshedAndNeverShowsAnotherResult(t *testing.T) {
	node, server, page := openSearchPage(t)
	node.state.Store(&nodeinfo.TransactionState{Refusal: protocol.NewRefusal(protocol.RefusalExpired, "expired")})
	page.SubmitText("#query", protocol.TransactionID{1}.String())
	page.WaitForText("#search-result", "not found no transaction has this ID")
	require.NotContains(t, page.MustElement("#search-result").MustText(), "expired")
	node.state.Store(&nodeinfo.TransactionState{Refusal: protocol.NewRefusal(protocol.RefusalUnavailable, "node is behind")})
	page.WaitForText("#search-result", "unknown the transaction may have been paid")
	server.failureStatus.Store(http.StatusBadGateway)
	page.WaitForText("#search-result", "Look-up failed")
	node.setReceipt(0)
	server.failureStatus.Store(0)
	page.WaitForText("#search-result", "succeeded")

	server.isHanging.Store(true)
	page.SubmitText("#query", protocol.TransactionID{2}.String())
	require.NotContains(t, page.MustElement("#search-result").MustText(), "succeeded")
}

func TestHoldIsShownWithItsTermsAndReason(t *testing.T) {
	node, _, page := openSearchPage(t)
	terms := hold.Terms{DeadlineMs: 9000, DurationMs: 2000, Payee: node.keys[0].PublicKey().Address(), Amount: protocol.NewAmount(1250), HashLock: protocol.Hash{0xab}}
	reject := hold.Reject{Hold: hold.Hold{Payer: protocol.Address{1}, Terms: terms, Label: hold.Label{ID: "order-17"}}, Reason: "<b>AC04"}
	transaction, err := protocol.NewBody(protocol.Hash{}, 1, 0, reject, node.keys[0].PublicKey()).Sign(node.keys[0])
	require.NoError(t, err)
	node.record.Transactions[3], node.record.Results[3].ID = transaction, transaction.ID()
	node.setReceipt(3)
	page.SubmitText("#query", transaction.ID().String())
	for _, expected := range []string{"12.50 USD", terms.HashLock.String(), "order-17", "<b>AC04"} {
		page.WaitForText("#search-result", expected)
	}
	page.SetWidth(320)
	page.CheckLayout("search-hold")
}
