package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// These behaviors vote correctly, but misuse a turn as proposer, relay or forwarder.
var (
	abandonedOutline  = behavior{name: "abandon_outline", replace: abandonOutline}
	lateProposal      = behavior{name: "propose_late", replace: newProposalDelay(1200 * time.Millisecond)}
	totalCensorship   = behavior{name: "omit_all_transactions", drop: newForwardFilter(1)}
	partialCensorship = behavior{name: "omit_some_senders", drop: newForwardFilter(3)}
	withheldShards    = behavior{name: "withhold_relayed_shards", replace: withholdRelayedShard}
	wrongCopies       = behavior{name: "forward_wrongly_signed_copies", react: forwardWronglySignedCopies}
	selectiveOffer    = behavior{name: "offer_to_some", replace: newOfferFilter(func(recipient *host) bool { return recipient.index%3 == 0 })}
	hiddenOffer       = behavior{name: "propose_without_offer", replace: newOfferFilter(func(*host) bool { return false })}
	falseReports      = behavior{name: "report_falsely", react: reportFalsely}
	outlineForNext    = behavior{name: "announce_early_to_next_proposer", react: newEarlyOutline(true)}
	outlineForOthers  = behavior{name: "announce_early_to_others", react: newEarlyOutline(false)}
)

// canCarryProposal includes the reply to a request for missing votes.
func canCarryProposal(message wire.Message) bool {
	return message.Kind().WithoutRanges() == wire.KindProposal || message.Kind().WithoutRanges() == wire.KindVotes
}

// abandonOutline claims a small block, and lets the round fail.
func abandonOutline(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	outline, isOutline := message.(wire.Outline)
	if isOutline {
		outline.TransactionCount = 500
		p.simulation.sendMessage(p, outline, recipients)
	}
	return isOutline || canCarryProposal(message)
}

func newProposalDelay(delay time.Duration) func(*process, wire.Message, []protocol.PublicKey) bool {
	return func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
		if canCarryProposal(message) {
			p.scheduleEvent(delay, func() { p.simulation.sendMessage(p, message, recipients) })
		}
		return canCarryProposal(message)
	}
}

// newForwardFilter drops the batches of the hosts whose index is a multiple of period.
func newForwardFilter(period int) func(*host, wire.Message) bool {
	return func(source *host, message wire.Message) bool {
		return getPlainKind(message) == wire.KindForward && source.index%period == 0
	}
}

// newOfferFilter shows the offer to propose only to some hosts, so that the others expect a substitute.
func newOfferFilter(seesOffer func(*host) bool) func(*process, wire.Message, []protocol.PublicKey) bool {
	return func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
		status, isStatus := message.(wire.Status)
		for index := 0; isStatus && index < len(recipients); index++ {
			forged := status
			if !seesOffer(p.simulation.hostsByKey[recipients[index]][0]) {
				forged.ProposeUntil = 0
			}
			p.simulation.sendMessage(p, forged, recipients[index:index+1])
		}
		return isStatus
	}
}

// reportFalsely reports every turn of a correct proposer, also before reports are active.
func reportFalsely(p *process, source *host, message wire.Message) bool {
	proposal, isProposal := message.(wire.Proposal)
	report := protocol.ProposerReport{Height: proposal.Header.Height, Proposer: source.key.PublicKey()}
	return isProposal && p.pool.Add(p.simulation.signOperation(report, shortValidity, p.host.key), nil) == nil
}

func withholdRelayedShard(p *process, message wire.Message, _ []protocol.PublicKey) bool {
	shard, isShard := message.(wire.Shard)
	if !isShard {
		return false
	}
	index, _ := p.simulation.ledger.getValidators(shard.Header.Height).FindIndex(p.host.key.PublicKey())
	return int(shard.Header.ProposerIndex) != index
}

// forwardWronglySignedCopies sends the next proposer a corrupted copy of each
// transaction that it receives, ahead of the original that a failed turn leaves behind.
func forwardWronglySignedCopies(p *process, _ *host, message wire.Message) bool {
	batch, _ := message.(wire.Forward)
	if len(batch.Transactions) == 0 {
		return false
	}
	copies := make(sigverify.HintedList, len(batch.Transactions))
	for index, original := range batch.Transactions {
		copies[index].Transaction = corruptSignature(original.Transaction)
	}
	p.simulation.sendMessage(p, wire.Forward{Height: batch.Height + 1, IsLast: true, Transactions: copies}, p.simulation.listKeys())
	return true
}

// corruptSignature returns an invalid transaction with the ID of original.
func corruptSignature(original *protocol.Transaction) *protocol.Transaction {
	encoded := slices.Clone(original.Bytes())
	encoded[len(encoded)-protocol.SignatureSize/2]++
	corrupted, err := protocol.DecodeTransaction(encoded)
	requireNoError(err)
	return corrupted
}

// newEarlyOutline announces a block as soon as transactions arrive for it, either to the next proposer
// or to all others, and proposes on time. The two sides would then expect different cutoffs at the next height.
func newEarlyOutline(isForNextProposer bool) func(*process, *host, wire.Message) bool {
	return func(p *process, _ *host, message wire.Message) bool {
		s := p.simulation
		batch, isForward := message.(wire.Forward)
		if !isForward || batch.Height != s.ledger.header.Height+1 {
			return false
		}
		validators := s.ledger.getValidators(batch.Height + 1)
		ranking := s.getElection().NewRanking(validators, batch.Height+1, 0, s.ledger.system.Proposers.ListSuspended(validators, batch.Height+1)...)
		nextIndex, _ := ranking.FindFirst(func(int) bool { return true })
		recipients := slices.DeleteFunc(s.listKeys(), func(key protocol.PublicKey) bool {
			return (key == validators.At(nextIndex).PublicKey) != isForNextProposer
		})
		s.sendMessage(p, wire.Outline{Height: batch.Height, Contents: wire.Contents{Segments: []protocol.Hash{{}}}}, recipients)
		return true
	}
}
