package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// signCancelsFunc returns a cancel that is valid now for each of keys.
type signCancelsFunc func(ctx context.Context, keys []protocol.IdempotencyKey) ([]*protocol.Transaction, error)

func (b *Batch) newCancelSigner(asset protocol.AssetID) signCancelsFunc {
	return func(ctx context.Context, keys []protocol.IdempotencyKey) ([]*protocol.Transaction, error) {
		j, expiryMs := b.journal, b.computeExpiry(ctx)
		return b.pacer.signChunk(len(keys), func(index int) (*protocol.Transaction, error) {
			operation := payment.AttachAccount(keyed.Cancel{Key: keys[index], Asset: asset}, j.account, j.signers)
			return protocol.SignBody(protocol.NewBody(j.genesis, expiryMs, rand.Uint64(), operation, j.signers...), b.options.Signers)
		})
	}
}

var errKeyConsumed = errors.New("a payment has consumed the key")

// closeKeys returns no error once each of keys is canceled or consumed. It returns the keys that it found consumed.
func (b *Batch) closeKeys(ctx context.Context, keys []protocol.IdempotencyKey, signCancels signCancelsFunc) (consumed []protocol.IdempotencyKey, _ error) {
	for idleCount := 0; len(keys) > 0; {
		chunk := keys[:min(b.pacer.getChunkSize(minInFlight), len(keys))]
		cancels, err := signCancels(ctx, chunk)
		if err != nil {
			return consumed, err
		}
		var undecided []protocol.IdempotencyKey
		for index, cancelErr := range b.submitCancels(ctx, cancels) {
			if errors.Is(cancelErr, errKeyConsumed) {
				consumed = append(consumed, chunk[index])
			} else if cancelErr != nil {
				undecided, err = append(undecided, chunk[index]), cmp.Or(err, cancelErr)
			}
		}
		switch {
		case len(undecided) < len(chunk):
			// Overloaded nodes accept a part of each chunk.
			idleCount = 0
		case isExpiryClaim(err) && idleCount+1 < maxIdlePassCount:
			idleCount++
		default:
			return consumed, err
		}
		if keys = keys[len(chunk):]; len(undecided) > 0 {
			keys = slices.Concat(undecided, keys)
		}
	}
	return consumed, nil
}

// submitCancels returns an error for each cancel that may not have succeeded.
func (b *Batch) submitCancels(ctx context.Context, cancels []*protocol.Transaction) []error {
	errs := make([]error, len(cancels))
	var group sync.WaitGroup
	group.Add(len(cancels))
	for index, cancel := range cancels {
		b.options.Ledger.SubmitAsync(ctx, cancel, func(receipt *protocol.Receipt, err error) {
			defer group.Done()
			if err == nil && receipt.Result.Code == protocol.ResultKeyConsumed {
				err = errKeyConsumed
			} else if err == nil && receipt.Result.Code != protocol.ResultSucceeded {
				err = fmt.Errorf("cancel %s failed: %s", cancel.ID(), receipt.Result.Code)
			}
			errs[index] = err
		})
	}
	group.Wait()
	return errs
}
