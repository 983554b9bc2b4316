package api

import (
	"context"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

const maxKeyStatusCount = 128

// keyLookup is a parsed GetKeyStatusesRequest.
type keyLookup struct {
	address protocol.Address
	keys    []protocol.IdempotencyKey
	// stateKeys are those of the distinct ranges, in order of first use.
	stateKeys []protocol.Hash
	// rangeIndexes has each key's index in stateKeys.
	rangeIndexes []int
}

func parseKeyLookup(request *nerovav1.GetKeyStatusesRequest) (lookup keyLookup, refusal *protocol.Refusal) {
	address, err := protocol.ParseAddress(request.GetAddress())
	if err != nil {
		return lookup, protocol.NewRefusal(protocol.RefusalMalformed, "%v", err)
	}
	lookup.address = address
	if count := len(request.GetIdempotencyKeys()); count == 0 || count > maxKeyStatusCount {
		return lookup, protocol.NewRefusal(protocol.RefusalMalformed, "idempotency_keys has %d keys, expected 1 to %d", count, maxKeyStatusCount)
	}
	for index, text := range request.GetIdempotencyKeys() {
		var key protocol.IdempotencyKey
		if err := key.UnmarshalText([]byte(text)); err != nil {
			return lookup, protocol.NewRefusal(protocol.RefusalMalformed, "idempotency_keys[%d]: %.200s", index, err)
		}
		stateKey := keyed.ComputeStateKey(address, key)
		if !slices.Contains(lookup.stateKeys, stateKey) {
			lookup.stateKeys = append(lookup.stateKeys, stateKey)
		}
		lookup.keys, lookup.rangeIndexes = append(lookup.keys, key), append(lookup.rangeIndexes, slices.Index(lookup.stateKeys, stateKey))
	}
	return lookup, nil
}

func (l keyLookup) encodeResponse(proven provenValues) (*nerovav1.GetKeyStatusesResponse, error) {
	header := proven.block.Header
	response := &nerovav1.GetKeyStatusesResponse{Proofs: proven.proofs, Height: header.Height, TimeMs: header.TimeMs, CertifiedHeader: codec.Encode(proven.block)}
	for index, key := range l.keys {
		rangeIndex := l.rangeIndexes[index]
		if rangeIndex == len(proven.values) {
			break
		}
		entries, err := record.DecodeKeyEntries(proven.values[rangeIndex], proven.records[rangeIndex])
		if err != nil {
			return nil, err
		}
		status, lastWriteHeight := entries.GetStatus(key.Index)
		response.Statuses = append(response.Statuses, &nerovav1.KeyStatus{
			IdempotencyKey: key.String(), Status: status.String(),
			ProofIndex: uint32(rangeIndex), LastWriteHeight: lastWriteHeight,
		})
	}
	return response, nil
}

// GetKeyStatuses implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetKeyStatuses(ctx context.Context, request *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	lookup, refusal := parseKeyLookup(request)
	if refusal != nil {
		return nil, newRefusalError(refusal)
	} else if err := getCall(ctx).checkAccount(lookup.address); err != nil {
		return nil, err
	}
	proven, err := s.proveKeys(ctx, lookup.stateKeys, request.GetMinHeight())
	if err != nil {
		return nil, err
	}
	response, err := lookup.encodeResponse(proven)
	return response, s.convertError(ctx, err)
}
