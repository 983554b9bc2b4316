package batch

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// A run creates the markers of the markedRowCount rows with the smallest hashes. A new
	// batch probes probedRowCount, so it also recognizes a copy that has many more rows.
	markedRowCount     = 4
	probedRowCount     = 256
	maxConcurrentReads = 16
)

// ErrOutdatedState means that another copy of the state directory has sent later transactions.
var ErrOutdatedState = errors.New("nothing was sent, because the state directory is an older copy")

// markerID names a marker: an account whose existence records a fact on the
// ledger. A balance exists from its first credit, also after it returns to zero,
// and any node proves its presence or absence without an index or old blocks.
type markerID struct {
	kind uint8
	// value is a row hash, or the batch's first nonce plus a sequence number.
	value uint64
	label string
}

// The kinds of markers. Like the derivation of their keys, the values are frozen.
const (
	markerRow      = 1
	markerSequence = 2
)

func (m markerID) EncodeTo(w *codec.Writer) {
	w.Uint8(m.kind)
	w.Uint64(m.value)
	w.ShortBytes([]byte(m.label))
}

func readMarkerID(r *codec.Reader) markerID {
	return markerID{kind: r.Uint8(), value: r.Uint64(), label: string(r.ShortBytes())}
}

// marker is one balance of a marker account.
type marker struct {
	markerID
	asset protocol.AssetID
}

func (m marker) EncodeTo(w *codec.Writer) {
	m.markerID.EncodeTo(w)
	w.Uint32(uint32(m.asset))
}

func readMarker(r *codec.Reader) marker {
	return marker{readMarkerID(r), protocol.AssetID(r.Uint32())}
}

// deriveMarkerKey uses the sender's private key, so nobody else can create a
// marker in advance or spend its deposit.
func (b *Batch) deriveMarkerKey(id markerID) *protocol.PrivateKey {
	seed := b.options.Key.Seed()
	mac := hmac.New(sha256.New, seed[:])
	mac.Write(slices.Concat([]byte("nerova/batch-marker"), b.journal.genesis[:], codec.Encode(id)))
	return protocol.NewKeyFromSeed([protocol.SeedSize]byte(mac.Sum(nil)))
}

// buildDeposit returns the transfer that creates the marker.
func (b *Batch) buildDeposit(m marker) protocol.Transfer {
	return protocol.Transfer{To: b.deriveMarkerKey(m.markerID).PublicKey().Address(), Asset: m.asset, Amount: protocol.NewAmount(1)}
}

// listRowMarkers returns the markers of the first maxCount of samples.
func listRowMarkers(samples []rowSample, label string, maxCount int) (markers []marker) {
	for _, sample := range samples[:min(len(samples), maxCount)] {
		markers = append(markers, marker{markerID{markerRow, sample.hash, label}, sample.row.transfer.Asset})
	}
	return markers
}

// listConflictingMarkers returns the markers that only another batch, or another
// copy of this one, can have created.
func (b *Batch) listConflictingMarkers() (markers []marker) {
	if !b.journal.hasCompletedClaim {
		markers = listRowMarkers(b.getSamples(), b.options.Label, probedRowCount)
	}
	if b.journal.recordCount > 0 {
		for asset := range b.options.Assets {
			markers = append(markers, marker{b.journal.getNextSequenceMarker(), protocol.AssetID(asset)})
		}
	}
	return slices.DeleteFunc(markers, b.journal.mayOwnMarker)
}

// checkMarkers requires proof that each marker is absent. It returns the lowest
// height of those proofs and the latest block time.
func (b *Batch) checkMarkers(ctx context.Context, markers []marker) (absentHeight, blockTimeMs uint64, err error) {
	states, err := b.readMarkers(ctx, markers)
	if err != nil {
		return 0, 0, err
	}
	absentHeight = b.options.Ledger.GetVerifiedHeight()
	for _, m := range markers {
		state := states[m]
		if state.exists {
			return 0, 0, b.newConflictError(m)
		}
		absentHeight, blockTimeMs = min(absentHeight, state.header.Height), max(blockTimeMs, state.header.TimeMs)
	}
	return absentHeight, blockTimeMs, nil
}

func (b *Batch) newConflictError(found marker) error {
	if found.kind == markerSequence {
		return fmt.Errorf("%w: the ledger shows a run that %s does not record; continue with the latest copy in --state-directory",
			ErrOutdatedState, b.options.Paths.StateDirectory)
	}
	row := "one of its rows"
	if index := slices.IndexFunc(b.getSamples(), func(sample rowSample) bool { return sample.hash == found.value }); index >= 0 {
		shared := b.getSamples()[index].row
		row = fmt.Sprintf("line %d (%s to %s)", shared.line, b.formatAmount(shared.transfer.Asset, shared.transfer.Amount), shared.transfer.To)
	}
	return fmt.Errorf("%w: the ledger shows that this account has started another batch that contains %s; %s", ErrDuplicate, row, duplicateAdvice)
}

// markerState is a marker's proven balance after the block of header.
type markerState struct {
	exists bool
	amount protocol.Amount
	header protocol.Header
}

func (b *Batch) readMarkers(ctx context.Context, markers []marker) (map[marker]markerState, error) {
	var mutex sync.Mutex
	states := make(map[marker]markerState, len(markers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, m := range markers {
		group.Go(func() error {
			value, block, err := b.options.Ledger.GetState(ctx, protocol.ComputeBalanceKey(b.buildDeposit(m).To, m.asset))
			amount, decodingErr := protocol.DecodeBalance(value)
			if err := cmp.Or(err, decodingErr); err != nil {
				return fmt.Errorf("read a batch marker: %w", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			states[m] = markerState{exists: value != nil, amount: amount, header: block.Header}
			return nil
		})
	}
	return states, group.Wait()
}
