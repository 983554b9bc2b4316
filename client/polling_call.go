package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

const (
	// pollTimeoutMs is below the nodes' heartbeat interval, because each response
	// also shows that the node is alive.
	pollTimeoutMs = 1000
	// pendingPollInterval gathers the pending entries of several calls into one.
	pendingPollInterval = 50 * time.Millisecond
)

var errForeignEntry = errors.New("response answers an entry that its request lacks")

// pollingCall is a settleCall made of concurrent unary calls: SubmitBatch for each
// request, then WaitForReceipts until every entry has its outcome.
type pollingCall struct {
	ctx       context.Context
	fail      context.CancelCauseFunc
	stream    *settleStream
	responses chan *nerovav1.SettleResponse
	// Only Send uses nextEntryIndex.
	nextEntryIndex uint64

	mutex sync.Mutex
	// pendingIndexes are the entries for the next poll, which is scheduled if there are any.
	pendingIndexes []uint64
}

func startPollingCall(ctx context.Context, stream *settleStream) *pollingCall {
	call := &pollingCall{stream: stream, responses: make(chan *nerovav1.SettleResponse)}
	call.ctx, call.fail = context.WithCancelCause(ctx)
	go call.fetchHeartbeat()
	return call
}

// Send implements settleCall. It ignores max_block_time_ms, which a node of release 3 would not enforce.
func (c *pollingCall) Send(request *nerovav1.SettleRequest) error {
	transactions, ids := request.GetTransactions(), request.GetTransactionIds()
	if len(transactions) > 0 {
		go c.submitBatch(transactions, c.assignIndexes(len(transactions)))
	}
	if len(ids) > 0 {
		go c.pollEntries(c.assignIndexes(len(ids)))
	}
	if len(transactions)+len(ids) == 0 {
		go c.fetchHeartbeat()
	}
	return context.Cause(c.ctx)
}

// Receive implements settleCall.
func (c *pollingCall) Receive() (*nerovav1.SettleResponse, error) {
	select {
	case response := <-c.responses:
		return response, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	}
}

func (c *pollingCall) assignIndexes(count int) []uint64 {
	entryIndexes := make([]uint64, count)
	for position := range entryIndexes {
		entryIndexes[position] = c.nextEntryIndex
		c.nextEntryIndex++
	}
	return entryIndexes
}

// deliverResponse passes response to Receive, or ends the call with err.
func (c *pollingCall) deliverResponse(response *nerovav1.SettleResponse, err error) {
	if err != nil {
		c.fail(err)
		return
	}
	select {
	case c.responses <- response:
	case <-c.ctx.Done():
	}
}

// fetchHeartbeat presents a node that answers as current. Its refusals show if it is not.
func (c *pollingCall) fetchHeartbeat() {
	genesisHash, err := c.stream.pingNode(c.ctx)
	heartbeat := &nerovav1.Heartbeat{GenesisHash: genesisHash.String()}
	heartbeat.Height, _ = c.stream.dispatcher.verifier.history.getProgress()
	c.deliverResponse(&nerovav1.SettleResponse{Heartbeat: heartbeat}, err)
}

func (c *pollingCall) submitBatch(transactions [][]byte, entryIndexes []uint64) {
	request := &nerovav1.SubmitBatchRequest{Transactions: transactions, TimeoutMs: pollTimeoutMs}
	response, err := callWithTimeout(c.ctx, c.stream.dispatcher.config, c.stream.endpoint.service.SubmitBatch, request)
	c.handleOutcomes(response.GetOutcomes(), err, entryIndexes)
}

func (c *pollingCall) pollEntries(entryIndexes []uint64) {
	awaited := c.stream.listAwaitedEntries(entryIndexes)
	if len(awaited) == 0 {
		return
	}
	request := &nerovav1.WaitForReceiptsRequest{TimeoutMs: pollTimeoutMs}
	entryIndexes = nil
	for _, entry := range awaited {
		request.TransactionIds, entryIndexes = append(request.TransactionIds, entry.id.String()), append(entryIndexes, entry.index)
	}
	response, err := callWithTimeout(c.ctx, c.stream.dispatcher.config, c.stream.endpoint.service.WaitForReceipts, request)
	for _, refusal := range response.GetOutcomes().GetRefusals() {
		// The node admitted the transaction in an earlier call.
		if position := refusal.GetEntryIndex(); position < uint64(len(awaited)) && awaited[position].hasTransaction {
			refusal.WasAdmitted = true
		}
	}
	c.handleOutcomes(response.GetOutcomes(), err, entryIndexes)
}

func (c *pollingCall) handleOutcomes(outcomes *nerovav1.Outcomes, err error, entryIndexes []uint64) {
	if err == nil {
		var pendingIndexes []uint64
		pendingIndexes, err = translateIndexes(outcomes, entryIndexes)
		c.schedulePoll(pendingIndexes)
	}
	c.deliverResponse(&nerovav1.SettleResponse{Outcomes: outcomes}, err)
}

// translateIndexes replaces each position in a request with its element of
// entryIndexes, and returns the elements that have no final outcome.
func translateIndexes(outcomes *nerovav1.Outcomes, entryIndexes []uint64) (pendingIndexes []uint64, err error) {
	isAnswered := make([]bool, len(entryIndexes))
	translate := func(position *uint64, isFinal bool) {
		if *position >= uint64(len(entryIndexes)) {
			err = errForeignEntry
			return
		}
		isAnswered[*position] = isAnswered[*position] || isFinal
		*position = entryIndexes[*position]
	}
	for _, group := range outcomes.GetBlocks() {
		for _, receipt := range group.GetReceipts() {
			translate(&receipt.EntryIndex, true)
		}
	}
	for _, refusal := range outcomes.GetRefusals() {
		translate(&refusal.EntryIndex, true)
	}
	for index := range outcomes.GetDisputedEntryIndexes() {
		translate(&outcomes.DisputedEntryIndexes[index], false)
	}
	for position, entryIndex := range entryIndexes {
		if !isAnswered[position] {
			pendingIndexes = append(pendingIndexes, entryIndex)
		}
	}
	return pendingIndexes, err
}

func (c *pollingCall) schedulePoll(entryIndexes []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pendingIndexes) == 0 && len(entryIndexes) > 0 {
		time.AfterFunc(pendingPollInterval, c.pollPendingEntries)
	}
	c.pendingIndexes = append(c.pendingIndexes, entryIndexes...)
}

func (c *pollingCall) pollPendingEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for entryIndexes := range slices.Chunk(c.pendingIndexes, maxBatchEntries) {
		go c.pollEntries(entryIndexes)
	}
	c.pendingIndexes = nil
}
