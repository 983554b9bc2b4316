package api

import (
	"cmp"
	"context"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// GetHold implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetHold(ctx context.Context, request *nerovav1.GetHoldRequest) (*nerovav1.GetHoldResponse, error) {
	payer, err := protocol.ParseAddress(request.GetPayer())
	if err = cmp.Or(err, record.ValidateID(request.GetPaymentId())); err != nil {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "%.400s", err))
	}
	proven, err := s.proveKeys(ctx, []protocol.Hash{record.ComputeStateKey(payer, record.DeriveKey(request.GetPaymentId()).Series)}, request.GetMinHeight())
	if err != nil {
		return nil, err
	}
	header, accounts := proven.block.Header, getCall(ctx).Accounts
	response := &nerovav1.GetHoldResponse{
		Status: string(payment.StatusUnknown), Height: header.Height, TimeMs: header.TimeMs, CertifiedHeader: codec.Encode(proven.block), Proof: proven.proofs[0],
	}
	stored, err := record.Decode(proven.values[0])
	var held hold.Hold
	if err == nil && stored.Status.IsHold() {
		held, err = hold.DecodeContents(payer, stored.HoldContents)
	}
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	if stored.Status.IsHold() && slices.ContainsFunc(held.ListParties(), accounts.Permits) {
		response.Status, response.Hold, response.IsReleased = string(payment.FindHoldStatus(&stored, header.TimeMs)), encodeHold(&held), stored.Status != record.StatusReserved
		response.SettledAmount, response.ReturnedAmount = stored.SettledAmount.String(), stored.ReturnedAmount.String()
		response.Reason, response.RecordHeight = stored.Reason, stored.Height
	} else if !accounts.Permits(payer) {
		// A denial would tell the caller which IDs the payer has used.
		response.Proof = codec.Encode(&trie.Proof{})
	}
	return response, nil
}

// encodeHold accepts nil.
func encodeHold(held *hold.Hold) *nerovav1.Hold {
	if held == nil {
		return nil
	}
	return &nerovav1.Hold{
		Payer: held.Payer.String(), Payee: held.Payee.String(), Resolver: held.GetResolver().String(), AssetId: uint32(held.Asset), Amount: held.Amount.String(),
		DeadlineMs: held.DeadlineMs, DurationMs: held.DurationMs, HashLock: formatOptionalHash(held.HashLock),
		PaymentId: held.ID, Reference: held.Reference, MessageDigest: formatOptionalHash(held.MessageDigest),
	}
}

func formatOptionalHash(hash protocol.Hash) string {
	if hash == (protocol.Hash{}) {
		return ""
	}
	return hash.String()
}
