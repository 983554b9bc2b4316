package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

// maxBlockTimeout bounds the wait for a block from one node. The wait doubles
// after each timeout, because the block may be large or the network idle.
const maxBlockTimeout = 30 * time.Second

// maxBlockTransferTimeout applies instead after a part of the block has arrived. It suffices for the largest block at 1 Mbit/s.
const maxBlockTransferTimeout = 8 * time.Minute

// maxBoundedBlockCount is the size of a bounded request; see blockStream.isBounded.
const maxBoundedBlockCount = 16

// blockPartSize spares the node a second copy of a large block, and gives
// each part its own write timeout.
const blockPartSize = 1 << 20

var (
	// errNoBlock can mean that the network is halted or the block is large, so the stream keeps trying.
	errNoBlock          = errors.New("no block within the timeout")
	errNoCommittedBlock = errors.New("no part of a committed block within the timeout")
)

// BlockRange selects the blocks of a stream.
type BlockRange struct {
	// From is the first height. 0 selects 1.
	From uint64
	// To is the last height. With 0 the stream follows the chain.
	To uint64
	// HeadersOnly omits transactions and results.
	HeadersOnly bool
}

// Block is a verified, committed block.
type Block struct {
	// CertifiedHeader is shared with receipts and must not be modified.
	*protocol.CertifiedHeader
	Transactions protocol.Transactions
	// Results has an element for each transaction.
	Results []protocol.Result

	receiptsTree *protocol.MerkleTree
}

// BuildReceipt returns the receipt of Transactions[index].
func (b *Block) BuildReceipt(index int) *protocol.Receipt {
	return &protocol.Receipt{Result: b.Results[index], Index: uint32(index), Path: b.receiptsTree.BuildPath(index), Block: b.CertifiedHeader}
}

// copyTransaction returns a value that does not retain the block's body.
func (b *Block) copyTransaction(index int) *CommittedTransaction {
	body := b.Transactions[index].Body()
	body.Payload = slices.Clone(body.Payload)
	return &CommittedTransaction{Body: body, Receipt: b.BuildReceipt(index)}
}

// StreamBlocks yields each block of blockRange exactly once, in order, also
// across failover. It waits for heights that are not committed yet. An error
// ends the sequence.
func (c *Client) StreamBlocks(ctx context.Context, blockRange BlockRange, options ...Option) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		options := slices.Clip(options)
		// A halt delays only heights that may not be committed yet.
		if blockRange.To == 0 || blockRange.To > c.GetVerifiedHeight() {
			options = append(options, WithHaltTolerance())
		}
		resolved, err := c.config.resolveOptions(options)
		for stream := c.newBlockStream(blockRange, resolved, yield); err == nil && !stream.isComplete(); {
			// The stream itself detects silence between blocks.
			err = c.callWithFailover(ctx, append(slices.Clip(options), tolerateSilence, stream.preferSource), stream.followEndpoint)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (c *Client) newBlockStream(blockRange BlockRange, options requestOptions, yield func(*Block, error) bool) *blockStream {
	blockRange.From = max(blockRange.From, 1)
	return &blockStream{
		client: c, remaining: blockRange, yield: yield, timeout: c.config.computeCallTimeout(),
		sourceIndex: options.endpointIndex, hasAlternatives: !options.isPinned && len(c.endpoints) > 1,
	}
}

type blockStream struct {
	client    *Client
	remaining BlockRange
	yield     func(*Block, error) bool
	timeout   time.Duration
	isStopped bool
	// isBounded follows a timeout. Each request then ends after a few committed blocks
	// or the next new one, because a proxy may withhold a response until it is complete.
	isBounded bool
	// isReceiving means that the current request has begun to deliver the next block.
	isReceiving     bool
	hasAlternatives bool
	// sourceIndex is the endpoint that the next request tries first, and whose stream pace measures.
	sourceIndex int
	pace        blockPace
}

func (s *blockStream) preferSource(options *requestOptions) { options.endpointIndex = s.sourceIndex }

func (s *blockStream) setSource(index int) {
	if index %= len(s.client.endpoints); s.hasAlternatives && index != s.sourceIndex {
		s.sourceIndex, s.pace.deficit = index, 0
	}
}

// isFallingBehind is no failure of the node, because the client's own link may be the cause.
func (s *blockStream) isFallingBehind() bool {
	return s.hasAlternatives && s.pace.deficit > s.client.config.HedgeDelay
}

func (s *blockStream) isComplete() bool {
	return s.isStopped || (s.remaining.To != 0 && s.remaining.From > s.remaining.To)
}

// followEndpoint reads from e until it fails. It returns nil if e delivered a
// block, which restarts Config.RetryTimeout.
func (s *blockStream) followEndpoint(ctx context.Context, e *endpoint) error {
	firstHeight := s.remaining.From
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.timeout, func() { cancel(errNoBlock) })
	defer timer.Stop()
	s.setSource(slices.Index(s.client.endpoints, e))
	err := s.receiveBlocks(callContext, e, timer, cancel)
	switch cause := context.Cause(callContext); {
	case err != nil && errors.Is(cause, errNoBlock):
		err, s.timeout, s.isBounded = errNoBlock, s.computeNextTimeout(), true
		if !s.isReceiving && s.remaining.From <= s.client.GetVerifiedHeight() {
			err = errNoCommittedBlock
		}
		s.client.dispatcher.startHeaderFetch()
	case err != nil && errors.Is(cause, errSilent):
		err = errSilent
	}
	if err != nil || s.isFallingBehind() {
		s.setSource(s.sourceIndex + 1)
	}
	if s.remaining.From == firstHeight {
		return err
	}
	if err != nil && ctx.Err() == nil {
		_ = s.client.recordReadFailure(e, err) // The stream continues at another node.
	}
	return nil
}

