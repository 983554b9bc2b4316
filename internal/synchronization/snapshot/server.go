package snapshot

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// serveBytesPerSecond throttles chunks and records for all peers together.
	// Three servers then fill a receiver's link of 1 Gbit/s.
	serveBytesPerSecond = 48 << 20
	// offerBytesPerSecond is a separate budget, so that a lease is renewed promptly under load.
	offerBytesPerSecond = 4 << 20
	// minReplyCost is charged for a smaller reply, which also bounds the request rate.
	minReplyCost = 16 << 10
	// omittedLeafCost covers reading the branch of a leaf that the requester holds.
	omittedLeafCost = 128
	// burstSize is the part of a budget that can be saved up.
	burstSize = 4 << 20
	// Requests beyond these limits of a queue are dropped, and time out at their sender.
	maxQueuedRequests        = 512
	maxQueuedRequestsPerPeer = 2 * maxChunksInFlight
)

// Server answers the requests of Clients. It is safe for concurrent use.
type Server struct {
	// UnarchivedDirectory may be set before Run. It holds pruned blocks that an archive may lack.
	UnarchivedDirectory string

	log *blocklog.Log
	// chain is nil if the node has no usable state.
	chain       *chain.Chain
	sender      Sender
	reportError func(error)
	retention   *retention
	// viewMutex keeps a view from being released while a chunk is read from it.
	viewMutex         sync.Mutex
	queries, transfer *requestQueue
}

// NewServer returns a Server, which answers once Run is called. reportError
// receives the cause of each refused request, on any goroutine.
func NewServer(source *chain.Chain, sender Sender, reportError func(error)) *Server {
	s := NewRecordServer(source.Log(), sender, reportError)
	s.chain, s.retention = source, newRetention(source)
	return s
}

// NewRecordServer returns a Server that refuses queries and still sends the records that it can
// read, so that nodes whose logs are all damaged repair each other.
func NewRecordServer(log *blocklog.Log, sender Sender, reportError func(error)) *Server {
	return &Server{
		log: log, sender: sender, reportError: reportError, retention: newRetention(nil),
		queries: newRequestQueue(offerBytesPerSecond), transfer: newRequestQueue(serveBytesPerSecond),
	}
}

// Run serves until ctx ends, and then releases every view.
func (s *Server) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { s.queries.run(ctx, s.answerRequest) })
	workers.Go(func() { s.transfer.run(ctx, s.answerRequest) })
	for periodic.Sleep(ctx, leaseDuration/10) == nil {
		s.releaseExpired(time.Now())
	}
	workers.Wait()
	s.releaseExpired(time.Now().Add(maxViewLifetime))
}

// HandleMessage queues a request without blocking.
func (s *Server) HandleMessage(from protocol.PublicKey, message wire.SnapshotMessage) {
	switch message.(type) {
	case wire.SnapshotQuery:
		s.queries.addRequest(request{from, message})
	case wire.ChunkRequest, wire.RecordRequest:
		s.transfer.addRequest(request{from, message})
	}
}

// IsSnapshotSource reports whether a peer is loading a state from this node.
func (s *Server) IsSnapshotSource() bool { return s.retention.isServing(time.Now()) }

// HandleCommit must be called after each commit and before the next. It performs no I/O.
func (s *Server) HandleCommit() { s.retention.retainHead(time.Now()) }

// FindFirstRequiredHeight returns the first height that a receiver of a retained
// snapshot needs, or math.MaxUint64. Pruning must keep it.
func (s *Server) FindFirstRequiredHeight() (uint64, error) {
	return s.retention.findFirstRequiredHeight()
}

func (s *Server) releaseExpired(now time.Time) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.retention.releaseExpired(now)
}

