package loadgen

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	maxGeneratedAmount = 100
	maxGeneratedLegs   = 4
	maxRate            = 10_000_000
	maxSkew            = 4
)

// overdraftAmount is 2^127, more than any generated workload can accumulate.
var overdraftAmount = protocol.NewAmountFromBytes([protocol.AmountSize]byte{0x80})

// Workload describes a synthetic trace. Equal values give equal traces.
type Workload struct {
	Seed   uint64
	Header TraceHeader
	// Phases run in order, each with Poisson arrivals.
	Phases []Phase
	// NodeCount of 0 leaves the node of every line open.
	NodeCount int
	// AccountSkew and NodeSkew are Zipf exponents; 0 is uniform. Account 0 is
	// the busiest; the order of the nodes depends on Seed.
	AccountSkew, NodeSkew float64
	// IsSingleNode sends every line to node 0.
	IsSingleNode bool

	// HotSenderShare is the share of transactions that account 0 sends.
	HotSenderShare float64
	// NewAccountShare is the share of transfers that credit a new account.
	NewAccountShare float64
	// ReferenceShare is the share of transfers that carry a reference.
	ReferenceShare float64
	// SettlementShare is the share of transactions that are settlements.
	SettlementShare float64
	// OverdraftShare is the share of transactions that must fail for lack of funds.
	OverdraftShare float64
	// ResubmitShare is the share of lines that repeat a uniformly drawn earlier line.
	ResubmitShare float64
	// KeyedShare is the share of payments that have an idempotency key.
	KeyedShare float64
	// PaymentIDShare is the share of payments that have a payment ID instead. Such a transfer also has a reference.
	PaymentIDShare float64
	// DatedShare is the share of the payments with an ID that have a creation time, which is CreationAge before their first line.
	DatedShare  float64
	CreationAge time.Duration
	// ConflictShare is the share of lines that use an earlier payment ID with another amount or letter case.
	ConflictShare float64
	// ResignShare is the share of lines that sign an earlier keyed payment again or repeat
	// one with an ID, and CancelShare that of the lines that cancel a key or an ID.
	ResignShare, CancelShare float64
	// HoldShare is the share of new payments that are reservations. Later lines settle or reject most of them.
	HoldShare float64
	// ReturnShare is the share of the settlements of holds, and of the transfers with an ID, that later lines return.
	ReturnShare float64
	// FreezeShare is the share of lines that freeze a sender's balance for up to 3 s.
	FreezeShare float64
}

// GenerateTrace returns the trace of workload. It is generated on each use, not stored.
func GenerateTrace(workload Workload) (*Trace, error) {
	if err := workload.validate(); err != nil {
		return nil, fmt.Errorf("workload: %w", err)
	}
	return newTrace(workload.Header, workload.Phases, workload.generateOperations)
}

func (w Workload) validate() error {
	err := w.Header.Validate()
	checkRange := func(name string, value, maximum float64) {
		if isInRange := value >= 0 && value <= maximum; !isInRange {
			err = errors.Join(err, fmt.Errorf("%s is %g, expected 0 to %g", name, value, maximum))
		}
	}
	checkRange("node count", float64(w.NodeCount), protocol.MaxValidators)
	checkRange("account skew", w.AccountSkew, maxSkew)
	checkRange("node skew", w.NodeSkew, maxSkew)
	checkRange("hot sender share", w.HotSenderShare, 1)
	checkRange("new account share", w.NewAccountShare, 1)
	checkRange("reference share", w.ReferenceShare, 1)
	checkRange("settlement share", w.SettlementShare, 1)
	checkRange("overdraft share", w.OverdraftShare, 1)
	checkRange("resubmit share", w.ResubmitShare, 1)
	checkRange("keyed share", w.KeyedShare, 1)
	checkRange("resign share", w.ResignShare, 1)
	checkRange("cancel share", w.CancelShare, 1)
	checkRange("payment ID share", w.PaymentIDShare, 1)
	checkRange("dated share", w.DatedShare, 1)
	checkRange("conflict share", w.ConflictShare, 1)
	checkRange("hold share", w.HoldShare, 1)
	checkRange("return share", w.ReturnShare, 1)
	checkRange("freeze share", w.FreezeShare, 1)
	if w.HoldShare+w.PaymentIDShare == 0 && w.ReturnShare > 0 {
		err = errors.Join(err, errors.New("return share needs a hold share or a payment ID share above 0"))
	}
	if w.KeyedShare+w.PaymentIDShare == 0 && w.CancelShare+w.ResignShare > 0 {
		err = errors.Join(err, errors.New("resign share and cancel share need a keyed share or a payment ID share above 0"))
	}
	if w.PaymentIDShare == 0 && (w.ConflictShare > 0 || w.DatedShare > 0 && w.HoldShare == 0) {
		err = errors.Join(err, errors.New("dated share and conflict share need a payment ID share above 0"))
	}
	remainingMs := float64(maxDurationMs)
	for _, phase := range w.Phases {
		checkRange(fmt.Sprintf("rate of phase %q", phase.Name), phase.Rate, maxRate)
		checkRange(fmt.Sprintf("duration_ms of phase %q", phase.Name), float64(phase.DurationMs), remainingMs)
		remainingMs -= float64(phase.DurationMs)
	}
	return err
}

