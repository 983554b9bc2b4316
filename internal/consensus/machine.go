package consensus

import (
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// roundWindow is how many rounds before and after the current one are tallied.
// Votes outside it are dropped; their senders resend them or their certificate.
const roundWindow = 3

type tallyKey struct {
	round    uint32
	voteType protocol.VoteType
}

// blockLock is the prevote ballot of the last precommit.
type blockLock struct {
	protocol.Ballot
	// certificate is nil from LockAhead until it has been formed or added.
	certificate *protocol.VerifiedCertificate
}

func newBlockLock(certificate *protocol.VerifiedCertificate) *blockLock {
	return &blockLock{Ballot: certificate.Ballot(), certificate: certificate}
}

// Machine is the state of one validator at one height. Until StartVoting it
// only observes: it follows rounds and certificates and casts no vote.
type Machine struct {
	height     uint64
	version    protocol.Version
	validators *protocol.ValidatorSet

	round uint32
	// step is the last type cast in this round, or zero.
	step     protocol.VoteType
	isVoting bool
	// skippedRound is the last round that this validator timed out of before entering it, or zero.
	skippedRound uint32
	endorsed     []protocol.Hash
	isValid      map[protocol.Hash]bool

	lock    *blockLock
	highest *protocol.VerifiedCertificate
	commit  *protocol.VerifiedCertificate
	// certifiedRound is the highest round of a prevote certificate, by block.
	certifiedRound map[protocol.Hash]uint32
	// discarded holds the arguments of DiscardBlock.
	discarded []protocol.Hash

	tallies    map[tallyKey]*voteTally
	timeouts   timeoutTally
	isReported map[uint16]bool
	effects    effect.List
}

// NewMachine returns an observing Machine in round 0.
func NewMachine(height uint64, version protocol.Version, validators *protocol.ValidatorSet) *Machine {
	return &Machine{
		height: height, version: version, validators: validators,
		isValid:        map[protocol.Hash]bool{},
		certifiedRound: map[protocol.Hash]uint32{},
		tallies:        map[tallyKey]*voteTally{},
		timeouts:       timeoutTally{validators: validators, endedRounds: make([]uint64, validators.Len())},
		isReported:     map[uint16]bool{},
	}
}

// NextEffect removes and returns the oldest effect that is not yet performed.
func (m *Machine) NextEffect() (effect.Effect, bool) {
	if len(m.effects) == 0 {
		return nil, false
	}
	oldest := m.effects[0]
	m.effects = m.effects[1:]
	return oldest, true
}

// LockAhead applies R3 early if prevote, the last vote that this machine has cast, will complete a certificate once it is
// signed. It returns that certificate, with a zero signature at selfIndex, or nil. The caller must sign the precommit
// atomically with prevote: it counts as cast, and no CastVote follows.
//
// The machine locks now, and not when the signed prevote returns, because it may time out and vote in later rounds
// meanwhile. Those votes must respect a precommit that is in the signing record, which a restart would send.
func (m *Machine) LockAhead(prevote protocol.Ballot, selfIndex uint16) *protocol.Certificate {
	isLastCast := m.isVoting && prevote.Type == protocol.VotePrevote && m.isForHeight(prevote) && prevote.Round == m.round && m.step == protocol.VotePrevote
	if !isLastCast || !m.canPrevote(prevote.BlockHash) || !m.canPrecommit() || slices.Contains(m.discarded, prevote.BlockHash) {
		return nil
	}
	tally := m.tallies[tallyKey{prevote.Round, prevote.Type}]
	if tally == nil {
		tally = newVoteTally(m.validators)
	}
	certificate := tally.predictCertificate(prevote, selfIndex)
	if certificate != nil {
		m.step, m.lock = protocol.VotePrecommit, &blockLock{Ballot: prevote}
	}
	return certificate
}

// PrevoteEarly applies R8 to round 0 before StartVoting, while the parent is not committed. The returned prevote counts
// as cast, and no CastVote follows. Nothing else is cast before StartVoting: a precommit could decide the child of a block that loses.
func (m *Machine) PrevoteEarly() (prevote protocol.Ballot, found bool) {
	if m.isVoting || m.round != 0 || m.step != 0 {
		return protocol.Ballot{}, false
	}
	blockHash, found := m.choosePrevote()
	if found {
		m.step = protocol.VotePrevote
	}
	return protocol.Ballot{Version: m.version, Height: m.height, Type: protocol.VotePrevote, BlockHash: blockHash}, found
}

// StartVoting resumes from the signing record: last is the latest ballot signed
// at this height and lock is the recorded lock. Both are nil if there is none.
func (m *Machine) StartVoting(last *protocol.Ballot, lock *protocol.VerifiedCertificate) {
	if lock != nil && !slices.Contains(m.discarded, lock.Ballot().BlockHash) {
		m.lock = newBlockLock(lock)
		m.recordCertificate(lock)
	}
	if last != nil {
		m.enterRound(last.Round)
		if last.Round == m.round {
			m.step = last.Type
		}
	}
	m.isVoting = true
	m.applyTimeoutRules()
	m.applyVotingRules()
}

// AddVote counts a vote of any type. A proposal is checked only for conflicts.
func (m *Machine) AddVote(verified protocol.VerifiedVote) {
	vote := verified.Vote()
	if !verified.IsFromSet(m.validators) || !m.isForHeight(vote.Ballot) {
		return
	}
	if vote.Type == protocol.VoteTimeout {
		m.timeouts.add(vote)
		m.applyTimeoutRules()
		return
	}
	if !m.isInWindow(vote.Round) {
		return
	}
	key := tallyKey{vote.Round, vote.Type}
	if m.tallies[key] == nil {
		m.tallies[key] = newVoteTally(m.validators)
	}
	earlier, completesQuorum := m.tallies[key].add(verified)
	if earlier != nil {
		m.reportConflict(earlier.Vote(), vote)
	}
	if completesQuorum && vote.Type != protocol.VoteProposal {
		certificate, err := protocol.BuildCertificate(m.validators, m.tallies[key].listVotes(vote.BlockHash))
		if err != nil {
			panic(fmt.Sprintf("consensus: a tallied quorum does not form a certificate: %v", err))
		}
		m.AddCertificate(certificate)
	}
}

// AddCertificate applies a prevote or precommit certificate, which the caller
// has verified against the validator set of this height.
func (m *Machine) AddCertificate(certificate *protocol.VerifiedCertificate) {
	if m.isForHeight(certificate.Ballot()) {
		m.recordCertificate(certificate)
		m.applyVotingRules()
	}
}

// MarkValid reports that local execution reproduced the block's header and
// that its body is durable.
func (m *Machine) MarkValid(blockHash protocol.Hash) {
	m.isValid[blockHash] = true
	m.applyVotingRules()
}

// DiscardBlock reports that the block's parent is not the head, so no vote for it can decide this chain.
// Its prevote certificates, and a lock on it, are ignored from now on. They exist only after a fork.
func (m *Machine) DiscardBlock(blockHash protocol.Hash) {
	m.discarded = append(m.discarded, blockHash)
	if m.lock != nil && m.lock.BlockHash == blockHash {
		m.lock = nil
	}
	// The peers resend any other certificate, which is applied only if it is unknown.
	clear(m.certifiedRound)
	if m.highest = nil; m.lock != nil && m.lock.certificate != nil {
		m.recordCertificate(m.lock.certificate)
	}
	m.applyVotingRules()
}

// Endorse reports that local policy accepts the block in the current round.
func (m *Machine) Endorse(blockHash protocol.Hash) {
	if !slices.Contains(m.endorsed, blockHash) {
		m.endorsed = append(m.endorsed, blockHash)
		m.applyVotingRules()
	}
}

// TimeOut ends this validator's part in the current round (R5).
func (m *Machine) TimeOut() {
	if m.canTimeOut() {
		m.castVote(protocol.VoteTimeout, protocol.Hash{}, nil)
	}
}

// SkipNextRound is TimeOut with a timeout of the next round, which counts for both (R6).
func (m *Machine) SkipNextRound() {
	if m.canTimeOut() {
		m.step, m.skippedRound = protocol.VoteTimeout, m.round+1
		m.effects = append(m.effects, CastVote{Ballot: protocol.Ballot{Version: m.version, Height: m.height, Round: m.skippedRound, Type: protocol.VoteTimeout}})
	}
}

func (m *Machine) canTimeOut() bool {
	return m.isVoting && m.commit == nil && m.step < protocol.VoteTimeout
}

// LacksLockCertificate reports whether the certificate that LockAhead predicted is still unknown.
func (m *Machine) LacksLockCertificate(prevote protocol.Ballot) bool {
	return m.lock != nil && m.lock.Ballot == prevote && m.lock.certificate == nil
}

// Round returns the current round.
func (m *Machine) Round() uint32 { return m.round }

// Step returns the last type cast or resumed in the current round, or zero.
func (m *Machine) Step() protocol.VoteType { return m.step }

// IsVoting reports whether StartVoting was called.
func (m *Machine) IsVoting() bool { return m.isVoting }

// HighestCertificate returns the prevote certificate of the highest round, or nil.
func (m *Machine) HighestCertificate() *protocol.VerifiedCertificate { return m.highest }

// CommitCertificate returns the certificate that decides the height, or nil.
func (m *Machine) CommitCertificate() *protocol.VerifiedCertificate { return m.commit }

// FindCertifiedRound returns the highest round in which the block is known to
// have a prevote certificate.
func (m *Machine) FindCertifiedRound(blockHash protocol.Hash) (uint32, bool) {
	round, found := m.certifiedRound[blockHash]
	return round, found
}

// HasTimedOut reports whether the validator's timeout for round has arrived.
func (m *Machine) HasTimedOut(validatorIndex int, round uint32) bool {
	return m.timeouts.hasTimedOut(validatorIndex, round)
}

// FindVote returns the block of the validator's prevote or precommit in round.
func (m *Machine) FindVote(validatorIndex int, round uint32, voteType protocol.VoteType) (protocol.Hash, bool) {
	if tally := m.tallies[tallyKey{round, voteType}]; tally != nil && tally.votes[validatorIndex] != nil {
		return tally.votes[validatorIndex].Vote().BlockHash, true
	}
	return protocol.Hash{}, false
}

// ListPrevoters returns the indexes of the validators that prevoted the block in round.
func (m *Machine) ListPrevoters(round uint32, blockHash protocol.Hash) []int {
	var indexes []int
	if tally := m.tallies[tallyKey{round, protocol.VotePrevote}]; tally != nil {
		for _, verified := range tally.listVotes(blockHash) {
			indexes = append(indexes, int(verified.Vote().ValidatorIndex))
		}
	}
	return indexes
}

func (m *Machine) isForHeight(ballot protocol.Ballot) bool {
	return ballot.Height == m.height && ballot.Version == m.version
}

func (m *Machine) isInWindow(round uint32) bool {
	return max(round, m.round)-min(round, m.round) <= roundWindow
}

func (m *Machine) reportConflict(first, second protocol.Vote) {
	if first.BlockHash != second.BlockHash && !m.isReported[first.ValidatorIndex] {
		m.isReported[first.ValidatorIndex] = true
		key := m.validators.At(int(first.ValidatorIndex)).PublicKey
		m.effects = append(m.effects, ReportEvidence{protocol.Evidence{PublicKey: key, First: first, Second: second}})
	}
}

func (m *Machine) recordCertificate(certificate *protocol.VerifiedCertificate) {
	ballot := certificate.Ballot()
	if ballot.Type == protocol.VotePrecommit {
		if m.commit == nil { // R4
			m.commit = certificate
			m.effects = append(m.effects, Commit{certificate})
		}
		return
	}
	if slices.Contains(m.discarded, ballot.BlockHash) {
		return
	}
	if m.lock != nil && m.lock.Ballot == ballot {
		m.lock.certificate = certificate
	}
	m.certifiedRound[ballot.BlockHash] = max(m.certifiedRound[ballot.BlockHash], ballot.Round)
	if m.highest == nil || ballot.Round > m.highest.Ballot().Round {
		m.highest = certificate
	}
	m.enterRound(ballot.Round) // R7
}

func (m *Machine) enterRound(round uint32) {
	if round <= m.round {
		return
	}
	m.round, m.step, m.endorsed = round, 0, nil
	if round == m.skippedRound {
		m.step = protocol.VoteTimeout // R5
	}
	maps.DeleteFunc(m.tallies, func(key tallyKey, _ *voteTally) bool { return !m.isInWindow(key.round) })
	m.effects = append(m.effects, EnterRound{round})
}

func (m *Machine) applyTimeoutRules() {
	if round, found := m.timeouts.findHighestRound(m.round, m.validators.ExceedsOneThird); found { // R6
		m.enterRound(round)
		m.TimeOut()
	}
	if round, found := m.timeouts.findHighestRound(m.round, m.validators.IsQuorum); found { // R7
		m.enterRound(round + 1)
	}
}

// applyVotingRules still prevotes once the height is decided, because peers
// infer from that vote whether this validator can propose the next block.
func (m *Machine) applyVotingRules() {
	if !m.isVoting {
		return
	}
	blockHash, found := m.choosePrevote()
	if !found {
		return
	}
	if m.step < protocol.VotePrevote { // R1
		m.castVote(protocol.VotePrevote, blockHash, nil)
	}
	if m.isRoundCertified() && m.canPrecommit() { // R3
		m.lock = newBlockLock(m.highest)
		m.castVote(protocol.VotePrecommit, blockHash, m.highest)
	}
}

func (m *Machine) isRoundCertified() bool {
	return m.highest != nil && m.highest.Ballot().Round == m.round
}

// choosePrevote returns the certified block of the current round or, without one, the first endorsed block that R2 permits.
func (m *Machine) choosePrevote() (blockHash protocol.Hash, found bool) {
	choices := m.endorsed
	if m.isRoundCertified() {
		choices = []protocol.Hash{m.highest.Ballot().BlockHash}
	}
	index := slices.IndexFunc(choices, m.canPrevote)
	if index < 0 {
		return protocol.Hash{}, false
	}
	return choices[index], true
}

func (m *Machine) canPrevote(blockHash protocol.Hash) bool {
	if !m.isValid[blockHash] {
		return false
	}
	// R2
	return m.lock == nil || m.lock.BlockHash == blockHash || m.certifiedRound[blockHash] > m.lock.Round
}

// canPrecommit still holds in the round that has decided, so a distant validator misses no vote. That round has one certified block.
func (m *Machine) canPrecommit() bool {
	return m.step < protocol.VotePrecommit && (m.commit == nil || m.commit.Ballot().Round == m.round)
}

func (m *Machine) castVote(voteType protocol.VoteType, blockHash protocol.Hash, lock *protocol.VerifiedCertificate) {
	m.step = voteType
	ballot := protocol.Ballot{Version: m.version, Height: m.height, Round: m.round, Type: voteType, BlockHash: blockHash}
	m.effects = append(m.effects, CastVote{Ballot: ballot, Lock: lock})
}
