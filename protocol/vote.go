package protocol

import (
	"cmp"
	"fmt"

	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/zip215"
)

// Version is a protocol version: the number of a frozen set of rules.
type Version uint16

// VoteType is the step of a round that a validator signs. Within a round a
// validator signs types in increasing order.
type VoteType uint8

// The vote types. Values are frozen.
const (
	VoteProposal  VoteType = 1
	VotePrevote   VoteType = 2
	VotePrecommit VoteType = 3
	VoteTimeout   VoteType = 4
)

func (t VoteType) String() string {
	if t < VoteProposal || t > VoteTimeout {
		return fmt.Sprintf("vote type %d", uint8(t))
	}
	return [...]string{"proposal", "prevote", "precommit", "timeout"}[t-VoteProposal]
}

// Ballot is the statement that a vote signs. It holds no timestamp and no
// software version, so every release produces the same signature.
type Ballot struct {
	Version Version  `json:"protocol_version"`
	Height  uint64   `json:"height"`
	Round   uint32   `json:"round"`
	Type    VoteType `json:"type"`
	// BlockHash is zero in a timeout.
	BlockHash Hash `json:"block_hash"`
}

// CompareStep orders ballots as a validator signs them: by height, round and type.
func (b Ballot) CompareStep(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Height, other.Height), cmp.Compare(b.Round, other.Round), cmp.Compare(b.Type, other.Type))
}

// FirstOverlapVersion is the first protocol version in which two heights overlap.
const FirstOverlapVersion Version = 6

// CanBeEarly reports whether a correct validator may sign the ballot before the parent block commits, once
// it has precommitted that block. An early ballot has the same bytes as an ordinary one.
func (b Ballot) CanBeEarly() bool {
	return b.Version >= FirstOverlapVersion && b.Round == 0 && (b.Type == VoteProposal || b.Type == VotePrevote)
}

// GetProvenHeight returns the height that a correct signer of the ballot is known to have committed.
func (b Ballot) GetProvenHeight() uint64 {
	if b.CanBeEarly() {
		return max(b.Height, 2) - 2
	}
	return max(b.Height, 1) - 1
}

// ComputeDigest returns the hash that validators of the network genesis sign.
func (b Ballot) ComputeDigest(genesis Hash) Hash {
	w := make(codec.Writer, 0, 80)
	genesis.EncodeTo(&w)
	b.EncodeTo(&w)
	return ComputeHash(DomainVote, w)
}

// EncodeTo implements codec.Encoder.
func (b Ballot) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(b.Version))
	w.Uint64(b.Height)
	w.Uint32(b.Round)
	w.Uint8(uint8(b.Type))
	b.BlockHash.EncodeTo(w)
}

// ReadBallot decodes a Ballot.
func ReadBallot(r *codec.Reader) Ballot {
	ballot := Ballot{
		Version: Version(r.Uint16()), Height: r.Uint64(), Round: r.Uint32(),
		Type: VoteType(r.Uint8()), BlockHash: ReadHash(r),
	}
	if ballot.Type < VoteProposal || ballot.Type > VoteTimeout {
		r.Failf("unknown %s", ballot.Type)
	}
	if ballot.Type == VoteTimeout && ballot.BlockHash != (Hash{}) {
		r.Failf("timeout has block hash %s, expected zero", ballot.BlockHash)
	}
	return ballot
}

// Vote is a signed Ballot whose signature has not been checked.
type Vote struct {
	Ballot
	ValidatorIndex uint16    `json:"validator_index"`
	Signature      Signature `json:"signature"`
}

// EncodeTo implements codec.Encoder.
func (v Vote) EncodeTo(w *codec.Writer) {
	v.Ballot.EncodeTo(w)
	w.Uint16(v.ValidatorIndex)
	w.Fixed(v.Signature[:])
}

// ReadVote decodes a Vote.
func ReadVote(r *codec.Reader) Vote {
	vote := Vote{Ballot: ReadBallot(r), ValidatorIndex: r.Uint16()}
	r.Fill(vote.Signature[:])
	return vote
}

// Verify checks the signature against validators, the set of the vote's height.
func (v Vote) Verify(genesis Hash, validators *ValidatorSet) (VerifiedVote, error) {
	if int(v.ValidatorIndex) >= validators.Len() {
		return VerifiedVote{}, fmt.Errorf("validator index %d is outside a set of %d", v.ValidatorIndex, validators.Len())
	}
	if !validators.At(int(v.ValidatorIndex)).PublicKey.VerifyAsValidator(v.ComputeDigest(genesis), v.Signature) {
		return VerifiedVote{}, fmt.Errorf("%s of validator %d at height %d has an invalid signature", v.Type, v.ValidatorIndex, v.Height)
	}
	return VerifiedVote{vote: v, validators: validators}, nil
}

// VerifyVotes is Verify for many votes at once. It fails if any of them is invalid.
func VerifyVotes(genesis Hash, validators *ValidatorSet, votes []Vote) ([]VerifiedVote, error) {
	batch := SignatureBatch{checks: make([]zip215.Check, 0, len(votes))}
	var digest Hash
	verified := make([]VerifiedVote, len(votes))
	for position, vote := range votes {
		if int(vote.ValidatorIndex) >= validators.Len() {
			return nil, fmt.Errorf("validator index %d is outside a set of %d", vote.ValidatorIndex, validators.Len())
		}
		if position == 0 || vote.Ballot != votes[position-1].Ballot {
			digest = vote.ComputeDigest(genesis)
		}
		batch.Add(validators.At(int(vote.ValidatorIndex)).PublicKey, digest, vote.Signature)
		verified[position] = VerifiedVote{vote: vote, validators: validators}
	}
	if !batch.AreAllValid() {
		return nil, fmt.Errorf("one of %d votes has an invalid signature", len(votes))
	}
	return verified, nil
}

// VerifiedVote is a Vote that passed Verify. Only such votes form certificates.
type VerifiedVote struct {
	vote       Vote
	validators *ValidatorSet
}

// Vote returns the vote.
func (v VerifiedVote) Vote() Vote { return v.vote }

// IsFromSet reports whether the vote was verified against validators. It is
// false for the zero value.
func (v VerifiedVote) IsFromSet(validators *ValidatorSet) bool {
	return v.validators != nil && v.validators.hash == validators.hash
}

// Evidence is a pair of votes by one validator for different blocks at the
// same height, round and type.
type Evidence struct {
	PublicKey PublicKey `json:"public_key"`
	First     Vote      `json:"first"`
	Second    Vote      `json:"second"`
}

// Verify checks that PublicKey signed both votes in the network genesis, and that they conflict.
func (e Evidence) Verify(genesis Hash) error {
	if e.First.CompareStep(e.Second.Ballot) != 0 || e.First.BlockHash == e.Second.BlockHash {
		return fmt.Errorf("ballots %+v and %+v do not conflict", e.First.Ballot, e.Second.Ballot)
	}
	for _, vote := range []Vote{e.First, e.Second} {
		if !e.PublicKey.Verify(vote.ComputeDigest(genesis), vote.Signature) {
			return fmt.Errorf("%s for block %s is not signed by %s", vote.Type, vote.BlockHash, e.PublicKey)
		}
	}
	return nil
}