func (s *blockStream) computeNextTimeout() time.Duration {
	if s.isReceiving {
		return min(2*s.timeout, maxBlockTransferTimeout)
	}
	return min(2*s.timeout, maxBlockTimeout)
}

func (s *blockStream) receiveBlocks(ctx context.Context, e *endpoint, timer *time.Timer, cancel context.CancelCauseFunc) error {
	s.isReceiving = false
	waitingSince, stopWatching := time.Now(), s.watchSilence(e, cancel)
	defer func() { stopWatching() }()
	toHeight := s.remaining.To
	if from := s.remaining.From; s.isBounded {
		toHeight = min(max(from, s.client.GetVerifiedHeight()), from+maxBoundedBlockCount-1, cmp.Or(toHeight, math.MaxUint64))
	}
	call, err := e.service.StreamBlocks(ctx, &nerovav1.StreamBlocksRequest{
		FromHeight: s.remaining.From, ToHeight: toHeight, HeadersOnly: s.remaining.HeadersOnly, MaxMessageSize: blockPartSize,
	})
	if err != nil {
		return err
	}
	defer call.Close()
	// A node sends the response's header together with the first part, which may itself take long.
	s.isReceiving = len(call.ResponseHeader()) > 0
	for !s.isStopped && !s.isFallingBehind() && (toHeight == 0 || s.remaining.From <= toHeight) {
		message, err := s.receiveBlock(call)
		if err != nil {
			return err
		}
		timer.Stop()
		stopWatching()
		waitTime := time.Since(waitingSince)
		block, err := s.verifyBlock(ctx, e, message)
		if err != nil {
			return err
		}
		blockTime, _ := s.client.verifier.clock.estimateTime(time.Now())
		s.pace.addBlock(block.Header, waitTime, blockTime.Sub(time.UnixMilli(int64(block.Header.TimeMs))) > s.client.config.computeCallTimeout())
		s.remaining.From++
		s.isStopped = !s.yield(block, nil)
		s.timeout = s.client.config.computeCallTimeout()
		timer.Reset(s.timeout)
		s.isReceiving, waitingSince, stopWatching = false, time.Now(), s.watchSilence(e, cancel)
	}
	return nil
}