type generator struct {
	Workload
	random *rand.Rand
	// keyRandom is a separate stream, so that KeyedShare changes nothing in a trace but its keys.
	keyRandom       *rand.Rand
	accounts, nodes Zipf
	nodeOrder       []int
	newAccountCount uint64
	// repeatableLines holds the lines with a key or a payment ID.
	repeatableLines []uint64
	// idPayments holds the payments with an ID, if ConflictShare needs them.
	idPayments []Operation
	// holdRandom is the stream of holds, returns and freezes, and followUps their later lines, in order of time.
	holdRandom *rand.Rand
	followUps  []Operation
}

func (w Workload) generateOperations(yield func(Operation, error) bool) {
	random := rand.New(rand.NewPCG(w.Seed, 0))
	g := generator{
		Workload: w, random: random, keyRandom: rand.New(rand.NewPCG(w.Seed, 1)), nodeOrder: random.Perm(w.NodeCount),
		accounts: NewZipf(w.Header.Accounts, w.AccountSkew), nodes: NewZipf(uint64(w.NodeCount), w.NodeSkew), holdRandom: rand.New(rand.NewPCG(w.Seed, 2)),
	}
	line, startMs := uint64(firstOperationLine), int64(0)
	for _, phase := range w.Phases {
		drawGapMs := func() float64 { return random.ExpFloat64() * 1000 / phase.Rate }
		for offsetMs := drawGapMs(); offsetMs < float64(phase.DurationMs); offsetMs += drawGapMs() {
			if !yield(g.drawOperation(line, startMs+int64(offsetMs)), nil) {
				return
			}
			line++
		}
		startMs += phase.DurationMs
	}
}

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

// drawEarlierIndex draws the age of a payment log-uniformly, so that some are still
// pending and others have long expired.
func (g *generator) drawEarlierIndex(count int) int {
	return count - int(math.Pow(float64(count), g.keyRandom.Float64()))
}

func (g *generator) drawEarlierLine() uint64 {
	return g.repeatableLines[g.drawEarlierIndex(len(g.repeatableLines))]
}

// drawConflict keeps the creation time, because a later one may pay the ID again once its record is pruned.
func (g *generator) drawConflict(scheduled Operation) Operation {
	conflict := g.idPayments[g.drawEarlierIndex(len(g.idPayments))]
	conflict.Line, conflict.AtMs, conflict.Node, conflict.Legs = scheduled.Line, scheduled.AtMs, scheduled.Node, slices.Clone(conflict.Legs)
	if g.keyRandom.IntN(2) == 0 {
		conflict.PaymentID = strings.ToLower(conflict.PaymentID)
	} else {
		conflict.Legs[0].Amount = protocol.NewAmount(maxGeneratedAmount + 1)
	}
	return conflict
}

