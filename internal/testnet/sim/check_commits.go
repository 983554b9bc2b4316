package sim

import (
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// clockTolerance is how far block time may be ahead of a correct clock.
const clockTolerance = 10 * time.Second

// ledger is the reference history: the first block that any node committed at
// each height, executed again on an in-memory state by a build without defects.
type ledger struct {
	registry            *rules.Registry
	genesisState, state rules.MemoryState
	header              protocol.Header
	system              *rules.System
	committedAt         time.Duration
	// commitTimes and transactionCounts begin with height 1.
	commitTimes       []time.Duration
	transactionCounts []int
	// hashes and validators are indexed by height. validators extends two heights beyond header.
	hashes          []protocol.Hash
	validators      []*protocol.ValidatorSet
	balanceKeys     []protocol.Hash
	isExecuted      map[protocol.TransactionID]bool
	lastTransaction *protocol.Transaction
	// keyedPayments holds the payment that each signed copy or cancel belongs to.
	keyedPayments map[protocol.TransactionID]*keyedPayment
	control       accountControl
	openHolds     []*openHold
}

func newLedger(registry *rules.Registry, genesis protocol.Header, state rules.MemoryState) ledger {
	system, err := rules.LoadSystem(genesis.ComputeHash(), state)
	requireNoError(err)
	l := ledger{
		registry: registry, genesisState: state, state: state, header: genesis, system: system,
		hashes:     []protocol.Hash{system.Genesis},
		validators: []*protocol.ValidatorSet{system.Validators, system.Validators, system.NextValidators},
		isExecuted: map[protocol.TransactionID]bool{}, keyedPayments: map[protocol.TransactionID]*keyedPayment{},
		control: newAccountControl(system), balanceKeys: listHoldBalanceKeys(),
	}
	for index := range accountCount {
		l.balanceKeys = append(l.balanceKeys, protocol.ComputeBalanceKey(getAddress(index), 0))
	}
	return l
}

// getValidators returns the set of height, or the latest known set.
func (l *ledger) getValidators(height uint64) *protocol.ValidatorSet {
	return l.validators[min(height, uint64(len(l.validators)-1))]
}

// executeBlock computes a child of the last block and changes nothing.
func (l *ledger) executeBlock(input rules.Input) (*rules.Execution, rules.MemoryState, error) {
	input.Parent = l.header
	execution, err := l.registry.Execute(l.system, l.state, input)
	if err != nil {
		return nil, nil, err
	}
	state := l.state.ApplyWrites(execution.Writes)
	execution.Header.StateRoot = state.ComputeRoot()
	return execution, state, nil
}

// checkCommit runs at every commit of every node.
func (s *simulation) checkCommit(p *process, head *chain.Head, executed *chain.Executed) {
	height := head.Header.Height
	s.writeTrace("%s commits height %d, round %d, block %.8s, version %d, proposer %d, %d transactions",
		p.host, height, head.Certificate.Round, head.Hash, head.Header.Version, head.Header.ProposerIndex, len(executed.Transactions))
	if height != p.height+1 {
		s.reportViolation("gapless_prefix", "%s committed height %d after height %d", p.host, height, p.height)
	}
	s.checkDecision(p, head.CertifiedHeader)
	if height > s.ledger.header.Height {
		s.appendBlock(head, executed.Transactions)
	} else if expected := s.ledger.hashes[height]; head.Hash != expected {
		s.reportViolation("agreement", "%s committed block %s at height %d, another node committed %s", p.host, head.Hash, height, expected)
	}
}

// checkDecision requires one block per height among all acknowledgements and
// commits, so a block that is acknowledged but in no log must still commit.
func (s *simulation) checkDecision(p *process, certified *protocol.CertifiedHeader) {
	s.checkCertificate(p, certified)
	s.recordDecision(certified.Header.Height, certified.Header.ComputeHash())
}

// checkCertificate shares no code with the production verifier but the check of a single signature.
func (s *simulation) checkCertificate(p *process, head *protocol.CertifiedHeader) {
	ballot := protocol.Ballot{
		Version: head.Header.Version, Height: head.Header.Height, Round: head.Certificate.Round,
		Type: protocol.VotePrecommit, BlockHash: head.Header.ComputeHash(),
	}
	validators, digest := s.ledger.getValidators(ballot.Height), ballot.ComputeDigest(s.ledger.system.Genesis)
	hasSigned := make([]bool, validators.Len())
	var power uint64
	for _, entry := range head.Certificate.Signatures {
		validator := validators.At(int(entry.ValidatorIndex))
		if hasSigned[entry.ValidatorIndex] || !s.votes.verifySignature(validator.PublicKey, digest, entry.Signature) {
			s.reportViolation("certificate", "%s committed height %d with a bad or repeated signature of validator %d",
				p.host, ballot.Height, entry.ValidatorIndex)
		}
		hasSigned[entry.ValidatorIndex] = true
		power += validator.Power
	}
	if 3*power <= 2*validators.TotalPower() {
		s.reportViolation("certificate", "%s committed height %d with power %d of %d", p.host, ballot.Height, power, validators.TotalPower())
	}
}

func (s *simulation) appendBlock(head *chain.Head, transactions protocol.Transactions) {
	l, header := &s.ledger, head.Header
	for _, transaction := range transactions {
		s.checkTransaction(header, transaction)
		l.isExecuted[transaction.ID()], l.lastTransaction = true, transaction
	}
	if maxTimeMs := s.getTrueTimeMs() + uint64((clockTolerance + s.plan.maxClockError).Milliseconds()); header.TimeMs > maxTimeMs {
		s.reportViolation("block_time", "height %d has time %d, expected at most %d", header.Height, header.TimeMs, maxTimeMs)
	}
	execution, state, err := l.executeBlock(rules.Input{
		TimeMs: header.TimeMs, ProposerIndex: header.ProposerIndex, NextVersion: header.NextVersion, Transactions: transactions,
	})
	if err != nil || execution.Header.ComputeHash() != head.Hash {
		s.reportViolation("execution", "the reference execution does not reproduce height %d (error: %v)", header.Height, err)
		return
	}
	for index, transaction := range transactions {
		s.checkIdempotencyKey(transaction, execution.Results[index].Code)
		s.checkAccountControl(&header, transaction, execution.Results[index].Code)
	}
	s.countBlockBranches(head, execution.System)
	l.header, l.system, l.state, l.committedAt = header, execution.System, state, s.now
	l.commitTimes, l.transactionCounts = append(l.commitTimes, s.now), append(l.transactionCounts, len(transactions))
	l.hashes, l.validators = append(l.hashes, head.Hash), append(l.validators, l.system.NextValidators)
	s.checkConservation()
	s.checkHolds(&header, transactions, execution.Results)
	if s.observeBlock != nil {
		s.observeBlock(head.Certificate.Round)
	}
}

func (s *simulation) checkTransaction(header protocol.Header, transaction *protocol.Transaction) {
	switch id := transaction.ID(); {
	case s.ledger.isExecuted[id]:
		s.reportViolation("at_most_once", "height %d executes transaction %s again", header.Height, id)
	case transaction.Format().Version > header.Version:
		s.reportViolation("version_gate", "height %d of version %d holds a transaction of version %d",
			header.Height, header.Version, transaction.Format().Version)
	case id.ExpiryMs() < header.TimeMs:
		s.reportViolation("expiry", "height %d with time %d holds the expired transaction %s", header.Height, header.TimeMs, id)
	case !transaction.VerifySignatures():
		s.reportViolation("authorization", "height %d holds transaction %s with an invalid signature", header.Height, id)
	}
}

func (s *simulation) checkConservation() {
	values, err := s.ledger.state.GetMany(s.ledger.balanceKeys)
	requireNoError(err)
	var sum protocol.Amount
	for _, value := range values {
		balance, err := protocol.DecodeBalance(value)
		requireNoError(err)
		sum, _ = sum.Add(balance)
	}
	if expected := protocol.NewAmount(accountCount * openingBalance); sum != expected {
		s.reportViolation("conservation", "balances sum to %s at height %d, expected %s", sum, s.ledger.header.Height, expected)
	}
}

// checkRecovery requires that a starting node still has every block that it acknowledged.
func (s *simulation) checkRecovery(p *process) {
	log := p.chain.Log()
	if log.Height() < p.host.acknowledgedHeight {
		s.reportViolation("durable_commit", "%s acknowledged height %d but recovered height %d", p.host, p.host.acknowledgedHeight, log.Height())
	}
	if log.DiscardedTailSize() > 0 {
		s.incrementCounter("branch/torn_log_tail")
	}
	if p.height > s.ledger.header.Height {
		// The previous process wrote this block and stopped before any node reported it.
		s.incrementCounter("branch/first_commit_found_in_recovery")
		record, err := log.ReadRecord(p.height)
		requireNoError(err)
		s.checkDecision(p, p.chain.Head().CertifiedHeader)
		s.appendBlock(p.chain.Head(), record.Transactions)
	} else if actual, expected := p.chain.Head().Hash, s.ledger.hashes[p.height]; actual != expected {
		s.reportViolation("agreement", "%s recovered block %s at height %d, another node committed %s", p.host, actual, p.height, expected)
	}
}

func (s *simulation) countBlockBranches(head *chain.Head, next *rules.System) {
	header, previous := head.Header, s.ledger.system
	_, wasDue := previous.FindDueUpgrade(header.Height)
	isConfirming := header.NextVersion != header.Version
	for name, isReached := range map[string]bool{
		"activation":                isConfirming,
		"activation_in_later_round": isConfirming && head.Certificate.Round > 0,
		"activation_postponed":      wasDue && !isConfirming,
		"activation_canceled":       previous.Schedule.IsSet() && !next.Schedule.IsSet() && !isConfirming,
		"validator_set_change":      header.NextValidatorsHash != header.ValidatorsHash,
		"commit_in_round_1":         head.Certificate.Round == 1,
		"commit_after_round_2":      head.Certificate.Round > 2,
		"empty_leaderless_block":    header.ProposerIndex == protocol.NoProposer,
	} {
		if isReached {
			s.incrementCounter("branch/" + name)
		}
	}
}
