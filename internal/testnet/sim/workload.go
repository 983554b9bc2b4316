package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

const (
	// accountCount balances fill several leaves of the trie.
	accountCount   = 100
	openingBalance = 2000
	// maxPaymentVersion is the newest protocol version that has a payment format.
	maxPaymentVersion = keyed.Version
	// burstCount transactions make a proposer stream a segment before its cutoff.
	burstCount = 600

	meanSubmissionGap = 300 * time.Millisecond
	// longValidity outlasts a schedule.
	longValidity  = 280 * time.Second
	shortValidity = 3 * time.Second
)

var getAccountKeys = sync.OnceValue(func() (keys [accountCount]*protocol.PrivateKey) {
	for index := range keys {
		keys[index] = conformance.DeriveAccountKey(index)
	}
	return keys
})

func getAddress(accountIndex int) protocol.Address {
	return getAccountKeys()[accountIndex].PublicKey().Address()
}

// submission is a client's transaction that is neither committed nor expired.
type submission struct {
	transaction *protocol.Transaction
	// isDisputed means that the transaction cannot commit while the defect is installed.
	isDisputed bool
	// holder admitted the transaction. The client fails over only if holder stops
	// or halts, so a transaction that a node forgets never settles.
	holder     *process
	admittedAt time.Duration
	// client selects the node of each attempt.
	client random
}

type workload struct {
	pending          []*submission
	nonce            uint64
	keyedPayments    []*keyedPayment
	reservationCount int
}

func (s *simulation) scheduleWorkload() {
	r := s.getStream("arrival")
	for submitAt := time.Duration(0); submitAt < s.plan.faultsEndAt; submitAt += r.drawDuration(0, 2*cmp.Or(s.plan.submissionGap, meanSubmissionGap)) {
		s.scheduleAt(submitAt, s.submitPayment)
	}
	if s.plan.hasBurst {
		s.scheduleAt(r.drawDuration(0, s.plan.faultsEndAt), func() {
			for range burstCount {
				s.submitTransaction(s.createPayment(1, longValidity))
			}
		})
	}
	s.scheduleAt(s.plan.faultsEndAt*2/3, s.proposeIssuerChange)
	if !slices.Equal(s.plan.powers, s.plan.changedPowers) {
		s.scheduleAt(r.drawDuration(0, s.plan.faultsEndAt*3/4), s.proposeSetChange)
	}
}

func (s *simulation) submitPayment() {
	r := s.getStream("payment")
	if s.plan.defect != defectNowhere && s.now > s.plan.faultsEndAt/5 && r.drawBool(35) {
		s.submitTransaction(s.createDefectTrigger()).isDisputed = true
		return
	}
	validity := longValidity
	if r.drawBool(10) {
		validity = r.drawDuration(0, shortValidity)
	}
	s.submitTransaction(s.createPayment(protocol.Version(1+r.IntN(s.plan.targetVersion)), validity))
}

func (s *simulation) createDefectTrigger() *protocol.Transaction {
	r := s.getStream("payment")
	transfer := protocol.Transfer{To: getAddress(r.IntN(accountCount)), Amount: protocol.NewAmount(defectTriggerAmount)}
	return s.signOperation(transfer, longValidity, getAccountKeys()[r.IntN(accountCount)])
}

// createPayment returns the next payment of the correct clients.
func (s *simulation) createPayment(version protocol.Version, validity time.Duration) *protocol.Transaction {
	return s.drawPayment(s.getStream("payment"), version, validity)
}

// drawPayment returns a payment in the format that version introduced. Some are overdrafts.
func (s *simulation) drawPayment(r random, version protocol.Version, validity time.Duration) *protocol.Transaction {
	senderIndex := r.IntN(sharedAccountIndex)
	amount := protocol.NewAmount(1 + r.Uint64N(defectTriggerAmount-1))
	if r.drawBool(10) {
		amount = protocol.NewAmount(openingBalance)
	}
	transfer := protocol.Transfer{To: getAddress(r.IntN(accountCount)), Amount: amount}
	leg := settlement.Leg{From: getAddress(senderIndex), To: transfer.To, Amount: amount}
	if version >= account.Version && r.drawBool(40) {
		return s.createAccountTransaction(r, transfer, validity)
	} else if version >= keyed.Version {
		return s.createKeyedTransaction(r, senderIndex, leg, validity)
	}
	operations := []protocol.Operation{
		transfer, reference.Transfer{Transfer: transfer, Reference: "INV-1"}, settlement.Settlement{Legs: []settlement.Leg{leg, leg}},
	}
	return s.signOperation(operations[version-1], validity, getAccountKeys()[senderIndex])
}

