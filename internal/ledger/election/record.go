package election

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Record is the committed state about proposers that failed their turn. It is immutable.
type Record struct {
	// Both lists are in the order of their creation.
	Suspensions []Suspension
	Reports     []Report
}

// Suspension ranks Proposer last from StartHeight until before EndHeight.
type Suspension struct {
	Proposer protocol.PublicKey
	// Level is the number of times that the duration has grown.
	Level                  uint8
	StartHeight, EndHeight uint64
}

// Report is a committed report that has not led to a suspension.
type Report struct {
	protocol.ProposerReport
	Reporter protocol.PublicKey
}

// EncodeTo implements codec.Encoder.
func (r *Record) EncodeTo(w *codec.Writer) {
	codec.WriteList(w, r.Suspensions)
	codec.WriteList(w, r.Reports)
}

// ReadRecord decodes a Record. An absent state entry gives nil, which is an empty Record.
func ReadRecord(r *codec.Reader) *Record {
	if r.Len() == 0 {
		return nil
	}
	const maxCount = trie.MaxValueSize / protocol.HashSize
	return &Record{
		Suspensions: codec.ReadList(r, maxCount, protocol.HashSize, readSuspension),
		Reports:     codec.ReadList(r, maxCount, protocol.HashSize, readReport),
	}
}

// EncodeTo implements codec.Encoder.
func (s Suspension) EncodeTo(w *codec.Writer) {
	s.Proposer.EncodeTo(w)
	w.Uint8(s.Level)
	w.Uint64(s.StartHeight)
	w.Uint64(s.EndHeight)
}

func readSuspension(r *codec.Reader) Suspension {
	return Suspension{Proposer: protocol.ReadPublicKey(r), Level: r.Uint8(), StartHeight: r.Uint64(), EndHeight: r.Uint64()}
}

// EncodeTo implements codec.Encoder.
func (r Report) EncodeTo(w *codec.Writer) {
	r.ProposerReport.EncodeTo(w)
	r.Reporter.EncodeTo(w)
}

func readReport(r *codec.Reader) Report {
	return Report{ProposerReport: protocol.ReadProposerReport(r), Reporter: protocol.ReadPublicKey(r)}
}

// ListActive returns the suspension of each validator that ListSuspended returns. r may be nil.
func (r *Record) ListActive(validators *protocol.ValidatorSet, height uint64) (active []Suspension) {
	for _, index := range r.ListSuspended(validators, height) {
		latest, _ := r.findLatest(validators.At(index).PublicKey)
		active = append(active, latest)
	}
	return active
}
