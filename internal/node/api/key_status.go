package api

import (
	"context"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/trie"
)

const (
	maxKeyStatusCount = 128
	// maxKeyProofsSize holds maxKeyStatusCount ordinary proofs of about 5 KB. The
	// proof of an absent range is larger if it ends at a large system entry.
	maxKeyProofsSize = 1 << 20
)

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

// encodeResponse takes the statuses from the verified proofs, as proveKey does.
func (l keyLookup) encodeResponse(caller *credential, proofs []*trie.Proof, block *protocol.CertifiedHeader) (*nerovav1.GetKeyStatusesResponse, error) {
	response := &nerovav1.GetKeyStatusesResponse{Height: block.Header.Height, TimeMs: block.Header.TimeMs, CertifiedHeader: codec.Encode(block)}
	var ranges []keyed.KeyRange
	proofsSize := 0
	for index, key := range l.keys {
		rangeIndex := l.rangeIndexes[index]
		if rangeIndex == len(ranges) {
			if proofsSize > maxKeyProofsSize {
				break
			}
			value, err := proofs[rangeIndex].Verify(block.Header.StateRoot, l.stateKeys[rangeIndex])
			if err != nil {
				return nil, err
			}
			keyRange, err := keyed.DecodeKeyRange(value)
			if err != nil {
				return nil, err
			}
			ranges, response.Proofs = append(ranges, keyRange), append(response.Proofs, caller.encodeProof(proofs[rangeIndex], l.stateKeys[rangeIndex]))
			proofsSize += len(response.GetProofs()[rangeIndex])
		}
		response.Statuses = append(response.Statuses, &nerovav1.KeyStatus{
			IdempotencyKey: key.String(), Status: ranges[rangeIndex].GetStatus(key.Index).String(),
			ProofIndex: uint32(rangeIndex), LastWriteHeight: ranges[rangeIndex].LastWriteHeight,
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
	ctx, cancel := limitHeightWait(ctx, request.GetMinHeight())
	defer cancel()
	proofs, block, err := s.backend.ProveKeys(ctx, lookup.stateKeys, request.GetMinHeight())
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	response, err := lookup.encodeResponse(getCall(ctx).credential, proofs, block)
	return response, s.convertError(ctx, err)
}
