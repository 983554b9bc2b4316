package protocol

import (
	"fmt"

	"nerova.example/ledger/protocol/codec"
)

// NoProposer is the ProposerIndex of the genesis header and of the empty block
// of a leaderless round.
const NoProposer uint16 = 0xFFFF

// MaxHeaderExtensionSize bounds Header.Extension in bytes.
const MaxHeaderExtensionSize = 1024

// Header commits to a block, its results and the state after it. It holds no
// round, so a block keeps its hash when it is proposed again. The hash of the
// header at height 0 is the genesis hash, which identifies the network.
type Header struct {
	// Version selects the rules of this height.
	Version Version `json:"protocol_version"`
	// NextVersion selects the rules of the next height. It differs from
	// Version only in a confirming block.
	NextVersion Version `json:"next_protocol_version"`
	Height      uint64  `json:"height"`
	// TimeMs is the block time in Unix milliseconds. It increases strictly.
	TimeMs           uint64 `json:"time_ms"`
	ParentHash       Hash   `json:"parent_hash"`
	ProposerIndex    uint16 `json:"proposer_index"`
	TransactionCount uint32 `json:"transaction_count"`
	PayloadHash      Hash   `json:"payload_hash"`
	ReceiptsRoot     Hash   `json:"receipts_root"`
	StateRoot        Hash   `json:"state_root"`
	// ValidatorsHash names the set that certifies this height.
	ValidatorsHash Hash `json:"validators_hash"`
	// NextValidatorsHash names the set that certifies the next height.
	NextValidatorsHash Hash `json:"next_validators_hash"`
	// Extension holds the fields that later versions add. The rules of Version
	// define its content; every release can hash it and verify its certificate.
	Extension []byte `json:"extension,omitempty"`
}

// ComputeHash returns the block hash.
func (h Header) ComputeHash() Hash { return ComputeHash(DomainHeader, codec.Encode(h)) }

// IsTransition reports whether the next height has another validator set or
// protocol version.
func (h Header) IsTransition() bool {
	return h.NextVersion != h.Version || h.NextValidatorsHash != h.ValidatorsHash
}

// EncodeTo implements codec.Encoder.
func (h Header) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(h.Version))
	w.Uint16(uint16(h.NextVersion))
	w.Uint64(h.Height)
	w.Uint64(h.TimeMs)
	h.ParentHash.EncodeTo(w)
	w.Uint16(h.ProposerIndex)
	w.Uint32(h.TransactionCount)
	for _, hash := range [...]Hash{h.PayloadHash, h.ReceiptsRoot, h.StateRoot, h.ValidatorsHash, h.NextValidatorsHash} {
		hash.EncodeTo(w)
	}
	w.Bytes(h.Extension)
}

// ReadHeader decodes a Header of any protocol version. It does not alias the input.
func ReadHeader(r *codec.Reader) Header {
	return Header{
		Version: Version(r.Uint16()), NextVersion: Version(r.Uint16()), Height: r.Uint64(), TimeMs: r.Uint64(),
		ParentHash: ReadHash(r), ProposerIndex: r.Uint16(), TransactionCount: r.Uint32(),
		PayloadHash: ReadHash(r), ReceiptsRoot: ReadHash(r), StateRoot: ReadHash(r),
		ValidatorsHash: ReadHash(r), NextValidatorsHash: ReadHash(r),
		Extension: append([]byte(nil), r.Bytes(MaxHeaderExtensionSize)...),
	}
}

// CertifiedHeader is a header with the certificate that commits it. The
// genesis header has no certificate.
type CertifiedHeader struct {
	Header      Header      `json:"header"`
	Certificate Certificate `json:"certificate,omitzero"`
}

// EncodeTo implements codec.Encoder.
func (c CertifiedHeader) EncodeTo(w *codec.Writer) {
	c.Header.EncodeTo(w)
	if c.Header.Height > 0 {
		c.Certificate.EncodeTo(w)
	}
}

// ReadCertifiedHeader decodes a CertifiedHeader.
func ReadCertifiedHeader(r *codec.Reader) CertifiedHeader {
	certified := CertifiedHeader{Header: ReadHeader(r)}
	if certified.Header.Height > 0 {
		certified.Certificate = ReadCertificate(r)
	}
	return certified
}

// Verify checks that the header is committed. The caller takes version and
// validators for the header's height from history that it has verified. For
// height 0 it compares the header with genesis and returns a nil certificate.
func (c CertifiedHeader) Verify(genesis Hash, version Version, validators *ValidatorSet) (*VerifiedCertificate, error) {
	header, hash := c.Header, c.Header.ComputeHash()
	if header.Version != version || header.ValidatorsHash != validators.Hash() {
		return nil, fmt.Errorf("%w: height %d names version %d and validator set %s, expected version %d and set %s",
			ErrInvalidCertificate, header.Height, header.Version, header.ValidatorsHash, version, validators.Hash())
	}
	if hash == genesis {
		return nil, nil
	}
	expected := Ballot{Version: version, Height: header.Height, Round: c.Certificate.Round, Type: VotePrecommit, BlockHash: hash}
	if c.Certificate.Ballot != expected {
		return nil, fmt.Errorf("%w: ballot is %+v, expected %+v", ErrInvalidCertificate, c.Certificate.Ballot, expected)
	}
	return c.Certificate.Verify(genesis, validators)
}

// Checkpoint is a committed header with the validator set of the next height:
// all that is needed to verify that height. A verifier trusts one checkpoint,
// such as genesis, and derives the rest from the checkpoints of the headers
// for which IsTransition is true.
type Checkpoint struct {
	CertifiedHeader
	NextValidators *ValidatorSet `json:"next_validators"`
}

// Validate checks that NextValidators is the set that the header names.
func (c Checkpoint) Validate() error {
	if c.NextValidators == nil || c.NextValidators.Hash() != c.Header.NextValidatorsHash {
		return fmt.Errorf("checkpoint at height %d lacks validator set %s", c.Header.Height, c.Header.NextValidatorsHash)
	}
	return nil
}

// EncodeTo implements codec.Encoder.
func (c Checkpoint) EncodeTo(w *codec.Writer) {
	c.CertifiedHeader.EncodeTo(w)
	c.NextValidators.EncodeTo(w)
}

// ReadCheckpoint decodes a Checkpoint and applies Validate.
func ReadCheckpoint(r *codec.Reader) Checkpoint {
	checkpoint := Checkpoint{CertifiedHeader: ReadCertifiedHeader(r), NextValidators: ReadValidatorSet(r)}
	if err := checkpoint.Validate(); err != nil {
		r.Failf("%v", err)
	}
	return checkpoint
}