// watchSilence begins to probe e once the next block is due.
func (s *blockStream) watchSilence(e *endpoint, cancel context.CancelCauseFunc) (stop func()) {
	if !s.hasAlternatives {
		return func() {}
	}
	alternatives := slices.DeleteFunc(slices.Clone(s.client.endpoints), func(other *endpoint) bool { return other == e })
	return s.client.dispatcher.watchSilence(e, alternatives, min(s.pace.interval, s.client.config.HedgeDelay), cancel)
}

// receiveBlock joins the parts of the next block.
func (s *blockStream) receiveBlock(call *connect.ServerStreamForClient[nerovav1.StreamBlocksResponse]) (block *nerovav1.StreamBlocksResponse, err error) {
	for call.Receive() {
		part := call.Msg()
		if s.isReceiving = true; block == nil {
			block = part
		} else {
			block.Transactions = append(block.Transactions, part.GetTransactions()...)
			block.Results = append(block.Results, part.GetResults()...)
		}
		if len(block.GetTransactions())+len(block.GetResults()) > maxResponseSize {
			return nil, fmt.Errorf("block at height %d exceeds %d bytes", s.remaining.From, maxResponseSize)
		}
		if !part.GetHasMoreParts() {
			return block, nil
		}
	}
	return nil, cmp.Or(call.Err(), fmt.Errorf("block stream ended before height %d", s.remaining.From))
}

func (s *blockStream) verifyBlock(ctx context.Context, e *endpoint, message *nerovav1.StreamBlocksResponse) (*Block, error) {
	certified, err := s.client.verifier.verifyHeader(ctx, e, message.GetCertifiedHeader())
	if err != nil {
		return nil, err
	}
	header := certified.Header
	if header.Height != s.remaining.From {
		return nil, fmt.Errorf("block has height %d, expected %d", header.Height, s.remaining.From)
	}
	if s.remaining.HeadersOnly {
		return &Block{CertifiedHeader: certified}, nil
	}
	return verifyBlockBody(certified, message)
}

func verifyBlockBody(certified *protocol.CertifiedHeader, message *nerovav1.StreamBlocksResponse) (*Block, error) {
	header := certified.Header
	transactions, transactionsError := codec.Decode(message.GetTransactions(), protocol.ReadTransactions)
	results, resultsError := codec.Decode(message.GetResults(), protocol.ReadResults)
	if err := errors.Join(transactionsError, resultsError); err != nil {
		return nil, fmt.Errorf("decode block at height %d: %w", header.Height, err)
	}
	if !(&protocol.Block{Header: header, Transactions: transactions}).HasMatchingPayload() {
		return nil, fmt.Errorf("transactions of height %d do not match the header", header.Height)
	}
	tree := protocol.NewReceiptsTree(results)
	if len(results) != len(transactions) || tree.Root() != header.ReceiptsRoot {
		return nil, fmt.Errorf("results of height %d do not match the header", header.Height)
	}
	return &Block{CertifiedHeader: certified, Transactions: transactions, Results: results, receiptsTree: tree}, nil
}

// selectEntries returns the transactions from firstIndex that filter selects.
// It fails on a success in a format of a later release, which might be one.
func (b *Block) selectEntries(firstIndex int, filter entryFilter) (entries []StatementEntry, _ error) {
	for index := firstIndex; index < len(b.Transactions); index++ {
		if !filter.acceptsResult(b.Results[index]) {
			continue
		}
		hasSucceeded := b.Results[index].Code == protocol.ResultSucceeded
		decoded, err := payment.Decode(b.Transactions[index].Body())
		if err != nil && hasSucceeded {
			return nil, fmt.Errorf("transaction %d of height %d: %w", index, b.Header.Height, err)
		} else if err != nil || !filter.isSelected(decoded) {
			continue
		}
		decoded.Preimage = slices.Clone(decoded.Preimage) // It would retain the block.
		entry := StatementEntry{CommittedTransaction: *b.copyTransaction(index), Payment: decoded}
		if hasSucceeded {
			entry.MovedLegs = decoded.Legs
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
