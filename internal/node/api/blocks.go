package api

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// StreamBlocks implements nerovav1connect.LedgerServiceHandler. It reads the
// next block only after the client has accepted the previous one.
func (s *service) StreamBlocks(
	ctx context.Context, request *nerovav1.StreamBlocksRequest, stream *connect.ServerStream[nerovav1.StreamBlocksResponse],
) error {
	firstHeight, lastHeight := max(request.GetFromHeight(), 1), cmp.Or(request.GetToHeight(), math.MaxUint64)
	if lastHeight < firstHeight {
		return newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "to_height %d is below from_height %d", lastHeight, firstHeight))
	}
	streams := &getQuota(ctx).blockStreams
	if streams.acquire(1) == 0 {
		return newRefusalError(newOverloadRefusal(streams.limit, "block streams"))
	}
	defer streams.release(1)
	for height := firstHeight; ; height++ {
		message, err := s.readBlock(ctx, height, request.GetHeadersOnly())
		if err == nil {
			err = stream.Send(message)
		}
		if err != nil || height == lastHeight {
			return s.convertError(ctx, err)
		}
	}
}

func (s *service) readBlock(ctx context.Context, height uint64, isHeaderOnly bool) (*nerovav1.StreamBlocksResponse, error) {
	if err := cmp.Or(s.backend.WaitForHeight(ctx, height), ctx.Err()); err != nil {
		return nil, err
	}
	if isHeaderOnly {
		block, err := s.backend.ReadHeader(height)
		return describeBlock(block), err
	}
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
	return message, err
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
	response := &nerovav1.GetTransitionsResponse{HasMore: len(checkpoints) > maxPageSize}
	for _, checkpoint := range checkpoints[:min(len(checkpoints), maxPageSize)] {
		response.Checkpoints = append(response.Checkpoints, codec.Encode(checkpoint))
	}
	return response, nil
}
