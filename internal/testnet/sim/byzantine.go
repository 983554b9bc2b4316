package sim

import (
	"math"
	"slices"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// behavior is one way in which a Byzantine validator departs from the production
// replica that it runs. Each function is optional and reports whether it acted.
type behavior struct {
	name string
	// replace sends other messages, or none, instead of an outgoing one.
	replace func(p *process, message wire.Message, recipients []protocol.PublicKey) bool
	// react answers an incoming message.
	react func(p *process, source *host, message wire.Message) bool
	// drop hides an incoming message from the replica.
	drop func(source *host, message wire.Message) bool
}

var proposalForgery = behavior{name: "forge_proposal", replace: forgeProposals}

var behaviors = []behavior{
	{name: "withhold_proposal", replace: withholdProposal},
	{name: "withhold_data", replace: withholdData},
	{name: "send_to_subset", replace: sendToSubset},
	{name: "vote_for_other_block", replace: voteForOtherBlock},
	{name: "sign_wrongly", replace: signWrongly},
	{name: "lie_about_height", replace: falsifyHeight},
	proposalForgery,
	{name: "lie_in_outline", replace: falsifyOutline},
	{name: "forge_prevote_certificate", replace: forgePrevoteCertificate},
	{name: "forge_served_block", replace: forgeServedBlock},
	{name: "corrupt_message", replace: corruptMessage},
	{name: "replay_message", react: replayMessage},
	{name: "reveal_certificate_late", react: revealCertificateLate},
	{name: "echo_vote", react: echoVote},
	{name: "propose_out_of_turn", react: proposeOutOfTurn},
	{name: "dispute_falsely", react: disputeFalsely},
	{name: "complain_falsely", react: complainFalsely},
	{name: "signal_falsely", react: signalFalsely},
	{name: "forward_invalid_transactions", react: forwardInvalidTransactions},
	abandonedOutline, lateProposal, totalCensorship, partialCensorship, withheldShards, wrongCopies, selectiveOffer, hiddenOffer, falseReports,
}

func (p *process) getAttackStream() random { return p.getStream("attack") }

func (p *process) isMisbehaving() bool { return p.host.isByzantine && p.simulation.isFaultPhase() }

func (s *simulation) sendAsByzantine(p *process, message wire.Message, recipients []protocol.PublicKey) {
	if outline, isOutline := message.(wire.Outline); isOutline {
		p.outlinedHeight = outline.Height
	}
	if vote, isVote := extractVote(message); isVote && s.plan.hasTwins {
		// In each round, every peer receives from exactly one of two twins.
		recipients = slices.DeleteFunc(slices.Clone(recipients), func(key protocol.PublicKey) bool {
			hearsOriginal := hashValues(s.options.Seed, vote.Height, uint64(vote.Round), uint64(s.hostsByKey[key][0].index))%2 == 0
			return hearsOriginal != (p.host.index == p.host.keyIndex)
		})
	}
	for _, index := range p.getAttackStream().Perm(len(s.plan.behaviors)) {
		if selected := s.plan.behaviors[index]; selected.replace != nil && selected.replace(p, message, recipients) {
			s.incrementCounter("byzantine/" + selected.name)
			return
		}
	}
	s.sendMessage(p, message, recipients)
}

func (s *simulation) reactAsByzantine(p *process, source *host, message wire.Message) (isDropped bool) {
	for _, selected := range s.plan.behaviors {
		drops := selected.drop != nil && selected.drop(source, message)
		if drops || (selected.react != nil && selected.react(p, source, message)) {
			s.incrementCounter("byzantine/" + selected.name)
		}
		isDropped = isDropped || drops
	}
	return isDropped
}

// forgeVote signs ballot without the signer, and so without its protection.
func (p *process) forgeVote(ballot protocol.Ballot) protocol.Vote {
	ledger := &p.simulation.ledger
	p.simulation.votes.hasForgedVote[hostHeight{p.host, ballot.Height}] = true
	index, _ := ledger.getValidators(ballot.Height).FindIndex(p.host.key.PublicKey())
	return protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(index), Signature: p.host.key.Sign(ballot.ComputeDigest(ledger.system.Genesis))}
}

func (p *process) splitRecipients(recipients []protocol.PublicKey) (groups [2][]protocol.PublicKey) {
	for _, key := range recipients {
		index := p.getAttackStream().IntN(2)
		groups[index] = append(groups[index], key)
	}
	return groups
}

func (s *simulation) listKeys() []protocol.PublicKey {
	keys := make([]protocol.PublicKey, len(s.plan.powers))
	for index := range keys {
		keys[index] = s.hosts[index].key.PublicKey()
	}
	return keys
}