func (s *simulation) signOperation(operation protocol.Operation, validity time.Duration, keys ...*protocol.PrivateKey) *protocol.Transaction {
	s.workload.nonce++
	expiryMs := uint64(int64(s.getTrueTimeMs()) + validity.Milliseconds())
	transaction, err := protocol.NewBody(s.ledger.system.Genesis, expiryMs, s.workload.nonce, operation, protocol.ListPublicKeys(keys)...).Sign(keys...)
	requireNoError(err)
	return transaction
}

// newClient returns the stream of one request, whose retries therefore change no other request.
func (s *simulation) newClient() random { return newRandom(s.getStream("client").Uint64()) }

func (s *simulation) submitTransaction(transaction *protocol.Transaction) *submission {
	added := &submission{transaction: transaction, client: s.newClient()}
	s.workload.pending = append(s.workload.pending, added)
	s.offerSubmission(added)
	return added
}

// resubmitTransactions forgets the settled submissions and fails over those without a holder.
func (s *simulation) resubmitTransactions() {
	s.workload.pending = slices.DeleteFunc(s.workload.pending, func(pending *submission) bool {
		id := pending.transaction.ID()
		return s.ledger.isExecuted[id] || id.ExpiryMs() <= s.ledger.header.TimeMs
	})
	haltedModes := []nodeinfo.Mode{nodeinfo.ModeDiverged, nodeinfo.ModeUnsupportedVersion}
	for _, pending := range s.workload.pending {
		if holder := pending.holder; holder == nil || !holder.isRunning() || slices.Contains(haltedModes, holder.availability.Mode) {
			s.offerSubmission(pending)
		}
	}
}

// offerSubmission tries one correct host, which applies the node's availability check and the version gate.
func (s *simulation) offerSubmission(pending *submission) {
	pending.holder = nil
	p := drawElement(pending.client, s.hosts...).process
	if p == nil || p.host.isByzantine || p.isPaused() || p.availability.Mode == nodeinfo.ModeDraining || !p.isCurrent() {
		return
	}
	if p.chain.Registry().Check(p.chain.Head().System, pending.transaction) == nil && p.pool.Add(pending.transaction, sigverify.ComputeHints(pending.transaction)) == nil {
		pending.holder, pending.admittedAt = p, s.now
	}
}

// proposeSetChange submits the planned change, and every validator's approval once it is open.
func (s *simulation) proposeSetChange() {
	var actions []protocol.Action
	for index, power := range slices.Backward(s.plan.changedPowers) {
		switch key, oldPower := s.hosts[index].key.PublicKey(), s.plan.powers[index]; {
		case power == oldPower:
		case oldPower == 0:
			actions = append(actions, protocol.AddValidator{Validator: protocol.Validator{PublicKey: key, Power: power, Operator: "newcomer"}})
		case power == 0:
			actions = append(actions, protocol.RemoveValidator{PublicKey: key})
		default:
			actions = append(actions, protocol.SetPower{PublicKey: key, Power: power})
		}
	}
	s.enactActions(actions...)
}

func (s *simulation) approveWhenOpen(id protocol.TransactionID) {
	if !s.ledger.isExecuted[id] {
		s.scheduleAfter(s.plan.blockInterval, func() { s.approveWhenOpen(id) })
		return
	}
	for _, validator := range s.hosts[1:s.plan.validatorCount] {
		s.submitTransaction(s.signOperation(protocol.Approve{ProposalID: protocol.ComputeProposalID(id)}, longValidity, validator.key))
	}
}
