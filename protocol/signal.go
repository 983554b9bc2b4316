package protocol

import (
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// MaxSignalVersions bounds Signal.Versions.
const MaxSignalVersions = 256

// VersionDigest names a protocol version as one build executes it. Builds that
// execute the version's conformance vectors differently have different digests.
type VersionDigest struct {
	Version Version `json:"protocol_version"`
	Digest  Hash    `json:"rules_digest"`
}

// EncodeTo implements codec.Encoder.
func (v VersionDigest) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(v.Version))
	v.Digest.EncodeTo(w)
}

// ReadVersionDigest decodes a VersionDigest.
func ReadVersionDigest(r *codec.Reader) VersionDigest {
	return VersionDigest{Version: Version(r.Uint16()), Digest: ReadHash(r)}
}

// Signal lists the versions for which its signer, a validator, is ready. It
// replaces a signal with a lower Counter, so omitting a version withdraws it.
type Signal struct {
	Counter uint64 `json:"counter"`
	// Versions is in strictly increasing order of Version.
	Versions []VersionDigest `json:"versions"`
	// IsSpaceLow needs protocol version 6. It means that the validator writes into its reserved disk space.
	IsSpaceLow bool `json:"is_space_low,omitzero"`
}

// Includes reports whether the signal lists target.
func (s Signal) Includes(target VersionDigest) bool { return slices.Contains(s.Versions, target) }

// Format implements Operation.
func (s Signal) Format() Format {
	if s.IsSpaceLow {
		return Format{Version: 6, Kind: KindSignal}
	}
	return Format{Version: 1, Kind: KindSignal}
}

// EncodeTo implements codec.Encoder.
func (s Signal) EncodeTo(w *codec.Writer) {
	w.Uint64(s.Counter)
	codec.WriteList(w, s.Versions)
	if s.IsSpaceLow {
		w.Bool(true)
	}
}

// ReadAnySignal decodes a Signal of either format that ends the input, such as a stored one.
func ReadAnySignal(r *codec.Reader) Signal {
	signal := ReadSignal(r)
	if r.Len() > 0 {
		signal.IsSpaceLow = true
		if !r.Bool() {
			r.Failf("signal ends with the flag 0, expected 1 or none")
		}
	}
	return signal
}

// ReadLowSpaceSignal decodes a Signal of format version 6.
func ReadLowSpaceSignal(r *codec.Reader) Signal {
	signal := ReadAnySignal(r)
	if !signal.IsSpaceLow {
		r.Failf("signal of format version 6 lacks its flag")
	}
	return signal
}

// ReadSignal decodes a Signal of format version 1. It accepts versions that this release lacks.
func ReadSignal(r *codec.Reader) Signal {
	signal := Signal{Counter: r.Uint64(), Versions: codec.ReadList(r, MaxSignalVersions, HashSize, ReadVersionDigest)}
	var previous Version
	for _, entry := range signal.Versions {
		if entry.Version <= previous {
			r.Failf("signal lists version %d, expected a version above %d", entry.Version, previous)
		}
		previous = entry.Version
	}
	return signal
}
