package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/bodies"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// durabilityCheckInterval is the mean number of voting steps of the network
// between two durability checks, each of which copies a disk.
const durabilityCheckInterval = 8

type voterHeight struct {
	voter  *host
	height uint64
}

type signedDigest struct {
	key       protocol.PublicKey
	digest    protocol.Hash
	signature protocol.Signature
}

type sentBallot struct {
	protocol.Ballot
	sentAt time.Duration
	// isForgotten means that the voter's disk was restored from a backup older than sentAt.
	isForgotten bool
}

// voteHistory holds every vote that a correct validator has sent. The checks
// assume that the Byzantine validators have signed everything, so they fail as
// soon as a fork is possible, whether or not the schedule goes on to produce it.
type voteHistory struct {
	ballots map[voterHeight][]sentBallot
	power   map[protocol.Ballot]uint64
	// decided holds, by height, the block for which a commit certificate can exist.
	decided    map[uint64]protocol.Hash
	headers    map[protocol.Hash]protocol.Header
	isVerified map[signedDigest]bool
	// certifiedHeights holds the height of each block for which a prevote certificate can exist.
	certifiedHeights map[protocol.Hash]uint64
	// hasForgedVote may name a height beyond the fault phase.
	hasForgedVote map[hostHeight]bool
	// isEarly holds the ballots that a process has requested as early ones. A ballot's bytes do not show that.
	isEarly map[voterBallot]bool
}

type voterBallot struct {
	key    protocol.PublicKey
	ballot protocol.Ballot
}

type hostHeight struct {
	host   *host
	height uint64
}

func newVoteHistory() voteHistory {
	return voteHistory{
		ballots: map[voterHeight][]sentBallot{}, power: map[protocol.Ballot]uint64{}, decided: map[uint64]protocol.Hash{},
		headers: map[protocol.Hash]protocol.Header{}, isVerified: map[signedDigest]bool{}, hasForgedVote: map[hostHeight]bool{},
		certifiedHeights: map[protocol.Hash]uint64{}, isEarly: map[voterBallot]bool{},
	}
}

// recordEarlyBallots must precede the execution of request, whose write may outlast its reply.
func (v *voteHistory) recordEarlyBallots(voter *host, request signer.Request) {
	for _, early := range request.EarlyBallots {
		v.isEarly[voterBallot{voter.key.PublicKey(), early.Ballot}] = true
	}
}

// getVotingHeight returns the height whose parent voter had committed when it signed ballot.
func (v *voteHistory) getVotingHeight(voter *host, ballot protocol.Ballot) uint64 {
	if ballot.CanBeEarly() && v.isEarly[voterBallot{voter.key.PublicKey(), ballot}] {
		return ballot.Height - 1
	}
	return ballot.Height
}

func (v *voteHistory) verifySignature(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	entry := signedDigest{key, digest, signature}
	if !v.isVerified[entry] {
		v.isVerified[entry] = key.Verify(digest, signature)
	}
	return v.isVerified[entry]
}

func (v *voteHistory) findSent(voter *host, ballot protocol.Ballot) *sentBallot {
	ballots := v.ballots[voterHeight{voter, ballot.Height}]
	if index := slices.IndexFunc(ballots, func(sent sentBallot) bool { return sent.Ballot == ballot }); index >= 0 {
		return &ballots[index]
	}
	return nil
}

func (v *voteHistory) hasSent(voter *host, ballot protocol.Ballot) bool {
	return v.findSent(voter, ballot) != nil
}

// recordReportedVote ignores a vote that the process's disk holds, because that reveals no restore.
func (p *process) recordReportedVote(vote *protocol.Vote) {
	if vote == nil || vote.CompareStep(p.reportedBallot) <= 0 {
		return
	}
	if sent := p.simulation.votes.findSent(p.host, vote.Ballot); sent != nil && sent.isForgotten {
		p.reportedBallot = vote.Ballot
	}
}

func (v *voteHistory) markRestored(voter *host) {
	for height := range voter.lostHeight + 3 {
		ballots := v.ballots[voterHeight{voter, height}]
		for index := range ballots {
			ballots[index].isForgotten = ballots[index].isForgotten || ballots[index].sentAt >= voter.backedUpAt
		}
	}
}

