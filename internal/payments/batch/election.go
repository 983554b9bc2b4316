package batch

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// All runs of an approval send the same payments, so a receipt does not show which run paid. The
// ledger therefore elects the one machine that reports them. An approval has presigned cancels of
// markerCount unused keys, its markers. Each machine commits its own random half before it pays,
// and is elected if no other marker was committed before the last of these.
//
// Two different halves cannot both win: the one that is complete first has a marker that the other
// lacks, and that marker precedes the other's last. Two machines draw the same half once in 2.7 million.
const markerCount = 24

// markerReceiptTimeout ends the wait for another machine's marker, which has another transaction ID in another window.
const markerReceiptTimeout = 5 * time.Second

func (a *Approval) deriveMarkerKey(index int) protocol.IdempotencyKey {
	digest := sha256.Sum256(fmt.Appendf(nil, "nerova-approval-marker %d %d", a.nonce, a.ExpiryMs))
	return protocol.IdempotencyKey{Series: protocol.Series(digest[:]), Index: uint64(index)}
}

// selectMarkers returns the same indexes for all runs that share the claim directory, which decides among those.
func (b *Batch) selectMarkers() ([]int, error) {
	store := b.journal.claims
	identity, err := store.loadSharedClaimant()
	if err != nil {
		if identity, err = store.loadClaimant(); err != nil {
			return nil, err
		}
	}
	// A copy of the directory gets other markers, unless it has the same path on a host of the same name.
	hostName, _ := os.Hostname()
	seed := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", identity, hostName, filepath.Clean(store.directory), b.options.Approval.nonce))
	return rand.New(rand.NewChaCha8(seed)).Perm(markerCount)[:markerCount/2], nil
}

// runElection records whether this batch reports the payments of its approval, unless the journal has that result.
func (b *Batch) runElection(ctx context.Context) error {
	approval := b.options.Approval
	if approval == nil || !approval.hasMarkers() {
		return nil
	} else if _, isDecided := b.journal.isElected[approval.nonce]; isDecided {
		return nil
	}
	isElected, err := b.commitMarkers(ctx)
	if err != nil {
		return fmt.Errorf("check whether another machine uses the approval: %w", err)
	}
	return b.journal.recordElection(approval.nonce, isElected)
}

func (b *Batch) commitMarkers(ctx context.Context) (isElected bool, _ error) {
	approval, ledger := b.options.Approval, b.options.Ledger
	ownIndexes, err := b.selectMarkers()
	if err != nil {
		return false, err
	}
	expiryMs, err := approval.selectExpiry(b.estimateTimeMs(ctx))
	if err != nil {
		return false, err
	}
	markers, keys := make([]*protocol.Transaction, markerCount), make([]protocol.IdempotencyKey, markerCount)
	for index := range markerCount {
		keys[index] = approval.deriveMarkerKey(index)
		if markers[index], err = approval.buildMarker(index, expiryMs); err != nil {
			return false, err
		}
	}
	var lastPosition client.Position
	results := make(chan response, len(ownIndexes))
	for _, index := range ownIndexes {
		ledger.SubmitAsync(ctx, markers[index], func(receipt *protocol.Receipt, err error) {
			results <- response{CommittedTransaction: client.CommittedTransaction{Receipt: receipt}, err: err}
		})
	}
	for range ownIndexes {
		result := <-results
		if result.err != nil {
			return false, result.err
		} else if code := result.Receipt.Result.Code; code != protocol.ResultSucceeded {
			return false, fmt.Errorf("transaction %s failed: %s", result.Receipt.Result.ID, code)
		} else if isAfter(result.Receipt, lastPosition) {
			lastPosition = client.Position{Height: result.Receipt.Block.Header.Height, Index: result.Receipt.Index}
		}
	}
	statuses, err := ledger.GetKeyStatuses(ctx, approval.Account, keys)
	if err != nil {
		return false, err
	}
	lookupContext, cancel := context.WithTimeout(ctx, markerReceiptTimeout)
	defer cancel()
	var lookups errgroup.Group
	for index, status := range statuses {
		if status.Status == keyed.StatusOpen || slices.Contains(ownIndexes, index) {
			continue
		}
		lookups.Go(func() error {
			receipt, err := ledger.WaitForReceipt(lookupContext, markers[index].ID())
			if err == nil && !isAfter(receipt, lastPosition) {
				return fmt.Errorf("marker %d was committed earlier", index)
			}
			return err
		})
	}
	return lookups.Wait() == nil, ctx.Err()
}

func isAfter(receipt *protocol.Receipt, position client.Position) bool {
	height := receipt.Block.Header.Height
	return height > position.Height || (height == position.Height && receipt.Index > position.Index)
}
