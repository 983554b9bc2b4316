package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

func TestPagesOfAnySizeHaveEachSelectedEventOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accounts, end := map[protocol.Address]bool{{1}: true}, Cursor{Height: 4}
		var all []*Event
		var expected []Event
		for number := range uint32(27) {
			event := Event{Cursor: Cursor{uint64(1 + number/9), number / 3 % 3, 1 + number%3}, Account: protocol.Address{rapid.ByteRange(1, 2).Draw(t, "account")}}
			event.Type = rapid.SampledFrom([]EventType{EventDebit, EventCredit}).Draw(t, "type")
			if all = append(all, &event); accounts[event.Account] && event.Type == EventCredit {
				expected = append(expected, event)
			}
		}
		var received []Event
		for cursor := (Cursor{Height: 1}); cursor != end; {
			page, maxCount := EventPage{Next: cursor}, rapid.IntRange(1, 5).Draw(t, "maxCount")
			isFull := page.addEvents(all, end, eventFilter{accounts, []EventType{EventCredit}, maxCount})
			require.LessOrEqual(t, len(page.Events), maxCount)
			require.Equal(t, isFull, page.Next != end)
			received = append(received, page.Events...)
			require.NoError(t, cursor.UnmarshalText([]byte(page.Next.String())))
		}
		require.Equal(t, expected, received)
	})
}

func TestCacheCoversEveryPositionFromItsStart(t *testing.T) {
	const blockSize = maxCachedEvents * 3 / 4
	run := &feedRun{start: Cursor{Height: 1}, reservedHolds: map[holdKey]*hold.Hold{}, changed: make(chan struct{})}
	var all []*Event
	for height := uint64(1); height <= 3; height++ {
		for index := range uint32(blockSize) {
			cursor := Cursor{height, index, 1}
			all = append(all, &Event{Cursor: cursor, Type: EventHoldReserved, PaymentID: cursor.String(), terms: new(hold.Hold)})
		}
		run.addBatch(all[len(all)-blockSize:], Cursor{Height: height + 1})
	}
	require.Len(t, run.events, maxCachedEvents)
	require.Len(t, run.reservedHolds, maxCachedEvents)
	firstIndex := slices.IndexFunc(all, func(event *Event) bool { return event.Cursor.Compare(run.start) > 0 })
	require.Equal(t, len(all)-maxCachedEvents, firstIndex)
	require.Equal(t, all[firstIndex], run.events[0])
}
