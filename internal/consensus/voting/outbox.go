package voting

import (
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// statement is a protocol.Ballot or a wire.Notice.
type statement interface {
	comparable
	codec.Encoder
}

// signedStatement is a statement with one validator's signature.
type signedStatement[T statement] struct {
	Statement T
	protocol.CertificateSignature
}

// statementKey identifies the statements that replace each other.
type statementKey struct {
	validatorIndex uint16
	statementType  uint8
	// isConflicting separates the second vote of a conflicting pair from the first.
	isConflicting bool
}

// statementSet holds the last statement of each key, so no signer can make it grow.
type statementSet[T statement] struct {
	entries   []signedStatement[T]
	positions map[statementKey]int
}

func (s *statementSet[T]) putStatement(key statementKey, entry signedStatement[T]) {
	if position, found := s.positions[key]; found {
		s.entries[position] = entry
		return
	}
	if s.positions == nil {
		s.positions = map[statementKey]int{}
	}
	s.positions[key], s.entries = len(s.entries), append(s.entries, entry)
}

// findStatement returns the zero value if the set lacks key.
func (s *statementSet[T]) findStatement(key statementKey) (entry signedStatement[T], found bool) {
	position, found := s.positions[key]
	if found {
		entry = s.entries[position]
	}
	return entry, found
}

// groupSignatures lists each distinct statement once.
func (s *statementSet[T]) groupSignatures() (groups []wire.Signed[T]) {
	positions := map[T]int{}
	for _, entry := range s.entries {
		position, found := positions[entry.Statement]
		if !found {
			position = len(groups)
			positions[entry.Statement], groups = position, append(groups, wire.Signed[T]{Statement: entry.Statement})
		}
		groups[position].Signatures = append(groups[position].Signatures, entry.CertificateSignature)
	}
	return groups
}

// SignedNotice is a notice whose signature is verified.
type SignedNotice = signedStatement[wire.Notice]

func getNoticeKey(validatorIndex uint16, noticeType wire.NoticeType) statementKey {
	return statementKey{validatorIndex: validatorIndex, statementType: uint8(noticeType)}
}

// outbox holds the contents of the next bundle.
type outbox struct {
	votes   statementSet[protocol.Ballot]
	notices statementSet[wire.Notice]
	// isUrgent means that it holds a timeout, or a notice other than an acknowledgement.
	isUrgent bool
}

func (o *outbox) addVote(vote protocol.Vote, isConflicting bool) {
	o.isUrgent = o.isUrgent || vote.Type == protocol.VoteTimeout
	o.votes.putStatement(statementKey{vote.ValidatorIndex, uint8(vote.Type), isConflicting}, signedStatement[protocol.Ballot]{
		vote.Ballot, protocol.CertificateSignature{ValidatorIndex: vote.ValidatorIndex, Signature: vote.Signature},
	})
}

func (o *outbox) addNotice(notice SignedNotice) {
	o.isUrgent = o.isUrgent || notice.Statement.Type != wire.NoticeAcknowledgement
	o.notices.putStatement(getNoticeKey(notice.ValidatorIndex, notice.Statement.Type), notice)
}

func (o *outbox) isEmpty() bool { return len(o.votes.entries)+len(o.notices.entries) == 0 }

// buildBundle accepts a nil certificate.
func (o *outbox) buildBundle(height uint64, stage wire.BundleStage, certificate *protocol.VerifiedCertificate) wire.Bundle {
	bundle := wire.Bundle{Height: height, Stage: stage, Votes: o.votes.groupSignatures(), Notices: o.notices.groupSignatures()}
	if certificate != nil {
		bundle.Certificate = new(certificate.Certificate())
	}
	return bundle
}
