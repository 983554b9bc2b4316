package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// ReservationLifetime covers the time from an answer until every node sees that the validator has stopped.
const ReservationLifetime = 30 * time.Second

// ReserveRestart commits a reservation for the operator of the voting key, which later callers count as stopped.
// It returns a refusal if no quorum remains without the validators of selectors and of the earlier reservations, or else nil.
//
// A reservation is a readiness signal with counter 0 and no version. The rules reject it as stale,
// or store it where there was no signal, so it changes no readiness.
func ReserveRestart(ctx context.Context, ledger *client.Client, loadKey func() (protocol.Signer, error), selectors, stoppingOperators []string) (refusal *RestartVerdict, _ error) {
	latest, err := ledger.GetCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	var ownKey protocol.PublicKey
	key, keyErr := loadKey()
	if keyErr == nil {
		ownKey = key.PublicKey()
	}
	// Without this first search, waiting operators would keep renewing reservations that exclude each other.
	if refusal, err := checkReservations(ctx, ledger, latest.NextValidators, ownKey, selectors, latest.Header, protocol.TransactionID{}); refusal != nil || err != nil {
		return refusal, err
	} else if keyErr != nil {
		return nil, keyErr
	}
	if index, isValidator := latest.NextValidators.FindIndex(key.PublicKey()); !isValidator || !slices.Contains(stoppingOperators, latest.NextValidators.At(index).Operator) {
		return nil, fmt.Errorf("key %s is not a voting key of %s", key.PublicKey(), strings.Join(stoppingOperators, " or "))
	}
	reservation, err := ledger.SignForValidator(key.PublicKey(), protocol.Signal{}, key)
	if err != nil {
		return nil, err
	}
	receipt, err := ledger.Submit(ctx, reservation, client.WithFirstSubmission())
	if err != nil {
		return nil, err
	}
	return checkReservations(ctx, ledger, latest.NextValidators, key.PublicKey(), selectors, receipt.Block.Header, receipt.Result.ID)
}

func checkReservations(
	ctx context.Context, ledger *client.Client, validators *protocol.ValidatorSet, ownKey protocol.PublicKey, selectors []string,
	header protocol.Header, endID protocol.TransactionID,
) (refusal *RestartVerdict, _ error) {
	operators := map[protocol.PublicKey]string{}
	for _, validator := range validators.Validators() {
		operators[validator.PublicKey] = validator.Operator
	}
	var reserved []string
	err := governance.VisitRecentTransactions(ctx, ledger, header, endID, ReservationLifetime, func(transaction *protocol.Transaction, _ protocol.ResultCode) {
		if transaction.Format().Kind != protocol.KindSignal || protocol.ReadSignal(codec.NewReader(transaction.Payload())).Counter != 0 {
			return
		}
		signer := transaction.Signer(0)
		selector, isValidator := operators[signer]
		if selector == operators[ownKey] { // Only another operator's selectors are unknown.
			selector = signer.String()
		}
		if isValidator && signer != ownKey && !slices.Contains(reserved, selector) {
			reserved = append(reserved, selector)
		}
	})
	if err != nil {
		return nil, err
	}
	// The status is read last, so it shows the stops whose reservations have expired meanwhile.
	status, err := ledger.GetStatus(ctx, 0)
	if err != nil {
		return nil, err
	} else if len(selectors) == 0 {
		selectors = []string{status.GetPublicKey()}
	}
	verdict, err := EvaluateRestart(status, slices.Concat(selectors, reserved), new(uint64(0)))
	if err != nil || verdict.CanRestart {
		return nil, err
	}
	if verdict.IsFinal = false; len(reserved) > 0 {
		verdict.Reason = fmt.Sprintf("%s reserved a restart within the last %s, so %s", strings.Join(reserved, ", "), ReservationLifetime, verdict.Reason)
	}
	return verdict, nil
}
