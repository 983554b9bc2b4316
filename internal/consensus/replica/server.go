package replica

import (
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// serveBytesPerSecond throttles reads from the block log for all peers together,
// so that catch-up traffic stays below consensus.
const serveBytesPerSecond = 48 << 20

// logRequest reads one reply from the block log, off the event loop.
type logRequest struct {
	requester *peer
	read      func() (reply wire.Message, size int, err error)
}

// blockServer answers requests for committed data one at a time, in order.
type blockServer struct {
	queue     []logRequest
	isReading bool
	readyAt   time.Duration
}

func (r *Replica) handleBlockRequest(sender *peer, request wire.BlockRequest) {
	log := r.config.Chain.Log()
	if request.Height < max(1, log.EarliestHeight()) || request.Height > log.Height() {
		r.environment.Send(wire.BlockUnavailable(request), sender.Key())
		// Pruning is not announced, so the peer may have an outdated range.
		r.table.SetEarliestHeight(log.EarliestHeight())
		r.environment.Send(r.self.Status(), sender.Key())
		return
	}
	r.enqueueLogRequest(sender, func() (wire.Message, int, error) {
		encoded, err := log.ReadEncodedBlock(request.Height)
		return wire.EncodedBlock(encoded), len(encoded), err
	})
}

func (r *Replica) handleResultsRequest(sender *peer, request wire.ResultsRequest) {
	if executed := r.findExecuted(request.Hash); executed != nil {
		if r.chargePullAllowance(sender, len(executed.Results)*protocol.ResultSize) {
			r.environment.Send(wire.Results{Reference: request.Reference, Results: executed.Results}, sender.Key())
		}
	} else if request.Height >= max(1, r.self.Status().EarliestHeight) && request.Height <= r.head.Header.Height {
		r.enqueueLogRequest(sender, func() (wire.Message, int, error) {
			results, err := r.config.Chain.Log().ReadResults(request.Height)
			return wire.Results{Reference: request.Reference, Results: results}, len(results) * protocol.ResultSize, err
		})
	}
}

func (r *Replica) handleEffectsRequest(sender *peer, request wire.EffectsRequest) {
	executed := r.findExecuted(request.Hash)
	if executed != nil && int(request.Index) < len(executed.Results) && r.chargePullAllowance(sender, protocol.MaxTransactionSize) {
		r.environment.Send(wire.Effects{Reference: request.Reference, Effects: executed.GetEffects(int(request.Index))}, sender.Key())
	}
}

// enqueueLogRequest ignores the requests of a peer beyond twice its download window.
func (r *Replica) enqueueLogRequest(requester *peer, read func() (wire.Message, int, error)) {
	if requester.logRequestCount < 2*catchup.MaxRequestsPerPeer {
		requester.logRequestCount++
		r.server.queue = append(r.server.queue, logRequest{requester: requester, read: read})
		r.advanceServer()
	}
}

func (r *Replica) advanceServer() {
	server := &r.server
	if server.isReading || len(server.queue) == 0 || !r.isDue(server.readyAt) {
		return
	}
	request, startedAt := server.queue[0], r.environment.Now()
	server.queue, server.isReading = server.queue[1:], true
	var reply wire.Message
	var size int
	var err error
	r.runAsync(func() error {
		reply, size, err = request.read()
		return nil
	}, func() {
		request.requester.logRequestCount--
		server.isReading, server.readyAt = false, startedAt+time.Duration(size)*time.Second/serveBytesPerSecond
		if err != nil {
			// A damaged old block does not affect voting, and the peer asks another node.
			r.logger.Error("cannot read the block log for a peer", "error", err)
			return
		}
		r.environment.Send(reply, request.requester.Key())
	})
}
