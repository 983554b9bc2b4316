package api

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
)

// provenValue is a state value, nil if absent, with its proof.
type provenValue struct {
	// held is the value of the held amount beside the key, which only a balance can have.
	value, held []byte
	height      uint64
	proof       *nerovav1.StateProof
}

func limitHeightWait(ctx context.Context, minHeight uint64) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, minHeightTimeout,
		protocol.NewRefusal(protocol.RefusalUnavailable, "node did not reach min_height %d within %s", minHeight, minHeightTimeout))
}

// proveKey takes the value from the verified proof, so a node with corrupt
// state returns an error even to a client that does not verify.
func (s *service) proveKey(ctx context.Context, key protocol.Hash, minHeight uint64) (provenValue, error) {
	ctx, cancel := limitHeightWait(ctx, minHeight)
	defer cancel()
	proof, block, err := s.backend.ProveKey(ctx, key, minHeight)
	if err != nil {
		return provenValue{}, s.convertError(ctx, err)
	}
	value, err := proof.Verify(block.Header.StateRoot, key)
	return provenValue{
		value: value, held: proof.Leaf.FindValue(new(protocol.FindHeldKey(key))), height: block.Header.Height,
		proof: &nerovav1.StateProof{Proof: getCall(ctx).encodeProof(proof, key), CertifiedHeader: codec.Encode(block)},
	}, s.convertError(ctx, err)
}

// maxProofsSize holds 200 ordinary proofs. That of an absent key is larger if it ends at a large system entry.
const maxProofsSize = 1 << 20

// provenValues holds state values, nil if absent, with their encoded proofs under one block.
type provenValues struct {
	values, proofs [][]byte
	// records holds the value of the payment record beside each key, which only a key range can have.
	records [][]byte
	// held is as in provenValue.
	held  [][]byte
	block *protocol.CertifiedHeader
}

// proveKeys is proveKey for as many of keys as fit maxProofsSize, and at least one.
func (s *service) proveKeys(ctx context.Context, keys []protocol.Hash, minHeight uint64) (provenValues, error) {
	ctx, cancel := limitHeightWait(ctx, minHeight)
	defer cancel()
	proofs, block, err := s.backend.ProveKeys(ctx, keys, minHeight)
	proven := provenValues{block: block}
	for index, size := 0, 0; err == nil && index < len(keys) && size <= maxProofsSize; index++ {
		var value []byte
		value, err = proofs[index].Verify(block.Header.StateRoot, keys[index])
		proven.values, proven.proofs = append(proven.values, value), append(proven.proofs, getCall(ctx).encodeProof(proofs[index], keys[index]))
		proven.records = append(proven.records, proofs[index].Leaf.FindValue(new(record.FindStateKey(keys[index]))))
		proven.held = append(proven.held, proofs[index].Leaf.FindValue(new(protocol.FindHeldKey(keys[index]))))
		size += len(proven.proofs[index])
	}
	return proven, s.convertError(ctx, err)
}

// parsePermittedAddress refuses an address that the token of the call may not read.
func parsePermittedAddress(ctx context.Context, text string) (protocol.Address, error) {
	address, err := protocol.ParseAddress(text)
	if err != nil {
		return address, newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "%v", err))
	}
	return address, getCall(ctx).checkAccount(address)
}

// GetBalance implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetBalance(ctx context.Context, request *nerovav1.GetBalanceRequest) (*nerovav1.GetBalanceResponse, error) {
	address, err := parsePermittedAddress(ctx, request.GetAddress())
	if err != nil {
		return nil, err
	}
	key := protocol.ComputeBalanceKey(address, protocol.AssetID(request.GetAssetId()))
	proven, err := s.proveKey(ctx, key, request.GetMinHeight())
	if err != nil {
		return nil, err
	}
	amount, err := protocol.DecodeBalance(proven.value)
	held, heldError := protocol.DecodeBalance(proven.held)
	if err = cmp.Or(err, heldError); err != nil {
		return nil, s.convertError(ctx, err)
	}
	return &nerovav1.GetBalanceResponse{Amount: amount.String(), HeldAmount: held.String(), Height: proven.height, Proof: proven.proof}, nil
}

const maxBalanceCount = 256

// GetBalances implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetBalances(ctx context.Context, request *nerovav1.GetBalancesRequest) (*nerovav1.GetBalancesResponse, error) {
	address, err := parsePermittedAddress(ctx, request.GetAddress())
	if err != nil {
		return nil, err
	}
	firstID, count := request.GetFirstAssetId(), request.GetAssetCount()
	if count == 0 || count > maxBalanceCount || firstID > protocol.MaxAssets-count {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed,
			"asset_count is %d from asset %d, expected 1 to %d assets below %d", count, firstID, maxBalanceCount, protocol.MaxAssets))
	}
	var keyList protocol.KeyList
	for offset := range count {
		keyList.AddBalanceKey(&address, protocol.AssetID(firstID+offset))
	}
	proven, err := s.proveKeys(ctx, keyList.ComputeKeys(), request.GetMinHeight())
	if err != nil {
		return nil, err
	}
	response := &nerovav1.GetBalancesResponse{Proofs: proven.proofs, Height: proven.block.Header.Height, CertifiedHeader: codec.Encode(proven.block)}
	for index, value := range proven.values {
		amount, err := protocol.DecodeBalance(value)
		held, heldError := protocol.DecodeBalance(proven.held[index])
		if err = cmp.Or(err, heldError); err != nil {
			return nil, s.convertError(ctx, err)
		}
		response.Amounts, response.HeldAmounts = append(response.Amounts, amount.String()), append(response.HeldAmounts, held.String())
	}
	return response, nil
}

// GetState implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetState(ctx context.Context, request *nerovav1.GetStateRequest) (*nerovav1.GetStateResponse, error) {
	var key protocol.Hash
	if err := key.UnmarshalText([]byte(request.GetKey())); err != nil {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "key: %v", err))
	} else if err := s.checkStateKey(ctx, key); err != nil {
		return nil, err
	}
	proven, err := s.proveKey(ctx, key, request.GetMinHeight())
	if err != nil {
		return nil, err
	}
	return &nerovav1.GetStateResponse{Value: proven.value, Height: proven.height, Proof: proven.proof}, nil
}

// GetAssets implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetAssets(ctx context.Context, request *nerovav1.GetAssetsRequest) (*nerovav1.GetAssetsResponse, error) {
	if request.GetAcceptsTable() {
		if table, err := s.findAssetTable(ctx, request.GetMinHeight()); table != nil || err != nil {
			return &nerovav1.GetAssetsResponse{Table: table}, err
		}
	}
	response := &nerovav1.GetAssetsResponse{}
	for assetID, size := request.GetFirstAssetId(), 0; len(response.GetAssets()) < maxPageSize && size < maxPageBytes; assetID++ {
		proven, err := s.proveKey(ctx, protocol.ComputeAssetKey(protocol.AssetID(assetID)), request.GetMinHeight())
		if err != nil {
			return nil, err
		}
		if proven.value == nil {
			response.EndProof = proven.proof
			break
		}
		size += proto.Size(proven.proof)
		asset, err := protocol.DecodeAsset(proven.value)
		if err != nil {
			return nil, s.convertError(ctx, err)
		}
		response.Assets = append(response.Assets, &nerovav1.Asset{
			AssetId: assetID, Code: asset.Code, Scale: uint32(asset.Scale), Issuer: asset.Issuer.String(), Proof: proven.proof,
		})
	}
	return response, nil
}
