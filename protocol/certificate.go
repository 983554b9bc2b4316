package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/zip215"
)

// ErrInvalidCertificate is wrapped by every certificate verification error.
var ErrInvalidCertificate = errors.New("invalid certificate")

// CertificateSignature is one validator's signature in a Certificate.
type CertificateSignature struct {
	ValidatorIndex uint16    `json:"validator_index"`
	Signature      Signature `json:"signature"`
}

// EncodeTo implements codec.Encoder.
func (s CertificateSignature) EncodeTo(w *codec.Writer) {
	w.Uint16(s.ValidatorIndex)
	w.Fixed(s.Signature[:])
}

// ReadCertificateSignatures decodes a list of at most MaxValidators signatures.
func ReadCertificateSignatures(r *codec.Reader) []CertificateSignature {
	return codec.ReadList(r, MaxValidators, SignatureSize, func(r *codec.Reader) CertificateSignature {
		entry := CertificateSignature{ValidatorIndex: r.Uint16()}
		r.Fill(entry.Signature[:])
		return entry
	})
}

// Certificate claims that a quorum signed one Ballot. A certificate of
// precommits commits the block.
type Certificate struct {
	Ballot
	// Signatures is in strictly increasing order of ValidatorIndex.
	Signatures []CertificateSignature `json:"signatures"`
}

// EncodeTo implements codec.Encoder.
func (c Certificate) EncodeTo(w *codec.Writer) {
	c.Ballot.EncodeTo(w)
	codec.WriteList(w, c.Signatures)
}

// ReadCertificate decodes a Certificate.
func ReadCertificate(r *codec.Reader) Certificate {
	return Certificate{
		Ballot:     ReadBallot(r),
		Signatures: ReadCertificateSignatures(r),
	}
}

// Verify is the one certificate verifier of consensus, catch-up and clients.
// It requires that every signature is valid for this exact ballot, that no
// validator appears twice, and that the signers hold more than two thirds of
// the power of validators, which must be the set of the ballot's height.
func (c Certificate) Verify(genesis Hash, validators *ValidatorSet) (*VerifiedCertificate, error) {
	if err := c.checkQuorum(validators); err != nil {
		return nil, err
	}
	digest := c.ComputeDigest(genesis)
	checks := make([]zip215.Check, len(c.Signatures))
	for index, entry := range c.Signatures {
		checks[index] = validators.validators[entry.ValidatorIndex].PublicKey.newCheck(digest, entry.Signature)
	}
	if !zip215.AreAllValid(checks) {
		return nil, fmt.Errorf("%w: a signature does not sign block %s at height %d, round %d",
			ErrInvalidCertificate, c.BlockHash, c.Height, c.Round)
	}
	return &VerifiedCertificate{certificate: c}, nil
}

func (c Certificate) checkQuorum(validators *ValidatorSet) error {
	if c.Type != VotePrevote && c.Type != VotePrecommit {
		return fmt.Errorf("%w: type is %s, expected prevote or precommit", ErrInvalidCertificate, c.Type)
	}
	var power uint64
	previousIndex := -1
	for _, entry := range c.Signatures {
		index := int(entry.ValidatorIndex)
		if index <= previousIndex || index >= validators.Len() {
			return fmt.Errorf("%w: validator index %d is repeated, out of order or outside a set of %d",
				ErrInvalidCertificate, index, validators.Len())
		}
		power += validators.At(index).Power
		previousIndex = index
	}
	if !validators.IsQuorum(power) {
		return fmt.Errorf("%w: power %d of %d is not more than two thirds", ErrInvalidCertificate, power, validators.TotalPower())
	}
	return nil
}

// FindVote returns the vote of the validator at validatorIndex, if it signed.
func (c Certificate) FindVote(validatorIndex int) (Vote, bool) {
	for _, entry := range c.Signatures {
		if int(entry.ValidatorIndex) == validatorIndex {
			return Vote{Ballot: c.Ballot, ValidatorIndex: entry.ValidatorIndex, Signature: entry.Signature}, true
		}
	}
	return Vote{}, false
}

// VerifiedCertificate is a Certificate that passed Verify or was built from
// verified votes.
type VerifiedCertificate struct{ certificate Certificate }

// BuildCertificate combines a quorum of votes for one ballot.
func BuildCertificate(validators *ValidatorSet, votes []VerifiedVote) (*VerifiedCertificate, error) {
	certificate := Certificate{Signatures: make([]CertificateSignature, len(votes))}
	for index, verified := range votes {
		if !verified.IsFromSet(validators) || verified.vote.Ballot != votes[0].vote.Ballot {
			return nil, fmt.Errorf("%w: vote %d is unverified or signs another ballot", ErrInvalidCertificate, index)
		}
		certificate.Ballot = verified.vote.Ballot
		certificate.Signatures[index] = CertificateSignature{verified.vote.ValidatorIndex, verified.vote.Signature}
	}
	slices.SortFunc(certificate.Signatures, func(a, b CertificateSignature) int {
		return cmp.Compare(a.ValidatorIndex, b.ValidatorIndex)
	})
	if err := certificate.checkQuorum(validators); err != nil {
		return nil, err
	}
	return &VerifiedCertificate{certificate: certificate}, nil
}

// Ballot returns the certified statement.
func (c *VerifiedCertificate) Ballot() Ballot { return c.certificate.Ballot }

// Certificate returns the certificate. The caller must not modify its signatures.
func (c *VerifiedCertificate) Certificate() Certificate { return c.certificate }
