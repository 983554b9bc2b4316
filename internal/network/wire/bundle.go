package wire

import (
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// maxStatementCount lets every validator sign a different statement of each type, and a conflicting one.
const maxStatementCount = 6 * protocol.MaxValidators

// BundleStage says what the recipient of a Bundle does with it.
type BundleStage uint8

// The stages. Values are frozen.
const (
	// BundleSubscribe passes the sender's own statements to a collector, and subscribes to all others.
	BundleSubscribe BundleStage = 0
	// BundleSubmit passes them to a collector, and ends any subscription.
	BundleSubmit BundleStage = 1
	// BundleShare goes to every collector, for its subscribers.
	BundleShare BundleStage = 2
	// BundleDeliver goes from a collector to its subscribers.
	BundleDeliver BundleStage = 3
)

// NoticeType names the unsigned message for which a Notice stands.
type NoticeType uint8

// The notice types. Values are frozen.
const (
	// NoticeKeepalive stands for the Status that a validator repeats while a round is stalled.
	NoticeKeepalive       NoticeType = 0
	NoticeComplaint       NoticeType = 1
	NoticeProposalIntent  NoticeType = 2
	NoticeAcknowledgement NoticeType = 3
)

// Notice is a message that its sender signs, because collectors relay it.
type Notice struct {
	Type NoticeType
	// Sequence increases with each notice of one signer, type and Bundle.Height.
	Sequence uint32
	// Height and Round are those of the ProposalIntent or the Complaint.
	Height uint64
	Round  uint32
	// Acknowledged is Vote.Acknowledged. As a string, it keeps notices comparable.
	Acknowledged string
}

// EncodeTo implements codec.Encoder.
func (n Notice) EncodeTo(w *codec.Writer) {
	w.Uint8(uint8(n.Type))
	w.Uint32(n.Sequence)
	if n.Type == NoticeAcknowledgement {
		w.Bytes([]byte(n.Acknowledged))
	} else {
		w.Uint64(n.Height)
		w.Uint32(n.Round)
	}
}

func readNotice(r *codec.Reader) Notice {
	notice := Notice{Type: NoticeType(r.Uint8()), Sequence: r.Uint32()}
	switch {
	case notice.Type > NoticeAcknowledgement:
		r.Failf("unknown notice type %d", notice.Type)
	case notice.Type == NoticeAcknowledgement:
		notice.Acknowledged = string(r.Bytes(maxValidatorBitmapSize))
	default:
		notice.Height, notice.Round = r.Uint64(), r.Uint32()
	}
	return notice
}

// ComputeDigest returns the hash that a validator of the network genesis signs for a Bundle of bundleHeight.
func (n Notice) ComputeDigest(genesis protocol.Hash, bundleHeight uint64) protocol.Hash {
	return n.BuildStatement(genesis, bundleHeight).ComputeDigest()
}

// BuildStatement returns the value whose digest is signed.
func (n Notice) BuildStatement(genesis protocol.Hash, bundleHeight uint64) votingkey.Statement {
	var w codec.Writer
	genesis.EncodeTo(&w)
	w.Uint64(bundleHeight)
	n.EncodeTo(&w)
	return votingkey.Statement{Domain: protocol.DomainNotice, Value: w}
}

// Signed is a ballot or a notice with the unverified signatures of any number of validators.
type Signed[T codec.Encoder] struct {
	Statement  T
	Signatures []protocol.CertificateSignature
}

// EncodeTo implements codec.Encoder.
func (s Signed[T]) EncodeTo(w *codec.Writer) {
	s.Statement.EncodeTo(w)
	codec.WriteList(w, s.Signatures)
}

func readSignedList[T codec.Encoder](r *codec.Reader, readStatement func(*codec.Reader) T) []Signed[T] {
	return codec.ReadList(r, maxStatementCount, protocol.SignatureSize, func(r *codec.Reader) Signed[T] {
		return Signed[T]{Statement: readStatement(r), Signatures: protocol.ReadCertificateSignatures(r)}
	})
}

// Bundle carries the votes and notices of one height to, between and from its collectors.
type Bundle struct {
	Height  uint64
	Stage   BundleStage
	Votes   []Signed[protocol.Ballot]
	Notices []Signed[Notice]
	// Certificate accompanies timeouts: the sender's highest prevote certificate.
	Certificate *protocol.Certificate
}

// Kind implements Message.
func (Bundle) Kind() Kind { return KindBundle }

// EncodeTo implements Message.
func (m Bundle) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Uint8(uint8(m.Stage))
	codec.WriteList(w, m.Votes)
	codec.WriteList(w, m.Notices)
	writeOptional(w, m.Certificate)
}

func readBundle(r *codec.Reader) Message {
	bundle := Bundle{
		Height: r.Uint64(), Stage: BundleStage(r.Uint8()),
		Votes: readSignedList(r, protocol.ReadBallot), Notices: readSignedList(r, readNotice),
		Certificate: readOptional(r, protocol.ReadCertificate),
	}
	if bundle.Stage > BundleDeliver {
		r.Failf("unknown bundle stage %d", bundle.Stage)
	}
	return bundle
}

// AllVotes iterates over the votes.
func (m Bundle) AllVotes(yield func(protocol.Vote) bool) {
	for _, signed := range m.Votes {
		for _, entry := range signed.Signatures {
			if !yield(protocol.Vote{Ballot: signed.Statement, ValidatorIndex: entry.ValidatorIndex, Signature: entry.Signature}) {
				return
			}
		}
	}
}

// EstimateSize returns an upper bound on the size of the encoding, without producing it.
func (m Bundle) EstimateSize() int {
	const maxFixedSize, entrySize = 64, 2 + protocol.SignatureSize
	size := maxFixedSize
	for _, signed := range m.Votes {
		size += maxFixedSize + entrySize*len(signed.Signatures)
	}
	for _, signed := range m.Notices {
		size += maxFixedSize + len(signed.Statement.Acknowledged) + entrySize*len(signed.Signatures)
	}
	if m.Certificate != nil {
		size += maxFixedSize + entrySize*len(m.Certificate.Signatures)
	}
	return size
}
