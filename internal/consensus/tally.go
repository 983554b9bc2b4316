package consensus

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol"
)

// voteTally counts the first vote of each validator for one round and type.
type voteTally struct {
	validators *protocol.ValidatorSet
	// votes is indexed by validator; nil means no vote.
	votes []*protocol.VerifiedVote
	power map[protocol.Hash]uint64
}

func newVoteTally(validators *protocol.ValidatorSet) *voteTally {
	return &voteTally{
		validators: validators,
		votes:      make([]*protocol.VerifiedVote, validators.Len()),
		power:      map[protocol.Hash]uint64{},
	}
}

// add counts verified unless its validator has voted. It returns that earlier
// vote, or whether this vote completes a quorum.
func (t *voteTally) add(verified protocol.VerifiedVote) (earlier *protocol.VerifiedVote, completesQuorum bool) {
	vote := verified.Vote()
	if earlier = t.votes[vote.ValidatorIndex]; earlier != nil {
		return earlier, false
	}
	t.votes[vote.ValidatorIndex] = &verified
	completesQuorum = t.wouldCompleteQuorum(vote.BlockHash, vote.ValidatorIndex)
	t.power[vote.BlockHash] += t.validators.At(int(vote.ValidatorIndex)).Power
	return nil, completesQuorum
}

func (t *voteTally) wouldCompleteQuorum(blockHash protocol.Hash, validatorIndex uint16) bool {
	power := t.power[blockHash]
	return !t.validators.IsQuorum(power) && t.validators.IsQuorum(power+t.validators.At(int(validatorIndex)).Power)
}

// predictCertificate returns the certificate that a vote of validatorIndex for ballot
// would complete, with a zero signature for that vote, or nil.
func (t *voteTally) predictCertificate(ballot protocol.Ballot, validatorIndex uint16) *protocol.Certificate {
	if t.votes[validatorIndex] != nil || !t.wouldCompleteQuorum(ballot.BlockHash, validatorIndex) {
		return nil
	}
	signatures := []protocol.CertificateSignature{{ValidatorIndex: validatorIndex}}
	for _, verified := range t.listVotes(ballot.BlockHash) {
		vote := verified.Vote()
		signatures = append(signatures, protocol.CertificateSignature{ValidatorIndex: vote.ValidatorIndex, Signature: vote.Signature})
	}
	slices.SortFunc(signatures, func(a, b protocol.CertificateSignature) int { return cmp.Compare(a.ValidatorIndex, b.ValidatorIndex) })
	return &protocol.Certificate{Ballot: ballot, Signatures: signatures}
}

func (t *voteTally) listVotes(blockHash protocol.Hash) []protocol.VerifiedVote {
	votes := make([]protocol.VerifiedVote, 0, len(t.votes))
	for _, verified := range t.votes {
		if verified != nil && verified.Vote().BlockHash == blockHash {
			votes = append(votes, *verified)
		}
	}
	return votes
}

// timeoutTally keeps the highest timeout of each validator, so its size does
// not depend on the rounds that faulty validators name.
type timeoutTally struct {
	validators *protocol.ValidatorSet
	// endedRounds[i] is the number of rounds that validator i has timed out of.
	endedRounds []uint64
	// groups sums the power for each value of endedRounds but zero, the highest first.
	groups []timeoutGroup
}

type timeoutGroup struct{ endedRounds, power uint64 }

func (t *timeoutTally) add(vote protocol.Vote) {
	previous, ended := t.endedRounds[vote.ValidatorIndex], uint64(vote.Round)+1
	if ended <= previous {
		return
	}
	t.endedRounds[vote.ValidatorIndex] = ended
	power := t.validators.At(int(vote.ValidatorIndex)).Power
	if position, found := t.findGroup(previous); found {
		if t.groups[position].power -= power; t.groups[position].power == 0 {
			t.groups = slices.Delete(t.groups, position, position+1)
		}
	}
	position, found := t.findGroup(ended)
	if !found {
		t.groups = slices.Insert(t.groups, position, timeoutGroup{endedRounds: ended})
	}
	t.groups[position].power += power
}

func (t *timeoutTally) findGroup(endedRounds uint64) (position int, found bool) {
	return slices.BinarySearchFunc(t.groups, endedRounds, func(group timeoutGroup, target uint64) int { return cmp.Compare(target, group.endedRounds) })
}

func (t *timeoutTally) hasTimedOut(validatorIndex int, round uint32) bool {
	return t.endedRounds[validatorIndex] > uint64(round)
}

// findHighestRound returns the highest round, not below minRound, for which the
// power that timed out satisfies isEnough.
func (t *timeoutTally) findHighestRound(minRound uint32, isEnough func(power uint64) bool) (uint32, bool) {
	var power uint64
	for _, group := range t.groups {
		if power += group.power; group.endedRounds > uint64(minRound) && isEnough(power) {
			return uint32(group.endedRounds - 1), true
		}
	}
	return 0, false
}
