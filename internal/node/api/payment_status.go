package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

// GetPaymentStatus implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetPaymentStatus(ctx context.Context, request *nerovav1.GetPaymentStatusRequest) (*nerovav1.GetPaymentStatusResponse, error) {
	contents, err := parsePayment(request)
	if err != nil {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalMalformed, "%.400s", err))
	}
	c, closingKeys := getCall(ctx), contents.ListClosingKeys()
	isPayer := !slices.ContainsFunc(closingKeys, func(key payment.AccountKey) bool { return !c.Accounts.Permits(key.Account) })
	if !c.isPartyTo(&contents) {
		return nil, newLimitError("account " + contents.Account.String() + " and every account of the legs")
	}
	// The owner's key moves to the front. All are read in one state.
	closingKeys = slices.Concat(closingKeys[len(closingKeys)-1:], closingKeys[:len(closingKeys)-1])
	var stateKeys []protocol.Hash
	for _, key := range closingKeys {
		stateKeys = append(stateKeys, keyed.ComputeStateKey(key.Account, key.Key))
	}
	stateKeys = append(stateKeys, protocol.ComputeSystemKey(protocol.KeyPaymentPolicy))
	proven, err := s.proveKeys(ctx, stateKeys, request.GetMinHeight())
	if err != nil {
		return nil, err
	} else if len(proven.values) < len(stateKeys) {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalUnavailable, "the proofs exceed %d bytes: use GetKeyStatuses", maxProofsSize))
	}
	response, err := encodePaymentStatus(contents, closingKeys, proven)
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	// Any other status would tell a payee which IDs the payer has used for other payments.
	if !isPayer && response.GetStatus() == string(payment.StatusPaid) {
		response.Proofs = response.GetProofs()[:1]
	} else if !isPayer {
		response.Status, response.RecordHeight, response.Proofs = string(payment.StatusUnknown), 0, [][]byte{codec.Encode(&trie.Proof{})}
	}
	return response, nil
}

// encodePaymentStatus takes the values of keys, of which the owner's is first, followed by the policy.
func encodePaymentStatus(contents payment.Payment, keys []payment.AccountKey, proven provenValues) (*nerovav1.GetPaymentStatusResponse, error) {
	header, statuses := proven.block.Header, map[payment.AccountKey]keyed.Status{}
	var stored record.Record
	for index, key := range keys {
		entries, err := record.DecodeKeyEntries(proven.values[index], proven.records[index])
		if err != nil {
			return nil, err
		}
		if statuses[key] = entries.Range.GetStatus(0); index == 0 {
			statuses[key], _ = entries.GetStatus(0)
			stored = entries.Record
		}
	}
	status, _ := contents.DecideStatus(stored, func(key payment.AccountKey) keyed.Status { return statuses[key] })
	if status.IsHold() {
		status = payment.FindHoldStatus(&stored, header.TimeMs)
	}
	policy, err := codec.Decode(proven.values[len(keys)], protocol.ReadPaymentPolicy)
	if contents.NeedsWatermark(status, stored) && policy.IsTooOld(contents.CreatedMs, header.TimeMs) {
		status = payment.StatusUnknown
	}
	return &nerovav1.GetPaymentStatusResponse{
		Status: string(status), RecordHeight: stored.Height, Height: header.Height, TimeMs: header.TimeMs,
		CertifiedHeader: codec.Encode(proven.block), Proofs: proven.proofs,
	}, err
}

func parsePayment(request *nerovav1.GetPaymentStatusRequest) (payment.Payment, error) {
	payer, err := protocol.ParseAddress(request.GetPayer())
	if err != nil {
		return payment.Payment{}, fmt.Errorf("payer: %w", err)
	}
	details := record.Details{ID: request.GetPaymentId(), Reference: request.GetReference(), CreatedMs: request.GetCreatedMs()}
	if digest := request.GetMessageDigest(); digest != "" {
		err = details.MessageDigest.UnmarshalText([]byte(digest))
	}
	if err = cmp.Or(err, details.Validate()); err != nil {
		return payment.Payment{}, err
	}
	if len(request.GetLegs()) == 0 {
		if details.Reference != "" || request.GetMessageDigest() != "" {
			return payment.Payment{}, errors.New("reference and message_digest need legs")
		}
		return payment.DecodeOperation(record.Cancel{Details: details}, payer)
	}
	operation, err := parseLegs(request.GetLegs(), payer)
	if err != nil {
		return payment.Payment{}, err
	}
	contents, err := payment.DecodeOperation(record.Payment{Operation: operation, Details: details}, payer)
	if err == nil && contents.Account != payer {
		err = fmt.Errorf("payer is %s, expected the lowest debited address %s", payer, contents.Account)
	}
	return contents, err
}

// parseLegs returns the transfer, mint, burn or settlement that has messages as its legs.
func parseLegs(messages []*nerovav1.Leg, payer protocol.Address) (protocol.Operation, error) {
	if len(messages) > settlement.MaxLegs {
		return nil, fmt.Errorf("legs has %d elements, maximum is %d", len(messages), settlement.MaxLegs)
	}
	first := messages[0]
	isMint, isBurn := len(messages) == 1 && first.GetFrom() == "", len(messages) == 1 && first.GetFrom() != "" && first.GetTo() == ""
	legs := make([]settlement.Leg, len(messages))
	for index, message := range messages {
		leg := &legs[index]
		leg.Asset = protocol.AssetID(message.GetAssetId())
		err := leg.Amount.UnmarshalText([]byte(message.GetAmount()))
		if !isMint {
			err = cmp.Or(err, leg.From.UnmarshalText([]byte(message.GetFrom())))
		}
		if !isBurn {
			err = cmp.Or(err, leg.To.UnmarshalText([]byte(message.GetTo())))
		}
		if err != nil {
			return nil, fmt.Errorf("legs[%d]: %w", index, err)
		}
	}
	switch transfer := (protocol.Transfer{To: legs[0].To, Asset: legs[0].Asset, Amount: legs[0].Amount}); {
	case len(legs) > 1:
		return settlement.Settlement{Legs: legs}, nil
	case isMint:
		return protocol.Mint(transfer), nil
	case legs[0].From != payer:
		return nil, fmt.Errorf("legs[0].from is %s, expected the payer %s", legs[0].From, payer)
	case isBurn:
		return protocol.Burn{Asset: transfer.Asset, Amount: transfer.Amount}, nil
	default:
		return transfer, nil
	}
}
