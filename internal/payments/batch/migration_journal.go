package batch

import (
	"context"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// The records of releases 1 to 4, besides recordReceipts, and that of their migration.
const (
	recordRelease3Signed       = 1
	recordUnsuccessful         = 3
	recordRelease3Claim        = 4
	recordRelease3ClaimOutcome = 5
	recordRelease4Signed       = 6
	recordCancels              = 8
)

// Before it signed anything, release 3 made a claim: it credited markers, which are
// accounts that stand for a sampled row or for the next run of a state directory.
const (
	markerRow      = 1
	markerSequence = 2
)

// legacyHistory is what the records of an earlier release add to a journal.
type legacyHistory struct {
	label      string
	firstNonce uint64
	// absentHeights has, for each attempt, a height that precedes its signing.
	absentHeights map[*attempt]uint64
	// pendingMarkers are those of the claim that has no outcome, and pendingExpiryMs is the expiry of its deposits.
	pendingMarkers  []marker
	pendingExpiryMs uint64
	// hasKeys means that release 4 has signed an attempt.
	hasKeys bool
	// sequenceNumber counts the sequence markers that the claims have created.
	sequenceNumber uint64
	// isOriginal means that the earlier release has checked that the file is no copy of one that release 3 paid.
	isOriginal bool
	// canceledKeys were open when the migration began to cancel them.
	canceledKeys map[protocol.IdempotencyKey]bool
}

func (j *journal) applyLegacyRecord(kind uint8, r *codec.Reader) error {
	if j.legacy == nil {
		j.legacy = &legacyHistory{absentHeights: map[*attempt]uint64{}, canceledKeys: map[protocol.IdempotencyKey]bool{}}
	}
	switch h := j.legacy; kind {
	case recordRelease3Signed, recordRelease4Signed:
		return j.applyLegacySigned(r, kind == recordRelease3Signed)
	case recordUnsuccessful:
		for range r.Count(MaxRowCount, 4) {
			j.findLegacyAttempt(r, uint64(r.Uint32())).outcome = outcome{}
		}
	case recordRelease3Claim:
		_, h.pendingExpiryMs, _ = r.Uint64(), r.Uint64(), r.Uint64() // The others are the nonce and a height.
		h.pendingMarkers = h.readMarkers(r)
		h.readMarkers(r)
	case recordRelease3ClaimOutcome:
		created := h.readMarkers(r)
		if slices.ContainsFunc(created, func(m marker) bool { return m.kind == markerSequence }) {
			h.sequenceNumber++
		}
		h.isOriginal, h.pendingMarkers = h.isOriginal || len(created) == len(h.pendingMarkers), nil
	case recordCancels:
		for range r.Count(MaxRowCount, len(protocol.Series{})) {
			h.canceledKeys[protocol.ReadIdempotencyKey(r)] = true
		}
	default:
		r.Failf("unknown record kind %d", kind)
	}
	return nil
}

// readMarkers also stores the label, which release 3 recorded only in row markers.
func (h *legacyHistory) readMarkers(r *codec.Reader) []marker {
	return codec.ReadList(r, 2*protocol.MaxAssets, 1, func(r *codec.Reader) marker {
		m := marker{kind: r.Uint8(), value: r.Uint64(), label: string(r.ShortBytes()), asset: protocol.AssetID(r.Uint32())}
		if m.kind == markerRow && m.label != "" {
			h.label = m.label
		}
		return m
	})
}

func (j *journal) applyLegacySigned(r *codec.Reader, isUnkeyed bool) error {
	h, genesis := j.legacy, protocol.ReadHash(r)
	var account protocol.Address
	var signers []protocol.PublicKey
	if isUnkeyed {
		signers = []protocol.PublicKey{protocol.ReadPublicKey(r)}
		account = signers[0].Address()
	} else {
		account, signers, h.label, h.isOriginal = protocol.ReadAddress(r), readSigners(r), string(r.ShortBytes()), true
	}
	h.firstNonce, h.hasKeys = r.Uint64(), h.hasKeys || !isUnkeyed
	expiryMs, absentHeight := r.Uint64(), r.Uint64()
	for range r.Count(MaxRowCount, protocol.HashSize) {
		index := uint64(r.Uint32())
		if index == uint64(len(j.attempts)) {
			j.attempts = append(j.attempts, &attempt{})
		}
		a := j.findLegacyAttempt(r, index)
		*a = attempt{instruction: readContents(r), signers: signers, nonce: h.firstNonce + index, expiryMs: expiryMs, isUnkeyed: isUnkeyed}
		if a.status, h.absentHeights[a] = StatusUnknown, absentHeight; !isUnkeyed {
			a.key = protocol.ReadIdempotencyKey(r)
		}
	}
	return j.checkOwner(genesis, account)
}

func (j *journal) findLegacyAttempt(r *codec.Reader, index uint64) *attempt {
	if index >= uint64(len(j.attempts)) {
		r.Failf("record names transaction %d of %d", index, len(j.attempts))
		return &attempt{}
	}
	return j.attempts[index]
}

// checkRelease3State requires that release 3 has paid no row that the journal lists as
// unpaid. Its payments have no keys, so a successful cancel does not prove that.
func (b *Batch) checkRelease3State(ctx context.Context) error {
	j, h := b.journal, b.journal.legacy
	if !h.isOriginal && b.countRows()[StatusPaid] == 0 {
		return fmt.Errorf("release 3 sent nothing from %s, possibly because it had paid a copy of the file: "+
			"check the account's statement, and pay the unpaid rows from a new file with payment IDs", j.directory)
	} else if h.sequenceNumber == 0 {
		return nil
	}
	key, err := b.deriveMarkerKey(marker{kind: markerSequence, value: h.firstNonce + h.sequenceNumber + uint64(min(len(h.pendingMarkers), 1))})
	if err != nil {
		return fmt.Errorf("check that %s records the last run of release 3: %w", j.directory, err)
	}
	address := key.PublicKey().Address()
	for asset := range b.options.Format.Assets {
		if value, _, err := b.options.Ledger.GetState(ctx, protocol.ComputeBalanceKey(address, protocol.AssetID(asset))); err != nil {
			return err
		} else if value != nil {
			return fmt.Errorf("%s is an older copy, because the ledger shows a later run: pass the latest copy in --state-directory", j.directory)
		}
	}
	return nil
}
