package sim

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
)

const (
	// connectionResetDelay is how long a client takes to notice that its node was killed.
	connectionResetDelay = 50 * time.Millisecond
	// refusalRetryDelay follows a node's answer that it is unavailable or overloaded.
	refusalRetryDelay = 100 * time.Millisecond
	// herdNodeCount nodes answer the first probes of the SDK, and so become the substitutes of all failed ones.
	herdNodeCount = 3
)

// request is one payment of a fleet's clients. Its receipt comes from a reachable node that admitted it.
type request struct {
	payment                            *protocol.Transaction
	scheduledAt, admittedAt, receiptAt time.Duration
	holder                             *process
	// client selects the node of each attempt.
	client random
	// height is that of the payment's block, or zero.
	height    uint64
	isRefused bool
}

type fleetClients struct {
	requests                   []*request
	byID                       map[protocol.TransactionID]*request
	pendingCount, refusedCount int
	// hasFailedOver means that the clients avoid the failed hosts.
	hasFailedOver bool
}

func (f *fleet) startClients() {
	f.clients.byID, f.observeResults = map[protocol.TransactionID]*request{}, f.deliverReceipts
	f.scheduleAt(fleetLoadStartAt, f.scheduleRequest)
}

func (f *fleet) scheduleRequest() {
	if f.now >= f.faultAt+f.LoadDuration {
		return
	}
	c, added := &f.clients, &request{payment: f.createPayment(1, longValidity), scheduledAt: f.now, client: f.newClient()}
	c.requests, c.byID[added.payment.ID()], c.pendingCount = append(c.requests, added), added, c.pendingCount+1
	f.submitRequest(added)
	f.scheduleAfter(f.getRequestInterval(), f.scheduleRequest)
}

func (f *fleet) getRequestInterval() time.Duration {
	return TransactionWeight * time.Second / time.Duration(f.Rate)
}

func (f *fleet) submitRequest(pending *request) {
	f.submitRequestAt(pending, drawElement(pending.client, f.hosts...))
}

func (f *fleet) submitRequestAt(pending *request, entry *host) {
	if f.MaxSlowdown > 0 && f.isFailed[entry.index] && f.clients.hasFailedOver && !pending.isRefused {
		entry = drawElement(pending.client, slices.DeleteFunc(slices.Clone(f.hosts), func(other *host) bool { return f.isFailed[other.index] })[:herdNodeCount]...)
	}
	switch p := entry.process; {
	case p == nil || (f.isFailed[entry.index] && f.clients.hasFailedOver):
		f.submitRequest(pending)
	case f.isFailed[entry.index]:
		pending.holder = p
	case !p.isCurrent():
		f.scheduleAfter(refusalRetryDelay, func() { f.submitRequest(pending) })
	case pending.height != 0 && p.height >= pending.height:
		f.recordReceipt(pending)
	case p.pool.Add(pending.payment, sigverify.ComputeHints(pending.payment)) != nil:
		if !pending.isRefused {
			pending.isRefused, f.clients.refusedCount = true, f.clients.refusedCount+1
		}
		f.scheduleAfter(refusalRetryDelay, func() { f.submitRequest(pending) })
	default:
		pending.holder, pending.admittedAt = p, f.now
	}
}

func (f *fleet) failOverClients() {
	f.clients.hasFailedOver = true
	for _, pending := range f.clients.requests {
		if pending.receiptAt == 0 && pending.holder != nil && f.isFailed[pending.holder.host.index] {
			entry := pending.holder.host
			pending.holder = nil
			if f.MaxSlowdown == 0 {
				entry = drawElement(pending.client, f.hosts...)
			}
			f.submitRequestAt(pending, entry)
		}
	}
}

func (f *fleet) deliverReceipts(p *process, results []protocol.Result) {
	for index := range results {
		if pending := f.clients.byID[results[index].ID]; pending != nil && pending.receiptAt == 0 {
			if pending.height = p.height + 1; pending.holder == p && !f.isFailed[p.host.index] {
				f.recordReceipt(pending)
			}
		}
	}
}

func (f *fleet) recordReceipt(settled *request) {
	settled.receiptAt, f.clients.pendingCount = f.now, f.clients.pendingCount-1
}

// measureLatency covers the payments that were scheduled from startAt until endAt.
func (f *fleet) measureLatency(startAt, endAt time.Duration) (p99, maximum time.Duration) {
	latencies := []time.Duration{0}
	for _, sent := range f.clients.requests {
		if sent.scheduledAt >= startAt && sent.scheduledAt < endAt {
			latencies = append(latencies, cmp.Or(sent.receiptAt, f.now)-sent.scheduledAt)
		}
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*99/100], slices.Max(latencies)
}

// measureAcceptedLatency returns the p99 from the last admission of each payment.
func (f *fleet) measureAcceptedLatency() time.Duration {
	latencies := []time.Duration{0}
	for _, sent := range f.clients.requests {
		if sent.admittedAt != 0 {
			latencies = append(latencies, cmp.Or(sent.receiptAt, f.now)-sent.admittedAt)
		}
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*99/100]
}
