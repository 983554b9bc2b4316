package loadgen

import (
	"cmp"
	"slices"
	"strconv"

	"nerova.example/ledger/protocol"
)

const (
	minGeneratedDurationMs, maxGeneratedDurationMs = 2000, 6000
	// raceWindowMs is how far from the deadline the lines of a race are sent.
	raceWindowMs = 1000
	// maxFollowUpDelayMs bounds the time until a return or an unfreeze.
	maxFollowUpDelayMs = 3000
)

// scheduleFollowUp makes operation the first arrival from its AtMs on, so that follow-ups leave the rate unchanged.
func (g *generator) scheduleFollowUp(operation Operation) {
	index, _ := slices.BinarySearchFunc(g.followUps, operation.AtMs+1, func(other Operation, atMs int64) int { return cmp.Compare(other.AtMs, atMs) })
	g.followUps = slices.Insert(g.followUps, index, operation)
}

// takeFollowUp returns a due follow-up with the line and the time of scheduled. Half of them try the node of their first line.
func (g *generator) takeFollowUp(scheduled Operation) (_ Operation, isDue bool) {
	if len(g.followUps) == 0 || g.followUps[0].AtMs > scheduled.AtMs {
		return scheduled, false
	}
	followUp := g.followUps[0]
	g.followUps, followUp.Line, followUp.AtMs = g.followUps[1:], scheduled.Line, scheduled.AtMs
	if g.holdRandom.IntN(2) == 0 {
		followUp.Node = scheduled.Node
	}
	if followUp.Kind == KindReturn {
		followUp.PaymentID = g.formatID("RET", followUp.Line)
		g.drawCreationTime(&followUp)
	}
	return followUp, true
}

func (g *generator) formatID(prefix string, line uint64) string {
	// The seed keeps the IDs of a run with --continue apart from those of the earlier runs.
	return prefix + "-" + strconv.FormatUint(g.Seed, 36) + "-" + strconv.FormatUint(line, 10)
}

// drawReservation schedules, with equal probability: nothing, a settlement, a rejection, a settlement of
// one unit, or a race of a settlement and a rejection around the deadline.
func (g *generator) drawReservation(operation Operation) Operation {
	r := g.holdRandom
	operation.Kind, operation.Legs, operation.PaymentID = KindReserve, []Leg{g.drawLeg(g.drawSender())}, g.formatID("HOLD", operation.Line)
	operation.DurationMs, operation.HasHashLock = minGeneratedDurationMs+r.Int64N(maxGeneratedDurationMs-minGeneratedDurationMs), r.IntN(4) == 0
	if g.drawCreationTime(&operation); g.drawBool(g.OverdraftShare) {
		operation.Legs[0].Amount = overdraftAmount
	}
	settle := Operation{Kind: KindSettle, TargetLine: operation.Line, Node: operation.Node, AtMs: operation.AtMs + max(r.Int64N(operation.DurationMs), r.Int64N(operation.DurationMs))}
	reject := settle
	reject.Kind = KindReject
	switch r.IntN(5) {
	case 0:
		return operation
	case 1:
		g.scheduleFollowUp(reject)
		return operation
	case 2:
		settle.SettledAmount = protocol.NewAmount(1)
	case 3:
		settle.AtMs = operation.AtMs + operation.DurationMs - raceWindowMs + r.Int64N(raceWindowMs*3/2)
		reject.AtMs = settle.AtMs - raceWindowMs/10 + r.Int64N(raceWindowMs/5)
		g.scheduleFollowUp(reject)
	}
	g.scheduleFollowUp(settle)
	g.drawReturns(operation, settle.AtMs)
	return operation
}

// drawReturns may schedule two returns of original, which in about half the cases exceed it together.
func (g *generator) drawReturns(original Operation, paidAtMs int64) {
	leg := original.Legs[0]
	if g.ReturnShare == 0 || leg.Amount == overdraftAmount || g.holdRandom.Float64() >= g.ReturnShare {
		return
	}
	for range 2 {
		amount := protocol.NewAmount(1 + g.holdRandom.Uint64N(leg.Amount.BigInt().Uint64()))
		g.scheduleFollowUp(Operation{
			Kind: KindReturn, AtMs: paidAtMs + raceWindowMs/2 + g.holdRandom.Int64N(maxFollowUpDelayMs), Node: original.Node,
			Legs: []Leg{{From: leg.To, To: leg.From, Asset: leg.Asset, Amount: amount}}, OriginalID: original.PaymentID,
		})
	}
}

func (g *generator) drawFreeze(operation Operation) Operation {
	frozen := g.drawLeg(g.drawSender())
	operation.Kind, operation.Legs = KindFreeze, newFreezeLegs(frozen.From, frozen.Asset)
	g.scheduleFollowUp(Operation{Kind: KindUnfreeze, AtMs: operation.AtMs + g.holdRandom.Int64N(maxFollowUpDelayMs), Node: operation.Node, Legs: operation.Legs})
	return operation
}
