package batch

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Release 3 marked the 4 rows with the smallest hashes. Probing probedRowCount
// also recognizes a copy that has many more rows.
const probedRowCount = 256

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

// markerReader finds the markers of an account. It requires Options.Release3Seed.
type markerReader struct {
	options Options
	journal *journal
}

// deriveMarkerKey uses the sender's private key, so nobody else can create a
// marker in advance or spend its deposit.
func (r markerReader) deriveMarkerKey(id markerID) *protocol.PrivateKey {
	mac := hmac.New(sha256.New, r.options.Release3Seed[:])
	mac.Write(slices.Concat([]byte("nerova/batch-marker"), r.journal.genesis[:], codec.Encode(id)))
	return protocol.NewKeyFromSeed([protocol.SeedSize]byte(mac.Sum(nil)))
}

// buildDeposit returns the transfer with which release 3 created the marker.
func (r markerReader) buildDeposit(m marker) protocol.Transfer {
	return protocol.Transfer{To: r.deriveMarkerKey(m.markerID).PublicKey().Address(), Asset: m.asset, Amount: protocol.NewAmount(1)}
}

// checkMarkers requires proof that no marker exists which only another batch, or
// another copy of this one, can have created.
func (r markerReader) checkMarkers(ctx context.Context, sampler rowSampler) error {
	history := &r.journal.release3
	var markers []marker
	lines := map[marker]int{}
	if !history.hasCompletedClaim {
		for _, sample := range sampler.sampleRows("", probedRowCount) {
			m := marker{markerID{markerRow, sample.hash, r.options.Label}, sample.row.transfer.Asset}
			markers, lines[m] = append(markers, m), sample.row.line
		}
	}
	if history.hasRecords {
		for asset := range r.options.Assets {
			markers = append(markers, marker{markerID{kind: markerSequence, value: r.journal.firstNonce + history.sequenceNumber}, protocol.AssetID(asset)})
		}
	}
	markers = slices.DeleteFunc(markers, history.mayOwnMarker)
	states, err := r.readMarkers(ctx, markers)
	switch index := slices.IndexFunc(markers, func(m marker) bool { return states[m].exists }); {
	case err != nil || index < 0:
		return err
	case markers[index].kind == markerSequence:
		return fmt.Errorf("%w: the ledger shows a run that %s does not record; continue with the latest copy in --state-directory",
			ErrOutdatedState, r.options.Paths.StateDirectory)
	default:
		return fmt.Errorf("%w: the ledger shows that this account has started another batch that contains line %d, whatever its reference; %s",
			ErrDuplicate, lines[markers[index]], duplicateAdvice)
	}
}

// markerState is a marker's proven balance after the block of header.
type markerState struct {
	exists bool
	amount protocol.Amount
	header protocol.Header
}

func (r markerReader) readMarkers(ctx context.Context, markers []marker) (map[marker]markerState, error) {
	var mutex sync.Mutex
	states := make(map[marker]markerState, len(markers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, m := range markers {
		group.Go(func() error {
			value, block, err := r.options.Ledger.GetState(ctx, protocol.ComputeBalanceKey(r.buildDeposit(m).To, m.asset))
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