func (g *generator) drawOperation(line uint64, atMs int64) Operation {
	operation, isFollowUp := g.takeFollowUp(Operation{Line: line, AtMs: atMs, Node: g.drawNode()})
	switch {
	case isFollowUp:
		return operation
	case line > firstOperationLine && g.drawBool(g.ResubmitShare):
		operation.Kind, operation.TargetLine = KindResubmit, firstOperationLine+g.random.Uint64N(line-firstOperationLine)
		return operation
	case len(g.repeatableLines) > 0 && g.keyRandom.Float64() < g.ResignShare:
		operation.Kind, operation.TargetLine = KindResign, g.drawEarlierLine()
		return operation
	case len(g.repeatableLines) > 0 && g.KeyedShare+g.CancelShare > 0 && g.keyRandom.Float64() < g.CancelShare:
		operation.Kind, operation.TargetLine = KindCancel, g.drawEarlierLine()
		return operation
	case len(g.idPayments) > 0 && g.keyRandom.Float64() < g.ConflictShare:
		return g.drawConflict(operation)
	case g.FreezeShare > 0 && g.holdRandom.Float64() < g.FreezeShare:
		return g.drawFreeze(operation)
	case g.HoldShare > 0 && g.holdRandom.Float64() < g.HoldShare:
		return g.drawReservation(operation)
	case g.drawBool(g.SettlementShare):
		operation.Kind, operation.Legs = KindSettlement, g.drawCycle()
	default:
		operation.Kind, operation.Legs = KindTransfer, []Leg{g.drawLeg(g.drawSender())}
		if g.drawBool(g.NewAccountShare) {
			operation.Legs[0].To = g.Header.Accounts + g.newAccountCount
			g.newAccountCount++
		}
		if g.drawBool(g.ReferenceShare) {
			operation.Reference = "INV-" + strconv.FormatUint(line, 10)
		}
	}
	if g.drawBool(g.OverdraftShare) {
		operation.Legs[0].Amount = overdraftAmount
	}
	g.drawIdentity(&operation)
	return operation
}

// drawIdentity gives a payment an ID, a key or neither.
func (g *generator) drawIdentity(operation *Operation) {
	switch {
	case g.PaymentIDShare > 0 && g.keyRandom.Float64() < g.PaymentIDShare:
		operation.PaymentID = g.formatID("PAY", operation.Line)
		if operation.Kind == KindTransfer {
			operation.Reference = "INV-" + strconv.FormatUint(operation.Line, 10)
			g.drawReturns(*operation, operation.AtMs)
		}
		g.drawCreationTime(operation)
		if g.ConflictShare > 0 {
			g.idPayments = append(g.idPayments, *operation)
		}
	case g.keyRandom.Float64() < g.KeyedShare:
		operation.IsKeyed = true
	default:
		return
	}
	g.repeatableLines = append(g.repeatableLines, operation.Line)
}

func (g *generator) drawCreationTime(operation *Operation) {
	if g.DatedShare > 0 && g.keyRandom.Float64() < g.DatedShare {
		operation.CreatedAtMs = new(operation.AtMs - g.CreationAge.Milliseconds())
	}
}

func (g *generator) drawNode() int {
	switch {
	case g.IsSingleNode:
		return 0
	case g.NodeCount == 0:
		return AnyNode
	default:
		return g.nodeOrder[g.nodes.DrawIndex(g.random)]
	}
}

func (g *generator) drawSender() uint64 {
	if g.drawBool(g.HotSenderShare) {
		return 0
	}
	return g.accounts.DrawIndex(g.random)
}

func (g *generator) drawLeg(from uint64) Leg {
	to := g.accounts.DrawIndex(g.random)
	if to == from {
		to = (from + 1) % g.Header.Accounts
	}
	return Leg{
		From: from, To: to, Asset: protocol.AssetID(g.random.Uint32N(g.Header.Assets)),
		Amount: protocol.NewAmount(1 + g.random.Uint64N(maxGeneratedAmount)),
	}
}

// drawCycle returns legs in which each receiver pays the next, and the last pays
// the first sender unless it is that sender.
func (g *generator) drawCycle() []Leg {
	legs := make([]Leg, 2+g.random.IntN(maxGeneratedLegs-1))
	from := g.drawSender()
	for index := range legs {
		legs[index] = g.drawLeg(from)
		from = legs[index].To
	}
	if last := &legs[len(legs)-1]; last.From != legs[0].From {
		last.To = legs[0].From
	}
	return legs
}
