package wire

import (
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// MaxAddressCount bounds the entries of an AddressRequest and of Addresses.
const MaxAddressCount = 256

// AddressVersion identifies one address record of a node. Sequence 0 means none.
type AddressVersion struct {
	PublicKey protocol.PublicKey
	// Sequence orders the records of PublicKey. The highest one applies.
	Sequence uint64
}

// EncodeTo implements codec.Encoder.
func (v AddressVersion) EncodeTo(w *codec.Writer) {
	v.PublicKey.EncodeTo(w)
	w.Uint64(v.Sequence)
}

func readAddressVersion(r *codec.Reader) AddressVersion {
	return AddressVersion{PublicKey: protocol.ReadPublicKey(r), Sequence: r.Uint64()}
}

// AddressRecord is a node's signed statement of the host:port on which it accepts peers.
type AddressRecord struct {
	AddressVersion
	Address   string
	Signature protocol.Signature
}

// ComputeDigest returns the hash that Signature signs.
func (a AddressRecord) ComputeDigest(genesis protocol.Hash) protocol.Hash {
	return a.BuildStatement(genesis).ComputeDigest()
}

// BuildStatement returns the value whose digest is signed.
func (a AddressRecord) BuildStatement(genesis protocol.Hash) votingkey.Statement {
	var w codec.Writer
	genesis.EncodeTo(&w)
	a.encodeUnsigned(&w)
	return votingkey.Statement{Domain: protocol.DomainPeerAddress, Value: w}
}

func (a AddressRecord) encodeUnsigned(w *codec.Writer) {
	a.AddressVersion.EncodeTo(w)
	w.ShortBytes([]byte(a.Address))
}

// EncodeTo implements codec.Encoder.
func (a AddressRecord) EncodeTo(w *codec.Writer) {
	a.encodeUnsigned(w)
	w.Fixed(a.Signature[:])
}

// ReadAddressRecord decodes an AddressRecord without verifying it.
func ReadAddressRecord(r *codec.Reader) AddressRecord {
	record := AddressRecord{AddressVersion: readAddressVersion(r), Address: string(r.ShortBytes())}
	r.Fill(record.Signature[:])
	return record
}

// AddressRequest asks for the records that supersede those in Known.
type AddressRequest struct{ Known []AddressVersion }

// Kind implements Message.
func (AddressRequest) Kind() Kind { return KindAddressRequest }

// EncodeTo implements Message.
func (m AddressRequest) EncodeTo(w *codec.Writer) { codec.WriteList(w, m.Known) }

func readAddressRequest(r *codec.Reader) Message {
	return AddressRequest{Known: codec.ReadList(r, MaxAddressCount, protocol.PublicKeySize, readAddressVersion)}
}

// Addresses answers an AddressRequest. At the start of a session it carries the sender's own record.
type Addresses struct{ Records []AddressRecord }

// Kind implements Message.
func (Addresses) Kind() Kind { return KindAddresses }

// EncodeTo implements Message.
func (m Addresses) EncodeTo(w *codec.Writer) { codec.WriteList(w, m.Records) }

func readAddresses(r *codec.Reader) Message {
	return Addresses{Records: codec.ReadList(r, MaxAddressCount, protocol.SignatureSize, ReadAddressRecord)}
}
