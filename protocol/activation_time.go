package protocol

import "nerova.example/ledger/protocol/codec"

// KeyActivationTime has at most one entry, a block time at ComputeSystemKey, from protocol version 6.
const KeyActivationTime KeyKind = 31

// SetActivationTime keeps Version, which must be the next protocol version, from being confirmed
// before the block time NotBeforeMs. A time of 0 ends that. Readiness and the activation delay still apply.
type SetActivationTime struct {
	Version     Version `json:"protocol_version"`
	NotBeforeMs uint64  `json:"not_before_ms"`
}

// Kind implements Action.
func (SetActivationTime) Kind() ActionKind { return ActionSetActivationTime }

// EncodeTo implements codec.Encoder.
func (a SetActivationTime) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(a.Version))
	w.Uint64(a.NotBeforeMs)
}

// ReadSetActivationTime decodes a SetActivationTime.
func ReadSetActivationTime(r *codec.Reader) SetActivationTime {
	return SetActivationTime{Version: Version(r.Uint16()), NotBeforeMs: r.Uint64()}
}
