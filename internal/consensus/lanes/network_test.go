package lanes

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	testRoundTrip = 10 * time.Millisecond
	testExpiryMs  = 1_000_000
	testMinRate   = 1500
)

func deriveKey(index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, index)))
}

func newValidators(t *testing.T, count int) (keys []*protocol.PrivateKey, set *protocol.ValidatorSet) {
	var members []protocol.Validator
	for index := range count {
		keys = append(keys, deriveKey(index))
		members = append(members, protocol.Validator{PublicKey: keys[index].PublicKey(), Power: 1, Operator: "operator"})
	}
	set, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return keys, set
}

// listRegionNames returns the names for consecutive regions of sizes.
func listRegionNames(sizes ...int) (names []string) {
	for region, size := range sizes {
		names = append(names, slices.Repeat([]string{fmt.Sprint("region-", region)}, size)...)
	}
	return names
}

type envelope struct {
	from, to int
	message  wire.Message
}

type scheduledCall struct {
	at   time.Duration
	call func()
}

// network runs Planes with real encodings and signatures. A message takes half of testRoundTrip.
type network struct {
	*sigverify.Verifier
	t          testing.TB
	now        time.Duration
	keys       []*protocol.PrivateKey
	validators *protocol.ValidatorSet
	layout     *Layout
	planes     []*Plane
	calls      []scheduledCall
	wakeTimes  []map[time.Duration]bool
	// isDropped selects the messages that are lost, and delivered holds the others.
	isDropped func(envelope) bool
	delivered []envelope
	payer     *protocol.PrivateKey
	nonce     uint64
}

func newNetwork(t *testing.T, count int, regionNames []string) *network {
	n := &network{
		Verifier: sigverify.New(), t: t, now: time.Second, payer: deriveKey(-1),
		isDropped: func(envelope) bool { return false },
	}
	n.keys, n.validators = newValidators(t, count)
	n.layout = NewLayout(0, n.validators, regionNames)
	for index := range count {
		n.planes, n.wakeTimes = append(n.planes, n.newPlane(index, 0)), append(n.wakeTimes, map[time.Duration]bool{})
	}
	n.flushPlanes()
	return n
}

func (n *network) flushPlanes() {
	for index, plane := range n.planes {
		n.perform(index, plane.Flush(n.now))
	}
	n.scheduleCall(n.now+FlushInterval, n.flushPlanes)
}

// newRegionalNetwork has three regions of four. The owners are 0, 4 and 8, and the next two of each region are standbys.
func newRegionalNetwork(t *testing.T) *network { return newNetwork(t, 12, listRegionNames(4, 4, 4)) }

func (n *network) newPlane(index int, nonce uint32) *Plane {
	plane := NewPlane(-resumptionDuration, Config{Key: n.keys[index], Nonce: nonce, Peers: n, Verifier: n, Statistics: new(Statistics), Logger: slog.New(slog.DiscardHandler)})
	plane.store.window = newWindow(testMinRate)
	plane.BeginHeight(Height{Layouts: []*Layout{n.layout}, BlockInterval: time.Second})
	return plane
}

func (n *network) setTerms(layouts ...*Layout) {
	for _, plane := range n.planes {
		plane.BeginHeight(Height{Layouts: layouts, BlockInterval: time.Second})
	}
}

func (*network) IsLive(protocol.PublicKey) bool                { return true }
func (*network) IsLagging(protocol.PublicKey) bool             { return false }
func (*network) GetRoundTrip(protocol.PublicKey) time.Duration { return testRoundTrip }

func (*network) VerifyAsValidator(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	return key.VerifyAsValidator(digest, signature)
}

func (n *network) scheduleCall(at time.Duration, call func()) {
	index, _ := slices.BinarySearchFunc(n.calls, at, func(other scheduledCall, at time.Duration) int { return cmp.Or(cmp.Compare(other.at, at), -1) })
	n.calls = slices.Insert(n.calls, index, scheduledCall{at, call})
}

func (n *network) runFor(duration time.Duration) {
	end := n.now + duration
	for len(n.calls) > 0 && n.calls[0].at <= end {
		next := n.calls[0]
		n.calls, n.now = n.calls[1:], max(n.now, next.at)
		next.call()
	}
	n.now = end
}

func (n *network) perform(index int, effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			for _, key := range e.Recipients {
				recipient, _ := n.validators.FindIndex(key)
				n.sendMessage(index, recipient, e.Message)
			}
		case effect.Wake:
			if !n.wakeTimes[index][e.At] {
				n.wakeTimes[index][e.At] = true
				n.scheduleCall(e.At, func() {
					delete(n.wakeTimes[index], e.At)
					n.perform(index, n.planes[index].Advance(n.now))
				})
			}
		case effect.Run:
			require.NoError(n.t, e.Work())
			n.scheduleCall(n.now, func() { n.perform(index, e.Done(n.now)) })
		}
	}
}

func (n *network) sendMessage(from, to int, message wire.Message) {
	decoded, err := wire.Decode(message.Kind(), codec.Encode(message))
	require.NoError(n.t, err)
	if sent := (envelope{from, to, decoded}); !n.isDropped(sent) {
		n.scheduleCall(n.now+testRoundTrip/2, func() {
			n.delivered = append(n.delivered, sent)
			n.perform(to, n.planes[to].HandleMessage(n.now, n.keys[from].PublicKey(), decoded))
		})
	}
}

