package batch

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// cancelKeys returns nil once each of keys is canceled or consumed. The account must have held asset.
func (b *Batch) cancelKeys(ctx context.Context, keys []protocol.IdempotencyKey, asset protocol.AssetID) error {
	j := b.journal
	for idleCount := 0; len(keys) > 0; {
		chunk, expiryMs := keys[:min(b.pacer.getChunkSize(maxInFlight), len(keys))], b.computeExpiry(ctx)
		cancels, err := b.pacer.signChunk(len(chunk), func(index int) (*protocol.Transaction, error) {
			operation := payment.AttachAccount(keyed.Cancel{Key: chunk[index], Asset: asset}, j.account, j.signers)
			return protocol.SignBody(protocol.NewBody(j.genesis, expiryMs, rand.Uint64(), operation, j.signers...), b.options.Signers)
		})
		if err != nil {
			return err
		}
		var undecided []protocol.IdempotencyKey
		for index, cancelErr := range b.submitCancels(ctx, cancels) {
			if cancelErr != nil {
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
			return err
		}
		if keys = keys[len(chunk):]; len(undecided) > 0 {
			keys = slices.Concat(undecided, keys)
		}
	}
	return nil
}

// submitCancels returns an error for each cancel whose key may still be open.
func (b *Batch) submitCancels(ctx context.Context, cancels []*protocol.Transaction) []error {
	errs := make([]error, len(cancels))
	var group sync.WaitGroup
	group.Add(len(cancels))
	for index, cancel := range cancels {
		b.options.Ledger.SubmitAsync(ctx, cancel, func(receipt *protocol.Receipt, err error) {
			defer group.Done()
			if err == nil && receipt.Result.Code != protocol.ResultSucceeded && receipt.Result.Code != protocol.ResultKeyConsumed {
				err = fmt.Errorf("cancel %s failed: %s", cancel.ID(), receipt.Result.Code)
			}
			errs[index] = err
		})
	}
	group.Wait()
	return errs
}
