package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/protocol"
)

func TestHalfOfTheValidatorsLoadSnapshotsWithoutWaitingForATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, shortHistory, 0), newReceiver(t, 1)
		for _, index := range []int{0, 2, 3} {
			node.peerKeys = append(node.peerKeys, devnet.DeriveValidatorKey(0, index).PublicKey())
		}
		startedAt := time.Now()
		require.NoError(t, node.synchronize(t, from, keepReply, keepReply, refuseRequest))
		require.Less(t, time.Since(startedAt), minRequestTimeout)
		node.requireEqualHead(t, from)
	})
}

func refuseRequest(reply wire.Message) wire.Message {
	return wire.SnapshotRefusal{RequestID: reply.(wire.SnapshotMessage).GetRequestID()}
}

func TestLocalStateIsKeptOnlyWithoutAnOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, shortHistory, 0), newReceiver(t, 1)
		node.hasLocalState = true
		for _, index := range []int{0, 2, 3} {
			node.peerKeys = append(node.peerKeys, devnet.DeriveValidatorKey(0, index).PublicKey())
		}
		startedAt := time.Now()
		require.ErrorIs(t, node.synchronize(t, from, refuseRequest, refuseRequest, refuseRequest), ErrLocalStateKept)
		require.Less(t, time.Since(startedAt), minRequestTimeout)

		startedAt = time.Now()
		require.ErrorIs(t, node.synchronize(t, from), ErrLocalStateKept)
		require.Equal(t, comparisonTimeout, time.Since(startedAt))
		require.Nil(t, node.resumeHeight)

		require.NoError(t, node.synchronize(t, from, refuseRequest, refuseRequest, keepReply))
		node.requireEqualHead(t, from)
	})
}

func TestLeaseIsRenewedAtSourceWhoseLastOfferTimedOut(t *testing.T) {
	offer := wire.SnapshotOffer{Snapshots: []protocol.CertifiedHeader{{Header: protocol.Header{Height: 7}}}}
	result := &queryResult{sources: map[protocol.PublicKey]wire.SnapshotOffer{{1}: offer}}
	require.Equal(t, map[protocol.PublicKey]*uint64{{1}: new(uint64(7))}, listHolders(result, 7))
}

func TestLogIsExtendedFromAPeerWithoutAState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, shortHistory, 0), newReceiver(t, 0)
		require.NotEmpty(t, from.listTransitions(t))
		node.stateHeight = from.Head().Header.Height
		refuseQueries := func(reply wire.Message) wire.Message {
			if _, isRecord := reply.(wire.Record); isRecord {
				return reply
			}
			return refuseRequest(reply)
		}
		require.NoError(t, node.synchronize(t, from, refuseRequest, refuseRequest, refuseQueries))

		log, err := blocklog.Open(node.fs, "/blocks", blocklog.Options{})
		require.NoError(t, err)
		defer log.Close()
		last, err := log.ReadHeader(node.stateHeight)
		require.NoError(t, err)
		require.Equal(t, from.Head().Header, last.Header)
	})
}