func (n *network) signTransfer(nonce uint64) sigverify.Hinted {
	transaction, err := protocol.NewBody(protocol.Hash{}, testExpiryMs, nonce, protocol.Transfer{Amount: protocol.NewAmount(1)}, n.payer.PublicKey()).Sign(n.payer)
	require.NoError(n.t, err)
	return sigverify.Hinted{Transaction: transaction}
}

func (n *network) createTransfers(count int) (list sigverify.HintedList) {
	for range count {
		n.nonce++
		list = append(list, n.signTransfer(n.nonce))
	}
	return list
}

func (n *network) createForgery() sigverify.HintedList {
	forged, err := n.createTransfers(1)[0].Body().AttachSignatures(protocol.Signature{1})
	require.NoError(n.t, err)
	return sigverify.HintedList{{Transaction: forged}}
}

func (n *network) submitTransfers(origin, count int) sigverify.HintedList {
	list := n.createTransfers(count)
	for _, transaction := range list {
		n.planes[origin].Submit(n.now, transaction, false)
	}
	n.perform(origin, n.planes[origin].Flush(n.now))
	return list
}

// forgeBatch signs a batch as a faulty owner would, outside its Plane.
func (n *network) forgeBatch(owner uint16, previous *wire.Batch, list sigverify.HintedList) *wire.Batch {
	header := wire.BatchHeader{Position: wire.Position{Lane: wire.LaneID{Owner: owner}, Sequence: 1}}
	if previous != nil {
		header.Sequence, header.Previous = previous.Sequence+1, previous.ComputeHash(protocol.Hash{})
	}
	header.Relays = n.layout.chooseRelays(owner, header.Sequence, n, isNeverSlow)
	batch, err := signBatch(&n.planes[owner].config, header, wire.PackList(list, broadcast.FormatPacked))
	require.NoError(n.t, err)
	return &batch
}

func (n *network) selectRanges(proposer int, requiresReports bool) wire.Ranges {
	ranges, _ := n.planes[proposer].SelectRanges(SelectionLimits{MaxUnits: 100_000, Validators: n.validators, RequiresReports: requiresReports})
	return ranges
}

// collectedBlock is the concatenation of ranges.
type collectedBlock struct {
	Part
	ranges wire.Ranges
}

// proposeBlock requires that all validators collect the same transactions.
func (n *network) proposeBlock(proposer int) (block collectedBlock) {
	ranges := n.selectRanges(proposer, false)
	for index, plane := range n.planes {
		n.perform(index, plane.RequireRanges(n.now, Source{Proposer: n.keys[proposer].PublicKey()}, ranges))
	}
	deadline := n.now + 3*time.Second
	for index, plane := range n.planes {
		for ; plane.CountReady(ranges, true) < len(ranges); n.runFor(testRoundTrip) {
			require.Less(n.t, n.now, deadline, "validator %d has not collected the proposal", index)
		}
		collected := collectedBlock{ranges: ranges}
		for _, part := range plane.ListParts(ranges, 0) {
			for _, invalidIndex := range part.InvalidIndexes {
				collected.InvalidIndexes = append(collected.InvalidIndexes, len(collected.Transactions)+invalidIndex)
			}
			collected.Transactions = append(collected.Transactions, part.Transactions...)
		}
		if index == 0 {
			block = collected
		}
		require.Equal(n.t, listIDs(block.Transactions), listIDs(collected.Transactions))
		require.Equal(n.t, block.InvalidIndexes, collected.InvalidIndexes)
	}
	return block
}

func (n *network) finishHeight(block Commit) {
	block.Units = flowcontrol.CountUnits(block.Transactions...)
	n.runFor(time.Millisecond)
	block.TimeMs = cmp.Or(block.TimeMs, uint64(n.now.Milliseconds()))
	for index, plane := range n.planes {
		n.perform(index, plane.FinishHeight(n.now, block))
	}
}

// commitBlock waits for a block interval, and commits what proposer then selects.
func (n *network) commitBlock(proposer int) protocol.Transactions {
	n.runFor(time.Second)
	block := n.proposeBlock(proposer)
	n.finishHeight(Commit{Transactions: block.Transactions, Ranges: block.ranges})
	return block.Transactions
}

func (n *network) countDelivered(kind wire.Kind) (count int) {
	for _, sent := range n.delivered {
		if sent.message.Kind() == kind {
			count++
		}
	}
	return count
}

func (n *network) requireCommitted(expected sigverify.HintedList, block protocol.Transactions) {
	n.t.Helper()
	transactions, _ := expected.Unzip()
	sortIDs := func(list protocol.Transactions) []string { return slices.Sorted(slices.Values(listIDs(list))) }
	require.Equal(n.t, sortIDs(transactions), sortIDs(block))
	for index, plane := range n.planes {
		require.Zero(n.t, plane.GetStatus().PendingUnits, "validator %d", index)
	}
}

func listIDs(transactions protocol.Transactions) (ids []string) {
	for _, transaction := range transactions {
		ids = append(ids, transaction.ID().String())
	}
	return ids
}
