package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// ErrNoAnswer means that no peer answered a query.
var ErrNoAnswer = errors.New("no peer has answered")

// FetcherConfig holds the arguments of NewFetcher.
type FetcherConfig struct {
	// History holds the local transitions.
	History  protocol.TransitionChain
	Settings config.Sync
	// HandleTransition is called when GetHistory has a later validator set to connect to.
	HandleTransition func()
	Sender           Sender
	Logger           *slog.Logger
}

// Fetcher obtains verified transitions and records from peers. One goroutine at a time may call
// FetchHistory or use a Client; the other methods are safe for concurrent use.
type Fetcher struct {
	peerSet
	settings         config.Sync
	handleTransition func()
	lastQuery        atomic.Pointer[queryResult]

	localHistory protocol.TransitionChain
	// peerHistories holds the verified transitions from each peer.
	peerHistories map[protocol.PublicKey]protocol.TransitionChain
}

// NewFetcher returns a Fetcher without peers.
func NewFetcher(config FetcherConfig) *Fetcher {
	f := &Fetcher{
		peerSet: peerSet{
			sender: config.Sender, logger: config.Logger, createdAt: time.Now(), peers: map[protocol.PublicKey]*peer{},
			schedulerChanged: make(chan struct{}),
		},
		settings: config.Settings, handleTransition: config.HandleTransition,
	}
	f.resetHistory(config.History)
	return f
}

func (f *Fetcher) resetHistory(local protocol.TransitionChain) {
	f.localHistory, f.peerHistories = local, map[protocol.PublicKey]protocol.TransitionChain{}
	f.lastQuery.Store(&queryResult{history: local})
}

// GetHistory returns the transitions verified so far, and the highest verified height of a peer.
func (f *Fetcher) GetHistory() (history protocol.TransitionChain, networkHeight uint64) {
	result := f.lastQuery.Load()
	return result.history, result.networkHeight
}

// FetchHistory queries the peers, and returns local with their later transitions, or ErrNoAnswer.
func (f *Fetcher) FetchHistory(ctx context.Context, local protocol.TransitionChain) (protocol.TransitionChain, error) {
	f.resetHistory(local)
	for {
		result, err := f.queryPeers(ctx, nil)
		switch hasTimedOut := time.Since(f.createdAt) >= comparisonTimeout; {
		case err != nil:
			return local, err
		case len(result.offers) == 0 && hasTimedOut:
			return local, ErrNoAnswer
		case len(result.offers) >= minComparedPeers || hasTimedOut:
			return result.history, nil
		}
		if err := periodic.Sleep(ctx, selectionInterval); err != nil {
			return local, err
		}
	}
}

// FetchRecord returns the verified record of height, or ErrNoSource. After the peers that offered it
// in the last query it asks those that refused the query, which are recovering themselves, and those
// that have pruned it, which keep its file until the archives hold it.
func (f *Fetcher) FetchRecord(ctx context.Context, height uint64, includesTransactions bool) (*blocklog.Record, error) {
	record, err := f.fetchOfferedRecord(ctx, height, includesTransactions)
	if !errors.Is(err, ErrNoSource) {
		return record, err
	}
	return f.fetchRecordFrom(ctx, height, includesTransactions, func(key protocol.PublicKey) bool {
		result := f.lastQuery.Load()
		return result.hasRefused[key] || (includesTransactions && height < result.sources[key].EarliestHeight)
	})
}

func (f *Fetcher) fetchOfferedRecord(ctx context.Context, height uint64, includesTransactions bool) (*blocklog.Record, error) {
	return f.fetchRecordFrom(ctx, height, includesTransactions, func(key protocol.PublicKey) bool {
		offer := f.lastQuery.Load().sources[key]
		return height <= offer.Head.Header.Height && (!includesTransactions || height >= offer.EarliestHeight)
	})
}

// fetchPrunedRecord asks the peers whose log starts above height. Unlike FetchRecord, it omits
// those that refused the last query, which have not been compared with the checkpoint.
func (f *Fetcher) fetchPrunedRecord(ctx context.Context, height uint64) (*blocklog.Record, error) {
	return f.fetchRecordFrom(ctx, height, true, func(key protocol.PublicKey) bool {
		return height < f.lastQuery.Load().sources[key].EarliestHeight
	})
}

func (f *Fetcher) fetchRecordFrom(
	ctx context.Context, height uint64, includesTransactions bool, isSource func(protocol.PublicKey) bool,
) (record *blocklog.Record, err error) {
	request := wire.RecordRequest{Height: height, IncludesTransactions: includesTransactions}
	err = fetch[wire.Record]{
		isSource: isSource,
		buildRequest: func(id wire.RequestID) wire.Message {
			request.RequestID = id
			return request
		},
		accept: func(reply wire.Record) error {
			record = &blocklog.Record{
				CertifiedHeader: reply.Block, Transactions: reply.Transactions, Results: reply.Results, NextValidators: reply.NextValidators,
			}
			if record.Header.Height != height {
				return fmt.Errorf("%w: record has height %d, expected %d", errInvalidReply, record.Header.Height, height)
			}
			if err := VerifyRecord(f.lastQuery.Load().history, record, includesTransactions); err != nil {
				return fmt.Errorf("%w: %w", errInvalidReply, err)
			}
			return nil
		},
	}.run(ctx, &f.peerSet)
	return record, err
}