// checkVote runs before a vote leaves its process.
func (s *simulation) checkVote(p *process, vote protocol.Vote) {
	if vote.Type == protocol.VotePrevote {
		p.votedHeight = vote.Height
	}
	key := voterHeight{p.host, vote.Height}
	if p.host.isByzantine || p.host.pair != nil {
		return
	}
	p.host.signedHeight = max(p.host.signedHeight, s.votes.getVotingHeight(p.host, vote.Ballot))
	if sent := s.votes.findSent(p.host, vote.Ballot); sent != nil {
		if sent.isForgotten {
			sent.sentAt, sent.isForgotten = s.now, false
		}
		return
	}
	s.votes.power[vote.Ballot] += s.ledger.getValidators(vote.Height).At(int(vote.ValidatorIndex)).Power
	for _, earlier := range s.votes.ballots[key] {
		// The documented limit: a vote forgotten without a trace, which no peer reports, counts toward the faulty third.
		if earlier.isForgotten && !p.host.canDetectRestore && earlier.CompareStep(p.reportedBallot) > 0 {
			s.incrementCounter("branch/forgotten_vote_unreported")
			continue
		}
		s.checkVotePair(p, earlier.Ballot, vote.Ballot)
	}
	s.votes.ballots[key] = append(s.votes.ballots[key], sentBallot{Ballot: vote.Ballot, sentAt: s.now})
	switch vote.Type {
	case protocol.VotePrevote:
		s.checkReadiness(p, vote.Ballot)
		if s.canHaveCertificate(vote.Ballot) {
			s.votes.certifiedHeights[vote.BlockHash] = vote.Height
		}
	case protocol.VotePrecommit:
		s.checkPrecommit(p, vote.Ballot)
	}
	if p.getStream("durability_check").IntN(durabilityCheckInterval*len(s.hosts)) == 0 {
		s.checkDurability(p, vote.Ballot)
	}
}

// checkCertifiedPrevote treats an unsent prevote of p as sent if the certificate in message holds it. A restarted
// validator relays its stored lock, whose last signature is its own, while the signer still has the prevote itself.
func (s *simulation) checkCertifiedPrevote(p *process, message wire.Message) {
	var certificate *protocol.Certificate
	switch message := message.(type) {
	case wire.Bundle:
		certificate = message.Certificate
	case wire.Votes:
		certificate = message.Certificate
	}
	if certificate == nil || s.votes.hasSent(p.host, certificate.Ballot) {
		return
	}
	if index, isValidator := s.ledger.getValidators(certificate.Height).FindIndex(p.host.key.PublicKey()); isValidator {
		if vote, found := certificate.FindVote(index); found {
			s.checkVote(p, vote)
		}
	}
}

func (s *simulation) checkVotePair(p *process, earlier, later protocol.Ballot) {
	if later.CompareStep(earlier) <= 0 {
		s.reportViolation("no_conflicting_votes", "%s sent the %s after the %s", p.host, describeBallot(later), describeBallot(earlier))
	}
	if earlier.Type == protocol.VotePrecommit && later.Type == protocol.VotePrevote && earlier.BlockHash != later.BlockHash {
		s.incrementCounter("branch/lock_released")
		if !s.canHavePrevoteCertificate(later, earlier.Round+1) {
			s.reportViolation("locking", "%s sent the %s while locked by the %s", p.host, describeBallot(later), describeBallot(earlier))
		}
	}
}

func (s *simulation) checkPrecommit(p *process, ballot protocol.Ballot) {
	if !s.canHavePrevoteCertificate(ballot, ballot.Round) {
		s.reportViolation("locking", "%s sent the %s without a prevote quorum", p.host, describeBallot(ballot))
	}
	if s.canHaveCertificate(ballot) {
		s.recordDecision(ballot.Height, ballot.BlockHash)
	}
}

