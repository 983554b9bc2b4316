package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"math"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// minBlockMessageSize holds the certified header of protocol.MaxValidators.
const minBlockMessageSize = 128 << 10

// maxLookupBlockCount is the longest range of committed blocks that counts as a lookup.
const maxLookupBlockCount = 16

// StreamBlocks implements nerovav1connect.LedgerServiceHandler. It reads the
// next block only after the client has accepted the previous one.
func (s *service) StreamBlocks(
	ctx context.Context, request *nerovav1.StreamBlocksRequest, stream *connect.ServerStream[nerovav1.StreamBlocksResponse],
) error {
	firstHeight, lastHeight := max(request.GetFromHeight(), 1), cmp.Or(request.GetToHeight(), math.MaxUint64)
	if lastHeight < firstHeight {
		return newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "to_height %d is below from_height %d", lastHeight, firstHeight))
	} else if getCall(ctx).isLimited() && !request.GetHeadersOnly() {
		return newLimitError("whole blocks")
	}
	maxMessageSize := int(request.GetMaxMessageSize())
	switch {
	case maxMessageSize == 0 && getCall(ctx).isGRPC:
		maxMessageSize = maxGRPCReplySize
	case maxMessageSize == 0:
		maxMessageSize = math.MaxInt
	case maxMessageSize < minBlockMessageSize:
		return newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "max_message_size is %d, expected 0 or at least %d", maxMessageSize, minBlockMessageSize))
	}
	if streams := s.selectStreamQuota(ctx, firstHeight, lastHeight, request.GetHeadersOnly()); streams != nil {
		if streams.acquire(1) == 0 {
			return newRefusalError(newOverloadRefusal(streams.limit, "block streams"))
		}
		defer streams.release(1)
	}
	for height := firstHeight; ; height++ {
		message, err := s.readBlock(ctx, height, request.GetHeadersOnly())
		if err == nil {
			err = sendBlock(ctx, stream, message, maxMessageSize)
		}
		if err != nil || height == lastHeight {
			return s.convertError(ctx, err)
		}
	}
}

// selectStreamQuota keeps a client's subscriptions, which never end, from displacing the lookups that decide its
// payments. It returns nil for one committed header, which costs no more than a unary read.
func (s *service) selectStreamQuota(ctx context.Context, firstHeight, lastHeight uint64, isHeaderOnly bool) *nonblockingSemaphore {
	switch {
	case lastHeight > s.backend.GetLastHeader().Header.Height || lastHeight-firstHeight >= maxLookupBlockCount:
		return &getQuota(ctx).blockStreams
	case isHeaderOnly && firstHeight == lastHeight:
		return nil
	default:
		return &getQuota(ctx).blockLookups
	}
}

// sendBlock consumes block, whose transactions and results it divides among as many parts as necessary.
func sendBlock(ctx context.Context, stream *connect.ServerStream[nerovav1.StreamBlocksResponse], block *nerovav1.StreamBlocksResponse, maxMessageSize int) error {
	defer getCall(ctx).reply.release()
	transactions, results := bytes.NewBuffer(block.GetTransactions()), bytes.NewBuffer(block.GetResults())
	block.Transactions, block.Results = nil, nil
	for part := block; ctx.Err() == nil; part = (&nerovav1.StreamBlocksResponse{Height: block.GetHeight()}) {
		freeSize, err := getCall(ctx).computeFreeSize(part, maxMessageSize)
		if err != nil {
			return err
		}
		part.Transactions = transactions.Next(freeSize)
		part.Results = results.Next(freeSize - len(part.GetTransactions()))
		part.HasMoreParts = transactions.Len()+results.Len() > 0
		if err := stream.Send(part); err != nil || !part.GetHasMoreParts() {
			return err
		}
	}
	return ctx.Err()
}

// computeFreeSize returns how many bytes of transactions and results part can take in the call's encoding.
func (c *call) computeFreeSize(part *nerovav1.StreamBlocksResponse, maxMessageSize int) (int, error) {
	const overheadSize = 16 // The tags of transactions, results and has_more_parts, or the padding of base64.
	if !c.isJSON {
		return maxMessageSize - proto.Size(part) - overheadSize, nil
	}
	encoded, err := jsonCodec("json").Marshal(part)
	return base64.StdEncoding.DecodedLen(max(0, maxMessageSize-len(encoded)-overheadSize)), err
}

// readBlock waits for the block at height, and reserves its memory.
func (s *service) readBlock(ctx context.Context, height uint64, isHeaderOnly bool) (*nerovav1.StreamBlocksResponse, error) {
	if err := s.backend.WaitForHeight(ctx, height); err != nil {
		return nil, err
	}
	getCall(ctx).readClass = s.selectBlockClass(height)
	if err := getCall(ctx).getReadShare().cpu.waitAndCharge(ctx, blockMessageCost); err != nil {
		return nil, err
	}
	if isHeaderOnly {
		block, err := s.backend.ReadHeader(height)
		message := describeBlock(block)
		return message, cmp.Or(err, getCall(ctx).reserveReply(message))
	}
	release, err := getCall(ctx).beginPage(ctx, getCall(ctx).getReadShare().pageSlots)
	if err != nil {
		return nil, err
	}
	defer release()
	encoded, err := s.backend.ReadEncodedBlock(height)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(encoded)
	message := describeBlock(protocol.ReadCertifiedHeader(reader))
	if reader.Err() != nil {
		return nil, fmt.Errorf("decode header at height %d: %w", height, reader.Err())
	}
	results, err := s.backend.ReadResults(height)
	encodedResults := make(codec.Writer, 0, 4+len(results)*protocol.ResultSize)
	codec.WriteList(&encodedResults, results)
	message.Transactions, message.Results = reader.Fixed(reader.Len()), encodedResults
	return message, cmp.Or(err, getCall(ctx).reserveReply(message))
}

func describeBlock(block protocol.CertifiedHeader) *nerovav1.StreamBlocksResponse {
	header := block.Header
	return &nerovav1.StreamBlocksResponse{
		Height: header.Height, BlockHash: header.ComputeHash().String(), TimeMs: header.TimeMs,
		ProtocolVersion: uint32(header.Version), TransactionCount: header.TransactionCount, CertifiedHeader: codec.Encode(block),
	}
}

// GetGenesis implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetGenesis(context.Context, *nerovav1.GetGenesisRequest) (*nerovav1.GetGenesisResponse, error) {
	return &nerovav1.GetGenesisResponse{GenesisHash: s.genesisHash, Checkpoint: codec.Encode(s.backend.GetGenesis())}, nil
}

// GetTransitions implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetTransitions(ctx context.Context, request *nerovav1.GetTransitionsRequest) (*nerovav1.GetTransitionsResponse, error) {
	checkpoints, err := s.backend.ReadTransitions(request.GetAfterHeight(), maxPageSize+1)
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	response, size := &nerovav1.GetTransitionsResponse{}, 0
	for index, checkpoint := range checkpoints {
		if response.HasMore = index == maxPageSize || size >= maxPageBytes; response.GetHasMore() {
			break
		}
		response.Checkpoints = append(response.Checkpoints, codec.Encode(checkpoint))
		size += len(response.GetCheckpoints()[index])
	}
	return response, nil
}
