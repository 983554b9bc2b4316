package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

const (
	defaultStatementPageSize = 100
	maxStatementPageSize     = 1000
)

// StatementReader is an index of transactions by account.
type StatementReader interface {
	ReadPage(ctx context.Context, query nodeinfo.StatementQuery) (*nodeinfo.StatementPage, error)
}

// EnableStatements serves GetStatement from index. It must precede Serve.
func (s *Server) EnableStatements(index StatementReader) { s.service.statements = index }

// GetStatement implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetStatement(ctx context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
	query, err := decodeStatementQuery(request)
	if err != nil {
		return nil, s.convertError(ctx, err)
	} else if err := getCall(ctx).checkAccount(query.Address); err != nil {
		return nil, err
	}
	// A node that is behind would present an old statement as complete.
	if reason := s.backend.GetHealth().UnavailableReason; reason != "" {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalUnavailable, "%s", reason))
	} else if s.statements == nil {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalNotIndexed, "node keeps no statement index: see statements.enabled in its config.toml"))
	}
	waitContext, cancelWait := limitCPUWait(ctx)
	defer cancelWait()
	release, err := getCall(ctx).beginPage(waitContext, getQuota(ctx).statementSlots)
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	defer release()
	startedAt := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, minHeightTimeout,
		protocol.NewRefusal(protocol.RefusalUnavailable, "no statement through height %d within %s: the node was at height %d",
			query.MinHeight, minHeightTimeout, s.backend.GetLastHeader().Header.Height))
	defer cancel()
	page, err := s.statements.ReadPage(ctx, query)
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	cost := time.Since(startedAt)
	if query.Reference == "" && query.PaymentID == "" && !query.SelectsMints { // Otherwise the page lacks most of the entries that were read.
		cost = min(cost, estimateStatementCost(page))
	}
	getCall(ctx).getReadShare().cpu.chargeRead(cost)
	response, err := encodeStatement(page)
	return response, s.convertError(ctx, err)
}

func decodeStatementQuery(request *nerovav1.GetStatementRequest) (nodeinfo.StatementQuery, error) {
	address, err := protocol.ParseAddress(request.GetAddress())
	query := nodeinfo.StatementQuery{
		Address: address, FromHeight: max(request.GetFromHeight(), 1), FromIndex: request.GetFromIndex(), Reference: request.GetReference(),
		PaymentID: request.GetPaymentId(), SelectsMints: request.GetSelectsMints(),
		ToHeight:      cmp.Or(request.GetToHeight(), math.MaxUint64),
		MaxEntryCount: int(min(cmp.Or(request.GetPageSize(), defaultStatementPageSize), maxStatementPageSize)),
	}
	// A statement that ended below to_height would look complete.
	if query.MinHeight = query.ToHeight; query.ToHeight == math.MaxUint64 {
		query.MinHeight = max(request.GetMinHeight(), 1)
	}
	switch {
	case err != nil:
		return query, protocol.NewRefusal(protocol.RefusalMalformed, "%v", err)
	case query.ToHeight < query.FromHeight:
		return query, protocol.NewRefusal(protocol.RefusalMalformed, "to_height %d is below from_height %d", query.ToHeight, query.FromHeight)
	case request.GetFromHeight() == 0 && query.FromIndex != 0:
		return query, protocol.NewRefusal(protocol.RefusalMalformed, "from_index %d requires from_height", query.FromIndex)
	default:
		return query, nil
	}
}

func encodeStatement(page *nodeinfo.StatementPage) (*nerovav1.GetStatementResponse, error) {
	response := &nerovav1.GetStatementResponse{
		HasMore: page.HasMore, NextHeight: page.NextHeight, NextIndex: page.NextIndex,
		EarliestHeight: page.EarliestHeight, LatestHeight: page.Latest.Header.Height, LatestCertifiedHeader: codec.Encode(page.Latest),
	}
	hashCount := 0
	for _, entry := range page.Entries {
		hashCount += len(entry.Receipt.Path)
	}
	encoder, buffer := outcomeEncoder{hasReadableFields: true}, newReceiptBuffer(len(page.Entries), hashCount)
	var group *nerovav1.StatementBlock
	var size int
	for _, entry := range page.Entries {
		if size >= maxPageBytes {
			response.HasMore, response.NextHeight, response.NextIndex = true, entry.Receipt.Block.Header.Height, entry.Receipt.Index
			break
		}
		if block := entry.Receipt.Block; group.GetHeight() != block.Header.Height {
			group = &nerovav1.StatementBlock{Height: block.Header.Height, TimeMs: block.Header.TimeMs, CertifiedHeader: codec.Encode(block)}
			response.Blocks, size = append(response.Blocks, group), size+proto.Size(group)
		}
		decoded, err := payment.Decode(entry.Transaction.Body())
		if err != nil {
			return nil, err
		}
		message := &nerovav1.StatementEntry{
			Transaction: entry.Transaction.Bytes(), Receipt: encoder.encodeReceipt(buffer, 0, entry.Receipt), Kind: decoded.Kind, Reference: decoded.Reference,
			PaymentId: decoded.ID, CreatedMs: decoded.CreatedMs, MessageDigest: formatOptionalHash(decoded.MessageDigest),
			Hold: encodeHold(decoded.Hold), Preimage: hex.EncodeToString(decoded.Preimage), Reason: decoded.Reason,
		}
		if entry.Receipt.Result.Code == protocol.ResultSucceeded {
			message.Legs = encodeLegs(decoded.Legs)
		} else {
			message.AttemptedLegs = encodeLegs(decoded.Legs)
		}
		if decoded.Original != nil {
			message.OriginalPaymentId = decoded.Original.ID
		}
		if !decoded.Key.IsZero() {
			message.IdempotencyKey = decoded.Key.String()
		}
		group.Entries, size = append(group.Entries, message), size+proto.Size(message)
	}
	return response, nil
}

func encodeLegs(legs []payment.Leg) (messages []*nerovav1.Leg) {
	for _, leg := range legs {
		messages = append(messages, &nerovav1.Leg{
			From: formatAddress(leg.From), To: formatAddress(leg.To), AssetId: uint32(leg.Asset), Amount: leg.Amount.String(),
		})
	}
	return messages
}

func formatAddress(address *protocol.Address) string {
	if address == nil {
		return ""
	}
	return address.String()
}
