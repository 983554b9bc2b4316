package batch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// claim is a set of deposits that create markers. No attempt is signed until a
// claim that follows it in the journal is complete. Only one journal can complete
// the claim of a sequence number, so any copy that lacks a signed attempt stops.
type claim struct {
	// nonce is random, so the claims of two copies of a journal differ.
	nonce, expiryMs uint64
	// None of conflicting existed at absentHeight.
	absentHeight         uint64
	created, conflicting []marker
}

func (c claim) EncodeTo(w *codec.Writer) {
	w.Uint64(c.nonce)
	w.Uint64(c.expiryMs)
	w.Uint64(c.absentHeight)
	codec.WriteList(w, c.created)
	codec.WriteList(w, c.conflicting)
}

func readClaim(r *codec.Reader) *claim {
	return &claim{nonce: r.Uint64(), expiryMs: r.Uint64(), absentHeight: r.Uint64(), created: readMarkers(r), conflicting: readMarkers(r)}
}

func readMarkers(r *codec.Reader) []marker {
	return codec.ReadList(r, probedRowCount+protocol.MaxAssets, len(codec.Encode(marker{})), readMarker)
}

// claimAttempts returns nil once every recorded attempt may be signed.
func (b *Batch) claimAttempts(ctx context.Context) error {
	for failureCount := 0; b.journal.unclaimedAsset != nil; {
		if failureCount == maxPassCount {
			return fmt.Errorf("the deposits that record the batch on the ledger failed or expired %d times: "+
				"the account must hold the smallest unit of each asset that it pays", maxPassCount)
		}
		ownedCount := len(b.journal.ownedMarkers)
		if err := b.beginClaim(ctx); err != nil {
			return err
		}
		if err := b.settleClaim(ctx); err != nil {
			return err
		}
		// An account with fewer units than markers needs several claims.
		if len(b.journal.ownedMarkers) == ownedCount {
			failureCount++
		} else if b.journal.unclaimedAsset == nil {
			b.unmarkedSamples = nil
			b.options.ReportProgress("Recorded the batch on the ledger")
		}
	}
	return nil
}

func (b *Batch) beginClaim(ctx context.Context) error {
	begun := claim{nonce: rand.Uint64(), conflicting: b.listConflictingMarkers()}
	absentHeight, blockTimeMs, err := b.checkMarkers(ctx, begun.conflicting)
	if err != nil {
		return err
	}
	begun.absentHeight, begun.expiryMs = absentHeight, blockTimeMs+uint64(validity.Milliseconds())
	// A labeled batch has the unlabeled markers too, so a rerun that omits the label is refused.
	for _, label := range slices.Compact([]string{b.options.Label, ""}) {
		begun.created = append(begun.created, listRowMarkers(b.unmarkedSamples, label, markedRowCount)...)
	}
	states, err := b.readMarkers(ctx, begun.created)
	if err != nil {
		return err
	}
	// A conflicting marker stays even if it has just appeared: its deposit makes settleClaim find the conflict.
	begun.created = slices.DeleteFunc(begun.created, func(m marker) bool { return states[m].exists && !slices.Contains(begun.conflicting, m) })
	begun.created = append(begun.created, marker{b.journal.getNextSequenceMarker(), *b.journal.unclaimedAsset})
	return b.journal.recordClaim(begun)
}

// settleClaim sends the deposits of the pending claim, if there is one, takes
// them back and records the outcome. Each step is safe to repeat after a crash.
func (b *Batch) settleClaim(ctx context.Context) error {
	pending := b.journal.pendingClaim
	if pending == nil {
		return nil
	}
	deposits := make(protocol.Transactions, len(pending.created))
	for index, m := range pending.created {
		var err error
		body := protocol.NewBody(b.journal.genesis, pending.expiryMs, pending.nonce, b.buildDeposit(m), b.journal.sender)
		if deposits[index], err = body.Sign(b.options.Key); err != nil {
			return err
		}
	}
	if err := b.submitMarkerTransfers(ctx, deposits); err != nil {
		return err
	}
	owned, conflict, err := b.findClaimOutcome(ctx, pending)
	if err == nil {
		err = b.refundDeposits(ctx, pending.created)
	}
	if err == nil {
		err = b.journal.recordClaimOutcome(owned)
	}
	if err == nil && conflict != nil {
		err = b.newConflictError(*conflict)
	}
	return err
}

