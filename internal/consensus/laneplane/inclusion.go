package laneplane

import (
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A proposer is held to the tips that reach it pullDelay plus a long round trip before its cutoff, which leaves it the time to
	// pull what it lacks. They are sent for reportSlack before that, or for reportLeadPercent of the interval before the cutoff.
	pullDelay         = 80 * time.Millisecond
	reportSlack       = 50 * time.Millisecond
	reportLeadPercent = 60
	// A correct proposer takes at least this node's block limit over guaranteeDivisor.
	guaranteeDivisor = 8
	// sampleCount transactions show which part of the overdue ones a block could have held.
	sampleCount = 16
)

// tipsReport records to whom this node has sent its tips at one height.
type tipsReport struct {
	// isUrgent means that the parent block has left old batches behind, which its successor may lack too.
	isUrgent bool
	slots    []pacemaker.Slot
	// proposer, unless it is nil, is that of round 0, and got the tips that this node had at sentAt.
	proposer *peers.Peer
	sentAt   time.Duration
	// eligibleSamples holds those of sampleCount reported transactions that its block could have held.
	isSampled       bool
	eligibleSamples []protocol.TransactionID
}

// reportTips tells the proposer of round 0 what it must include, and that of a later round what it can.
func (p *Plane) reportTips(now time.Duration, conditions dissemination.SendingConditions) (effects effect.List) {
	report := &p.current.report
	sendTips := func(slot pacemaker.Slot) {
		if slot.Proposer != nil && slot.Proposer != p.Current.Self() && !slices.Contains(report.slots, slot) {
			report.slots = append(report.slots, slot)
			effects.Send(wire.Tips{Height: slot.Height, Positions: p.core.ListTips()}, slot.Proposer.Key())
		}
	}
	if round := p.State.Round() + 1; conditions.IsRoundFailing {
		p.core.RecordLateBlock(now)
		sendTips(pacemaker.Slot{Proposer: p.proposers.ChooseProposer(p.Current, round), Height: p.Current.Height(), Round: round})
	}
	if len(conditions.Cutoffs) == 0 || conditions.Cutoffs[0].Height != p.Current.Height() || conditions.Cutoffs[0].Proposer == nil {
		return effects
	}
	cutoff, pullTime := conditions.Cutoffs[0], p.current.pullTime
	reportLead := max(pullTime+reportSlack, p.getBlockInterval()*reportLeadPercent/100)
	switch lead := cutoff.At - cutoff.Proposer.RoundTrip()/2 - now; {
	case cutoff.Round > 0:
		sendTips(cutoff.Slot)
	case report.proposer == cutoff.Proposer || (lead < pullTime && !report.isUrgent):
	case lead > reportLead:
		effects.Add(effect.Wake{At: now + lead - reportLead})
	case p.core.GetStatus().HasUnsettled:
		report.proposer, report.sentAt = cutoff.Proposer, now
		sendTips(cutoff.Slot)
	}
	return effects
}

func (p *Plane) getGuaranteedUnits() int { return p.blockLimit.getUnits() / guaranteeDivisor }

// sampleOverdue finds out, for a proposal that is smaller than what this node has reported, which part of that
// it could have held. A faulty owner can fill its lane with transactions that a correct proposer must exclude.
func (p *Plane) sampleOverdue(header protocol.Header) effect.List {
	report, parent, count := &p.current.report, p.Parent, int(header.TransactionCount)
	if report.isSampled || header.ProposerIndex >= uint16(p.Current.Len()) || report.proposer != p.Current.At(int(header.ProposerIndex)) {
		return nil
	}
	if report.isSampled = true; count >= p.getGuaranteedUnits() {
		return nil
	}
	overdue := slices.Concat(p.core.ListOverdue(report.sentAt)...)
	if len(overdue) <= count {
		return nil
	}
	random, samples := rand.New(rand.NewPCG(p.nonce, header.Height)), make(protocol.Transactions, sampleCount)
	for index := range samples {
		samples[index] = overdue[random.IntN(len(overdue))]
	}
	var positions []int
	return effect.List{effect.Run{Name: "sample omissions", Work: func() (err error) {
		positions, err = p.config.Chain.FindEligible(parent, header.TimeMs, samples)
		return err
	}, Done: func(time.Duration) effect.List {
		for _, position := range positions {
			report.eligibleSamples = append(report.eligibleSamples, samples[position].ID())
		}
		return nil
	}}}
}

// measureInclusion judges the committed block of units by the batches that this node had reported to its proposer in
// time. Every validator holds them, so a majority can report an omission wherever the transactions entered the network.
func (p *Plane) measureInclusion(block dissemination.CommittedBlock, units int) dissemination.Inclusion {
	inclusion, report := dissemination.Inclusion{IncludedCount: units, GuaranteedCount: p.getGuaranteedUnits()}, p.current.report
	if len(report.eligibleSamples) == 0 || report.sentAt+p.current.pullTime > block.InclusionDeadline {
		return inclusion
	}
	omitted := slices.DeleteFunc(report.eligibleSamples, func(id protocol.TransactionID) bool {
		return slices.ContainsFunc(block.Transactions, func(included *protocol.Transaction) bool { return included.ID() == id })
	})
	// Lanes that have been closed since the sampling no longer count.
	overdueUnits := flowcontrol.CountUnits(slices.Concat(p.core.ListOverdue(report.sentAt)...)...)
	inclusion.OmittedCount = max(0, min(overdueUnits-units, overdueUnits*len(omitted)/sampleCount))
	return inclusion
}