func withholdProposal(_ *process, message wire.Message, _ []protocol.PublicKey) bool {
	return canCarryProposal(message)
}

func withholdData(_ *process, message wire.Message, _ []protocol.PublicKey) bool {
	// As a relay, it passes only the echoes, so that its routes seem to work.
	if packet, isPacket := message.(wire.TunnelPacket); isPacket {
		return packet.PayloadKind != wire.KindEcho
	}
	return slices.Contains([]wire.Kind{wire.KindShard, wire.KindBody, wire.KindBlock, wire.KindResults, wire.KindHelloReply}, getPlainKind(message))
}

func sendToSubset(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	p.simulation.sendMessage(p, message, p.splitRecipients(recipients)[0])
	return true
}

// voteForOtherBlock sends a conflicting vote to all, then the real one to some, who thus hold evidence.
func voteForOtherBlock(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	original, isVote := message.(wire.Vote)
	if !isVote || original.Vote.Type == protocol.VoteTimeout {
		return false
	}
	ballot := original.Vote.Ballot
	ballot.BlockHash[0]++
	p.simulation.sendMessage(p, wire.Vote{Vote: p.forgeVote(ballot)}, recipients)
	return sendToSubset(p, message, recipients)
}

// signWrongly sends a vote with a bad signature, another protocol version or another validator's index.
func signWrongly(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	forged, isVote := message.(wire.Vote)
	if !isVote {
		return false
	}
	switch p.getAttackStream().IntN(3) {
	case 0:
		forged.Vote.Signature[0]++
	case 1:
		forged.Vote.Version++
		forged.Vote = p.forgeVote(forged.Vote.Ballot)
	default:
		forged.Vote.ValidatorIndex++
	}
	p.simulation.sendMessage(p, forged, recipients)
	return true
}

func falsifyHeight(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	height := drawElement(p.getAttackStream(), 0, p.height/2, p.height+1, p.height+3, p.height+1000, math.MaxUint64)
	switch forged := message.(type) {
	case wire.Status:
		forged.Height = height
		s.sendMessage(p, forged, recipients)
	case wire.TunnelPacket:
		reply, isReply := unwrapPacket(forged).(wire.HelloReply)
		if !isReply {
			return false
		}
		forged.PayloadKind, forged.Payload = wire.KindHelloReply, codec.Encode(wire.HelloReply{Nonce: reply.Nonce})
		s.sendMessage(p, forged, recipients)
	case wire.HelloReply:
		forged.Height, forged.LastVote, forged.ParentVote = height, nil, nil
		s.sendMessage(p, forged, recipients)
	case wire.Vote:
		timeout := protocol.Ballot{
			Version: forged.Vote.Version, Height: drawElement(p.getAttackStream(), forged.Vote.Height, height),
			Round: drawElement(p.getAttackStream(), forged.Vote.Round+1, math.MaxUint32), Type: protocol.VoteTimeout,
		}
		s.sendMessage(p, message, recipients)
		s.sendMessage(p, wire.Vote{Vote: p.forgeVote(timeout)}, recipients)
	default:
		return false
	}
	return true
}

// falsifyOutline announces another block than the one that it then proposes, and
// names false segments in the proposals that it passes on.
func falsifyOutline(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	if reply, isReply := message.(wire.Votes); isReply && len(reply.Proposals) > 0 {
		reply.Proposals = slices.Clone(reply.Proposals)
		reply.Proposals[0].Segments = []protocol.Hash{{byte(p.getAttackStream().Uint32())}}
		s.sendMessage(p, reply, recipients)
		return true
	}
	forged, isOutline := message.(wire.Outline)
	if !isOutline {
		return false
	}
	switch p.getAttackStream().IntN(5) {
	case 0:
		forged.TimeMs = drawElement(p.getAttackStream(), 0, forged.TimeMs+1, math.MaxUint64)
	case 1:
		forged.NextVersion++
	case 2:
		forged.TransactionCount = protocol.MaxBlockTransactions
	case 3:
		forged.Segments = slices.Repeat(forged.Segments[:min(1, len(forged.Segments))], 2)
	default:
		forged.Excluded = wire.Bitmap{byte(p.getAttackStream().Uint32())}
	}
	s.sendMessage(p, forged, recipients)
	return true
}

// corruptMessage changes one byte, if the result still decodes.
func corruptMessage(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s, payload := p.simulation, codec.Encode(message)
	payload[p.getAttackStream().IntN(len(payload))] += drawElement[byte](p.getAttackStream(), 1, 128, 255)
	corrupted, err := wire.Decode(message.Kind(), payload)
	if err == nil {
		s.sendMessage(p, corrupted, recipients)
	}
	return err == nil
}