func (s *simulation) recordDecision(height uint64, blockHash protocol.Hash) {
	if decided, exists := s.votes.decided[height]; exists && decided != blockHash {
		s.reportViolation("agreement", "blocks %s and %s can both be committed at height %d", decided, blockHash, height)
	}
	s.votes.decided[height] = blockHash
}

// checkReadiness requires that the first certificate of a confirming block holds only validators that run its version.
func (s *simulation) checkReadiness(p *process, ballot protocol.Ballot) {
	header := s.votes.headers[ballot.BlockHash]
	if header.NextVersion == header.Version || slices.Contains(p.chain.Registry().Supported(), p.chain.Head().System.Schedule.Target) ||
		p.chain.Head().Header.Height >= ballot.Height {
		return
	}
	s.incrementCounter("branch/readiness_waived")
	if !s.canHavePrevoteCertificate(ballot, 0) {
		s.reportViolation("readiness", "%s confirms version %d, which %+v does not run", p.host, header.NextVersion, p.build)
	}
}

// canHavePrevoteCertificate considers the block of ballot in the rounds from minRound to ballot.Round.
func (s *simulation) canHavePrevoteCertificate(ballot protocol.Ballot, minRound uint32) bool {
	prevote := ballot
	prevote.Type = protocol.VotePrevote
	for prevote.Round = minRound; prevote.Round <= ballot.Round; prevote.Round++ {
		if s.canHaveCertificate(prevote) {
			return true
		}
	}
	return false
}

func (s *simulation) canHaveCertificate(ballot protocol.Ballot) bool {
	validators, power := s.ledger.getValidators(ballot.Height), s.votes.power[ballot]
	for _, candidate := range s.hosts[:len(s.plan.powers)] {
		if candidate.isByzantine {
			power += getPower(validators, candidate)
		}
	}
	return 3*power > 2*validators.TotalPower()
}

func getPower(validators *protocol.ValidatorSet, member *host) uint64 {
	if index, isValidator := validators.FindIndex(member.key.PublicKey()); isValidator {
		return validators.At(index).Power
	}
	return 0
}

// checkDurability opens what a power loss at this instant would leave of the voter's disk.
func (s *simulation) checkDurability(p *process, ballot protocol.Ballot) {
	s.incrementCounter("check/durable_vote")
	disk := p.host.disk.CloneDurable()
	recovered, err := signer.Open(disk, config.SignerDirectory(homeDirectory), config.Default().SigningMarkPath(homeDirectory), p.host.key, s.ledger.system.Genesis)
	requireNoError(err)
	store, err := bodies.Open(disk, config.SignerDirectory(homeDirectory), 0)
	requireNoError(err)
	log, err := blocklog.Open(disk, config.BlocksDirectory(homeDirectory), s.getLogOptions())
	requireNoError(err)

	hasBody := func(voted protocol.Ballot) bool {
		// A vote can return from the signer after its block has moved to the log.
		if committed, err := log.ReadHeader(voted.Height); err == nil && committed.Header.ComputeHash() == voted.BlockHash {
			return true
		}
		blocks, err := store.LoadBlocks(voted.Height)
		requireNoError(err)
		return slices.ContainsFunc(blocks, func(block *protocol.Block) bool { return block.Header.ComputeHash() == voted.BlockHash })
	}
	var missing string
	switch record, isEarly := recovered.Record(), log.Height()+1 < ballot.Height; {
	case !slices.Contains(record.ListBallots(), ballot):
		missing = "signing record"
	case log.Height() < ballot.GetProvenHeight(), isEarly && !slices.Contains(record.EarlyBallots, ballot):
		missing = "parent block"
	case isEarly && (record.Lock == nil || !hasBody(record.Lock.Ballot)):
		missing = "parent's lock and body"
	case (ballot.Type == protocol.VotePrevote || ballot.Type == protocol.VotePrecommit) && !hasBody(ballot):
		missing = "block body"
	case ballot.Type == protocol.VotePrecommit && (record.Lock == nil || record.Lock.Round != ballot.Round):
		missing = "lock"
	default:
		return
	}
	s.reportViolation("durable_vote", "%s sent the %s before its %s was durable", p.host, describeBallot(ballot), missing)
}