// findClaimOutcome verifies every block from the proofs of absence to the claim's
// last deposit or its expiry. It returns the markers that the claim credited before
// another one credited a conflicting marker, and that marker.
func (b *Batch) findClaimOutcome(ctx context.Context, pending *claim) (owned []marker, conflict *marker, err error) {
	markersByPayload := map[string]marker{}
	for _, m := range slices.Concat(pending.created, pending.conflicting) {
		markersByPayload[string(codec.Encode(b.buildDeposit(m)))] = m
	}
	remainingCount := len(pending.created)
	for block, err := range b.options.Ledger.StreamBlocks(ctx, client.BlockRange{From: pending.absentHeight + 1}) {
		if err != nil {
			return nil, nil, fmt.Errorf("read the blocks after height %d, which show whether a copy of the file is being paid: %w", pending.absentHeight, err)
		}
		for index, transaction := range block.Transactions {
			m, isDeposit := markersByPayload[string(transaction.Payload())]
			hasSucceeded := block.Results[index].Code == protocol.ResultSucceeded
			switch {
			case !isDeposit || transaction.Signer(0) != b.journal.sender:
			case transaction.Nonce() == pending.nonce:
				if hasSucceeded {
					owned = append(owned, m)
				}
				if remainingCount--; remainingCount == 0 {
					return owned, nil, nil
				}
			case hasSucceeded && slices.Contains(pending.conflicting, m):
				return owned, &m, nil
			}
		}
		if block.Header.TimeMs >= pending.expiryMs {
			break
		}
	}
	return owned, nil, nil
}

// refundDeposits returns nil once the markers are proven to hold nothing.
func (b *Batch) refundDeposits(ctx context.Context, markers []marker) error {
	for pass := 0; ; pass++ {
		states, err := b.readMarkers(ctx, markers)
		if err != nil {
			return err
		}
		var refunds protocol.Transactions
		for m, state := range states {
			if state.amount.IsZero() {
				continue
			}
			key, expiryMs := b.deriveMarkerKey(m.markerID), state.header.TimeMs+uint64(validity.Milliseconds())
			transfer := protocol.Transfer{To: b.journal.sender.Address(), Asset: m.asset, Amount: state.amount}
			refund, err := protocol.NewBody(b.journal.genesis, expiryMs, rand.Uint64(), transfer, key.PublicKey()).Sign(key)
			if err != nil {
				return err
			}
			refunds = append(refunds, refund)
		}
		if len(refunds) == 0 {
			return nil
		} else if pass == maxPassCount {
			return fmt.Errorf("%d batch markers still hold their deposit after %d refunds", len(refunds), maxPassCount)
		}
		if err := b.submitMarkerTransfers(ctx, refunds); err != nil {
			return err
		}
	}
}

// submitMarkerTransfers waits until each transfer has a receipt or is claimed to
// have expired. The caller reads the outcome from the ledger.
func (b *Batch) submitMarkerTransfers(ctx context.Context, transfers protocol.Transactions) error {
	var answered sync.WaitGroup
	errs := make([]error, len(transfers))
	answered.Add(len(transfers))
	for index, transfer := range transfers {
		b.options.Ledger.SubmitAsync(ctx, transfer, func(_ *protocol.Receipt, err error) {
			errs[index] = err
			answered.Done()
		})
	}
	answered.Wait()
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil && !isExpiryClaim(err) }); index >= 0 {
		return fmt.Errorf("record the batch on the ledger: %w", errs[index])
	}
	return nil
}

func isExpiryClaim(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	return (isRefusal && refusal.Code == protocol.RefusalExpired) || errors.Is(err, client.ErrExpiryUnconfirmed)
}
