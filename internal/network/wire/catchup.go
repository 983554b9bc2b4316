package wire

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// BlockRequest asks for the committed block at Height.
type BlockRequest struct{ Height uint64 }

// Kind implements Message.
func (BlockRequest) Kind() Kind { return KindBlockRequest }

// EncodeTo implements Message.
func (m BlockRequest) EncodeTo(w *codec.Writer) { w.Uint64(m.Height) }

func readBlockRequest(r *codec.Reader) Message { return BlockRequest{Height: r.Uint64()} }

// Block answers BlockRequest with a block and its unverified commit certificate.
type Block struct {
	Block       *protocol.Block
	Certificate protocol.Certificate
}

// Kind implements Message.
func (Block) Kind() Kind { return KindBlock }

// CertifiedHeader returns the header with its certificate.
func (m Block) CertifiedHeader() protocol.CertifiedHeader {
	return protocol.CertifiedHeader{Header: m.Block.Header, Certificate: m.Certificate}
}

// EncodeTo implements Message.
func (m Block) EncodeTo(w *codec.Writer) {
	m.CertifiedHeader().EncodeTo(w)
	m.Block.Transactions.EncodeTo(w)
}

func readBlock(r *codec.Reader) Message {
	certified := protocol.ReadCertifiedHeader(r)
	block := &protocol.Block{Header: certified.Header, Transactions: protocol.ReadTransactions(r)}
	if !block.HasMatchingPayload() {
		r.Failf("payload of height %d does not match its header", block.Header.Height)
	}
	return Block{Block: block, Certificate: certified.Certificate}
}

// EncodedBlock is a Block as the block log stores it, sent without decoding.
type EncodedBlock []byte

// Kind implements Message.
func (EncodedBlock) Kind() Kind { return KindBlock }

// EncodeTo implements Message.
func (m EncodedBlock) EncodeTo(w *codec.Writer) { w.Fixed(m) }

// BlockUnavailable answers a BlockRequest for a height that the sender does not hold.
type BlockUnavailable struct{ Height uint64 }

// Kind implements Message.
func (BlockUnavailable) Kind() Kind { return KindBlockUnavailable }

// EncodeTo implements Message.
func (m BlockUnavailable) EncodeTo(w *codec.Writer) { w.Uint64(m.Height) }

func readBlockUnavailable(r *codec.Reader) Message { return BlockUnavailable{Height: r.Uint64()} }

// maxHeaderCount holds both sides of a conflict.
const maxHeaderCount = 2

// HeaderRequest asks for the first transition in the heights after AfterHeight up
// to Height, or else the header at Height. The validator set of AfterHeight+1
// signed either. A node that has pruned Height answers with its next transition.
type HeaderRequest struct{ AfterHeight, Height uint64 }

// Kind implements Message.
func (HeaderRequest) Kind() Kind { return KindHeaderRequest }

// EncodeTo implements Message.
func (m HeaderRequest) EncodeTo(w *codec.Writer) {
	w.Uint64(m.AfterHeight)
	w.Uint64(m.Height)
}

func readHeaderRequest(r *codec.Reader) Message {
	return HeaderRequest{AfterHeight: r.Uint64(), Height: r.Uint64()}
}

// Headers holds unverified headers for the recipient to compare with its own. It
// answers HeaderRequest, and announces a conflict.
type Headers struct{ Headers []protocol.CertifiedHeader }

// Kind implements Message.
func (Headers) Kind() Kind { return KindHeaders }

// EncodeTo implements Message.
func (m Headers) EncodeTo(w *codec.Writer) { codec.WriteList(w, m.Headers) }

func readHeaders(r *codec.Reader) Message {
	return Headers{Headers: codec.ReadList(r, maxHeaderCount, protocol.HashSize, protocol.ReadCertifiedHeader)}
}