// replayMessage later sends another host's message as its own, intact or corrupted.
func replayMessage(p *process, _ *host, message wire.Message) bool {
	s := p.simulation
	if !p.drawByzantineTurn() {
		return false
	}
	p.scheduleEvent(p.getAttackStream().drawDuration(0, min(maxMessageDelay, s.plan.faultsEndAt-s.now)), func() {
		recipients := []protocol.PublicKey{drawElement(p.getAttackStream(), s.hosts...).key.PublicKey()}
		if p.getAttackStream().drawBool(50) || !corruptMessage(p, message, recipients) {
			s.sendMessage(p, message, recipients)
		}
	})
	return true
}

// echoVote tells each validator that this one voted as it did, which completes
// as many conflicting certificates as the correct votes allow.
func echoVote(p *process, source *host, message wire.Message) bool {
	s := p.simulation
	received, isVote := message.(wire.Vote)
	// The limit bounds the signatures per step in a large network.
	const meanRecipientCount = 8
	if !isVote || p.getAttackStream().IntN(len(s.hosts)) >= meanRecipientCount || p.getAttackStream().drawBool(30) {
		return false
	}
	s.sendMessage(p, wire.Vote{Vote: p.forgeVote(received.Vote.Ballot)}, []protocol.PublicKey{source.key.PublicKey()})
	return true
}

func proposeOutOfTurn(p *process, _ *host, message wire.Message) bool {
	return message.Kind().WithoutRanges() == wire.KindProposal && p.drawByzantineTurn() && forgeProposals(p, message, p.simulation.listKeys())
}

// drawByzantineTurn selects about one of the Byzantine hosts that react to a broadcast.
func (p *process) drawByzantineTurn() bool {
	return p.getAttackStream().IntN(len(p.simulation.hosts)) < 3
}

func disputeFalsely(p *process, _ *host, message wire.Message) bool {
	proposal, isProposal := message.(wire.Proposal)
	if isProposal {
		p.sendFalseDispute(proposal.Header)
	}
	return isProposal
}

func (p *process) sendFalseDispute(header protocol.Header) {
	s := p.simulation
	dispute := wire.Dispute{Reference: wire.Reference{Height: header.Height, Hash: header.ComputeHash()}}
	for index := range int(header.TransactionCount) + 8 {
		if p.getAttackStream().drawBool(50) {
			dispute.Causes.Add(index)
		}
	}
	s.sendMessage(p, dispute, s.listKeys())
}

// complainFalsely complains to some validators about a round that has hardly begun, and poses as its proposer to the others.
func complainFalsely(p *process, _ *host, message wire.Message) bool {
	s := p.simulation
	vote, isVote := extractVote(message)
	if !isVote || !p.drawByzantineTurn() {
		return false
	}
	groups, height := p.splitRecipients(s.listKeys()), vote.Height+p.getAttackStream().Uint64N(2)
	s.sendMessage(p, wire.Complaint{Height: height, Round: drawElement(p.getAttackStream(), 0, vote.Round, math.MaxUint32)}, groups[0])
	s.sendMessage(p, wire.ProposalIntent{Height: height}, groups[1])
	return true
}

// signalFalsely withdraws the validator's readiness, or signals rules that no release has.
func signalFalsely(p *process, _ *host, message wire.Message) bool {
	s := p.simulation
	if message.Kind().WithoutRanges() != wire.KindProposal || !p.drawByzantineTurn() || !p.getAttackStream().drawBool(20) {
		return false
	}
	committed, _ := s.ledger.system.FindSignal(p.host.key.PublicKey())
	versions := s.ledger.registry.Supported()[:s.ledger.system.Version]
	if p.getAttackStream().drawBool(70) {
		versions = append(versions, protocol.VersionDigest{Version: s.ledger.system.Version + 1, Digest: protocol.Hash{1}})
	}
	return p.pool.Add(s.signOperation(protocol.Signal{Counter: committed.Counter + 1, Versions: versions}, shortValidity, p.host.key), nil) == nil
}

func forwardInvalidTransactions(p *process, _ *host, message wire.Message) bool {
	s := p.simulation
	proposal, isProposal := message.(wire.Proposal)
	if !isProposal || !p.drawByzantineTurn() {
		return false
	}
	// Height 0 asks the recipient to adopt the transactions, as from a follower.
	height := drawElement(p.getAttackStream(), 0, proposal.Header.Height+1)
	s.sendMessage(p, wire.Forward{Height: height, Transactions: sigverify.AttachHints(p.createInvalidPayload()...)}, s.listKeys())
	return true
}
