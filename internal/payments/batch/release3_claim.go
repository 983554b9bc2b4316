package batch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// release3History is what the records of release 3 add to a journal.
type release3History struct {
	hasRecords bool
	// attemptCounts has the number of attempts of each series.
	attemptCounts map[protocol.Series]uint64
	// unclaimedAttempts were recorded after the last complete claim.
	unclaimedAttempts []*attempt
	// pendingClaim has no recorded outcome.
	pendingClaim      *claim
	hasCompletedClaim bool
	ownedMarkers      []marker
	// sequenceNumber is the number of sequence markers in ownedMarkers.
	sequenceNumber uint64
}

// addAttempt gives a the key with which its row is paid if a does not succeed. A retry keeps previousKey.
func (h *release3History) addAttempt(a *attempt, previousKey protocol.IdempotencyKey, label string) {
	if !h.hasRecords {
		h.hasRecords, h.attemptCounts = true, map[protocol.Series]uint64{}
	}
	if a.key, a.isFromRelease3 = previousKey, true; previousKey.IsZero() {
		a.key.Series = a.deriveSeries(label)
		a.key.Index = h.attemptCounts[a.key.Series]
		h.attemptCounts[a.key.Series]++
	}
	h.unclaimedAttempts = append(h.unclaimedAttempts, a)
}

// listUnsignedAttempts omits the unclaimed attempts that a keyed one has replaced.
func (h *release3History) listUnsignedAttempts() []*attempt {
	return slices.DeleteFunc(selectUnknown(h.unclaimedAttempts), func(a *attempt) bool { return !a.isFromRelease3 })
}

func (h *release3History) applyClaimOutcome(r *codec.Reader) {
	owned := readMarkers(r)
	if h.pendingClaim == nil {
		r.Failf("record has the outcome of no claim")
		return
	}
	if len(owned) == len(h.pendingClaim.created) {
		h.unclaimedAttempts, h.hasCompletedClaim = nil, true
	}
	if slices.ContainsFunc(owned, func(m marker) bool { return m.kind == markerSequence }) {
		h.sequenceNumber++
	}
	h.pendingClaim, h.ownedMarkers = nil, append(h.ownedMarkers, owned...)
}

// mayOwnMarker is exact unless a claim is pending, which only a dry run leaves unsettled.
func (h *release3History) mayOwnMarker(m marker) bool {
	return slices.Contains(h.ownedMarkers, m) || (h.pendingClaim != nil && slices.Contains(h.pendingClaim.created, m))
}

// claim is a set of deposits with which release 3 created markers. It signed no attempt
// until a claim that follows it in the journal was complete. Only one journal can complete
// the claim of a sequence number, so any copy that lacks a signed attempt stops.
type claim struct {
	// nonce is random, so the claims of two copies of a journal differ.
	nonce, expiryMs uint64
	// None of conflicting existed at absentHeight.
	absentHeight         uint64
	created, conflicting []marker
}

// findLabel returns the label of the batch, which only its first complete claim and earlier ones state.
func (c *claim) findLabel() (label string, isKnown bool) {
	if index := slices.IndexFunc(c.conflicting, func(m marker) bool { return m.kind == markerRow }); index >= 0 {
		return c.conflicting[index].label, true
	}
	return "", false
}

func readClaim(r *codec.Reader) *claim {
	return &claim{nonce: r.Uint64(), expiryMs: r.Uint64(), absentHeight: r.Uint64(), created: readMarkers(r), conflicting: readMarkers(r)}
}

func readMarkers(r *codec.Reader) []marker {
	return codec.ReadList(r, probedRowCount+protocol.MaxAssets, len(codec.Encode(marker{})), readMarker)
}

// settleClaim records the outcome of a claim during which release 3 was interrupted,
// and takes back the deposits that it left. Each step is safe to repeat after a crash.
func (r markerReader) settleClaim(ctx context.Context) error {
	pending := r.journal.release3.pendingClaim
	if pending == nil {
		return nil
	} else if r.options.Release3Seed == nil {
		return errSeedRequired
	}
	r.options.ReportProgress("Waiting until " + formatTime(pending.expiryMs) + " at the latest, for the last transactions of release 3")
	owned, err := r.findOwnedMarkers(ctx, pending)
	if err == nil {
		err = r.refundDeposits(ctx, pending.created)
	}
	if err != nil {
		return err
	}
	return r.journal.recordClaimOutcome(owned)
}

// findOwnedMarkers verifies every block from the proofs of absence to the claim's
// last deposit or its expiry. It returns the markers that the claim credited before
// another one credited a conflicting marker.
func (r markerReader) findOwnedMarkers(ctx context.Context, pending *claim) (owned []marker, err error) {
	markersByPayload := map[string]marker{}
	for _, m := range slices.Concat(pending.created, pending.conflicting) {
		markersByPayload[string(codec.Encode(r.buildDeposit(m)))] = m
	}
	remainingCount := len(pending.created)
	for block, err := range r.options.Ledger.StreamBlocks(ctx, client.BlockRange{From: pending.absentHeight + 1}) {
		if err != nil {
			return nil, fmt.Errorf("read the blocks after height %d, which show whether a copy of the file is being paid: %w", pending.absentHeight, err)
		}
		for index, transaction := range block.Transactions {
			m, isDeposit := markersByPayload[string(transaction.Payload())]
			hasSucceeded := block.Results[index].Code == protocol.ResultSucceeded
			switch {
			case !isDeposit || transaction.Signer(0).Address() != r.journal.account:
			case transaction.Nonce() == pending.nonce:
				if hasSucceeded {
					owned = append(owned, m)
				}
				if remainingCount--; remainingCount == 0 {
					return owned, nil
				}
			case hasSucceeded && slices.Contains(pending.conflicting, m):
				return owned, nil
			}
		}
		if block.Header.TimeMs >= pending.expiryMs {
			break
		}
	}
	return owned, nil
}

func (r markerReader) refundDeposits(ctx context.Context, markers []marker) error {
	states, err := r.readMarkers(ctx, markers)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for m, state := range states {
		if state.amount.IsZero() {
			continue
		}
		group.Go(func() error {
			key, expiryMs := r.deriveMarkerKey(m.markerID), state.header.TimeMs+uint64(validity.Milliseconds())
			transfer := protocol.Transfer{To: r.journal.account, Asset: m.asset, Amount: state.amount}
			refund, err := protocol.NewBody(r.journal.genesis, expiryMs, rand.Uint64(), transfer, key.PublicKey()).Sign(key)
			if err == nil {
				// A failure receipt means that the refund of release 3 came first.
				_, err = r.options.Ledger.Submit(ctx, refund)
			}
			return err
		})
	}
	return group.Wait()
}
