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
	// EndMs is 0 before protocol version 6. From then on, EndHeight is OpenEnd until a block has reached it.
	EndMs uint64
}

// Report is a committed report that has not led to a suspension.
type Report struct {
	protocol.ProposerReport
	Reporter protocol.PublicKey
	// ExpiryMs is 0 before protocol version 6. From then on, the report counts while the parent's time does not exceed it.
	ExpiryMs uint64
}

// EncodeTo implements codec.Encoder.
func (r *Record) EncodeTo(w *codec.Writer) {
	codec.WriteList(w, r.Suspensions)
	codec.WriteList(w, r.Reports)
	if !r.hasTimes() {
		return
	}
	for _, suspension := range r.Suspensions {
		w.Uint64(suspension.EndMs)
	}
	for _, report := range r.Reports {
		w.Uint64(report.ExpiryMs)
	}
}

// hasTimes relies on all elements having a time, or none.
func (r *Record) hasTimes() bool {
	return len(r.Suspensions) > 0 && r.Suspensions[0].EndMs != 0 || len(r.Reports) > 0 && r.Reports[0].ExpiryMs != 0
}

// ReadRecord decodes a Record. An absent state entry gives nil, which is an empty Record.
func ReadRecord(r *codec.Reader) *Record {
	if r.Len() == 0 {
		return nil
	}
	const maxCount = trie.MaxValueSize / protocol.HashSize
	record := &Record{
		Suspensions: codec.ReadList(r, maxCount, protocol.HashSize, readSuspension),
		Reports:     codec.ReadList(r, maxCount, protocol.HashSize, readReport),
	}
	if r.Len() == 0 {
		return record
	}
	for index := range record.Suspensions {
		record.Suspensions[index].EndMs = r.Uint64()
	}
	for index := range record.Reports {
		record.Reports[index].ExpiryMs = r.Uint64()
	}
	return record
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