// answerRequest returns the approximate size of the reply.
func (s *Server) answerRequest(received request) (size int) {
	var reply wire.Message
	var err error
	switch message := received.message.(type) {
	case wire.SnapshotQuery:
		reply, size, err = s.buildOffer(received.from, message)
	case wire.ChunkRequest:
		reply, size, err = s.readChunk(message)
		s.retention.recordRead(received.from, size, time.Now())
	case wire.RecordRequest:
		reply, size, err = s.readRecord(message)
		s.retention.recordRead(received.from, size, time.Now())
	}
	if err != nil {
		s.reportError(err)
		reply = wire.SnapshotRefusal{RequestID: received.message.GetRequestID()}
	}
	s.sender.Send(reply, received.from)
	return size
}

func (s *Server) buildOffer(from protocol.PublicKey, query wire.SnapshotQuery) (offer wire.SnapshotOffer, size int, err error) {
	if s.chain == nil {
		return offer, 0, errors.New("this node has no state to offer")
	}
	if query.RetainHeight != nil {
		s.retention.setLease(from, *query.RetainHeight, time.Now())
		s.releaseExpired(time.Now())
		s.retention.retainHead(time.Now())
	}
	// In this order, the transitions cover the head and the head covers the snapshots.
	offer = wire.SnapshotOffer{RequestID: query.RequestID, Snapshots: s.retention.listHeaders()}
	offer.Head, offer.EarliestHeight = *s.chain.Head().CertifiedHeader, s.log.EarliestHeight()
	offer.Transitions, err = s.log.ReadTransitions(query.AfterHeight, wire.MaxOfferTransitions)
	return offer, len(codec.Encode(offer)), err
}

func (s *Server) readChunk(request wire.ChunkRequest) (wire.Message, int, error) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	view := s.retention.findView(request.Height)
	if view == nil {
		return nil, 0, fmt.Errorf("the state at height %d is not retained", request.Height)
	}
	chunk, omittedIndexes, err := view.ReadPartialChunk(request.Prefix, request.Known)
	if err != nil {
		return nil, 0, err
	}
	reply, size := wire.Chunk{RequestID: request.RequestID, Chunk: chunk}, len(chunk.Entries)+len(omittedIndexes)*omittedLeafCost
	for _, index := range omittedIndexes {
		reply.Omitted.Add(index)
	}
	return reply, size, nil
}

func (s *Server) readRecord(request wire.RecordRequest) (wire.Message, int, error) {
	read := (*blocklog.Log).ReadRecordWithoutTransactions
	if request.IncludesTransactions {
		read = (*blocklog.Log).ReadRecord
	}
	record, err := read(s.log, request.Height)
	if errors.Is(err, blocklog.ErrPruned) && s.UnarchivedDirectory != "" {
		record, err = blocklog.ReadPruned(s.log, s.UnarchivedDirectory, request.Height, read)
	}
	if err != nil {
		return nil, 0, err
	}
	return wire.Record{
		RequestID: request.RequestID, Block: record.CertifiedHeader,
		Transactions: record.Transactions, Results: record.Results, NextValidators: record.NextValidators,
	}, record.Transactions.ComputeSize() + len(record.Results)*protocol.ResultSize, nil
}

type request struct {
	from    protocol.PublicKey
	message wire.SnapshotMessage
}

// requestQueue answers requests one at a time, within a budget of bytes per second.
type requestQueue struct {
	requests chan request
	limiter  *rate.Limiter
	mutex    sync.Mutex
	counts   map[protocol.PublicKey]int
}

func newRequestQueue(bytesPerSecond rate.Limit) *requestQueue {
	return &requestQueue{
		requests: make(chan request, maxQueuedRequests), limiter: rate.NewLimiter(bytesPerSecond, burstSize),
		counts: map[protocol.PublicKey]int{},
	}
}

func (q *requestQueue) addRequest(added request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.counts[added.from] < maxQueuedRequestsPerPeer && len(q.requests) < cap(q.requests) {
		q.counts[added.from]++
		q.requests <- added
	}
}

func (q *requestQueue) run(ctx context.Context, answer func(request) (size int)) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-q.requests:
			q.mutex.Lock()
			q.counts[next.from]--
			q.mutex.Unlock()
			for cost := max(answer(next), minReplyCost); cost > 0; cost -= burstSize {
				if q.limiter.WaitN(ctx, min(cost, burstSize)) != nil {
					return
				}
			}
		}
	}
}
