package wire

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	maxStateChanges   = 4096
	maxStateValueSize = 1 << 20
)

// Dispute announces that the sender's execution of a proposed block differs
// from its header.
type Dispute struct {
	Reference
	// StateRoot and ReceiptsRoot are the sender's own results.
	StateRoot, ReceiptsRoot protocol.Hash
	// Causes holds the transactions whose results differ by themselves.
	Causes Bitmap
	// Dependents holds those whose difference may follow from an earlier one.
	Dependents Bitmap
}

// Kind implements Message.
func (Dispute) Kind() Kind { return KindDispute }

// EncodeTo implements Message.
func (m Dispute) EncodeTo(w *codec.Writer) {
	m.Reference.EncodeTo(w)
	m.StateRoot.EncodeTo(w)
	m.ReceiptsRoot.EncodeTo(w)
	w.Bytes(m.Causes)
	w.Bytes(m.Dependents)
}

func readDispute(r *codec.Reader) Message {
	return Dispute{
		Reference: readReference(r), StateRoot: protocol.ReadHash(r), ReceiptsRoot: protocol.ReadHash(r),
		Causes: readBitmap(r), Dependents: readBitmap(r),
	}
}

// ResultsRequest asks for the results to which a block's header commits.
type ResultsRequest struct{ Reference }

// Kind implements Message.
func (ResultsRequest) Kind() Kind { return KindResultsRequest }

func readResultsRequest(r *codec.Reader) Message { return ResultsRequest{readReference(r)} }

// Results answers ResultsRequest.
type Results struct {
	Reference
	Results []protocol.Result
}

// Kind implements Message.
func (Results) Kind() Kind { return KindResults }

// EncodeTo implements Message.
func (m Results) EncodeTo(w *codec.Writer) {
	m.Reference.EncodeTo(w)
	codec.WriteList(w, m.Results)
}

func readResults(r *codec.Reader) Message {
	return Results{Reference: readReference(r), Results: protocol.ReadResults(r)}
}

// StateChangesRequest asks for the state changes of the transaction at Index of a recent block.
type StateChangesRequest struct {
	Reference
	Index uint32
}

// Kind implements Message.
func (StateChangesRequest) Kind() Kind { return KindStateChangesRequest }

// EncodeTo implements Message.
func (m StateChangesRequest) EncodeTo(w *codec.Writer) {
	m.Reference.EncodeTo(w)
	w.Uint32(m.Index)
}

func readStateChangesRequest(r *codec.Reader) Message {
	return StateChangesRequest{Reference: readReference(r), Index: r.Uint32()}
}

// StateChanges answers StateChangesRequest.
type StateChanges struct {
	Reference
	Changes []rules.StateChange
}

// Kind implements Message.
func (StateChanges) Kind() Kind { return KindStateChanges }

// EncodeTo implements Message.
func (m StateChanges) EncodeTo(w *codec.Writer) {
	m.Reference.EncodeTo(w)
	w.Uint32(uint32(len(m.Changes)))
	for _, change := range m.Changes {
		change.Key.EncodeTo(w)
		w.Bytes(change.Before)
		w.Bytes(change.After)
	}
}

func readStateChanges(r *codec.Reader) Message {
	readValue := func() []byte { return append([]byte(nil), r.Bytes(maxStateValueSize)...) }
	return StateChanges{
		Reference: readReference(r),
		Changes: codec.ReadList(r, maxStateChanges, protocol.HashSize, func(r *codec.Reader) rules.StateChange {
			return rules.StateChange{Key: protocol.ReadHash(r), Before: readValue(), After: readValue()}
		}),
	}
}
