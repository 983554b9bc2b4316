package sim

import (
	"time"

	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// maxForgedProposalDelay bounds the time from a forged outline to its proposal.
const maxForgedProposalDelay = 100 * time.Millisecond

// forgeProposals replaces a proposal with one or two others, which ignore any lock.
func forgeProposals(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	if message.Kind().WithoutRanges() == wire.KindOutline {
		return true // sendForgedProposal sends its own.
	}
	original, isProposal := message.(wire.Proposal)
	proposerIndex, isValidator := s.ledger.system.Validators.FindIndex(p.host.key.PublicKey())
	if !isProposal || !isValidator || original.Header.Height != s.ledger.header.Height+1 {
		return false
	}
	groups := [2][]protocol.PublicKey{recipients}
	if p.getAttackStream().drawBool(30) {
		groups = p.splitRecipients(recipients)
	}
	for _, group := range groups {
		if len(group) == 0 {
			continue
		}
		block := p.forgeBlock(uint16(proposerIndex))
		p.sendForgedProposal(block, original.Vote.Ballot, group)
		if p.getAttackStream().drawBool(30) {
			p.sendFalseDispute(block.Header)
		}
	}
	return true
}

// sendForgedProposal proposes block at the height and round of ballot.
func (p *process) sendForgedProposal(block *protocol.Block, ballot protocol.Ballot, recipients []protocol.PublicKey) {
	ballot.BlockHash = block.Header.ComputeHash()
	s, header := p.simulation, block.Header
	var contents wire.Contents
	if s.hasLanes() {
		contents.Ranges = wire.Ranges{p.sendForgedBatch(block, recipients)}
	} else {
		contents.Segments = []protocol.Hash{p.sendForgedSegment(block, ballot.Round, recipients)}
	}
	var delay time.Duration
	if p.getAttackStream().drawBool(50) {
		// The delay lets the recipients execute the outline, which is a second way to become a candidate.
		delay = p.getAttackStream().drawDuration(0, maxForgedProposalDelay)
		s.sendMessage(p, wire.Outline{
			Height: header.Height, Round: ballot.Round, TimeMs: header.TimeMs, NextVersion: header.NextVersion,
			TransactionCount: header.TransactionCount, Contents: contents,
		}, recipients)
	}
	proposal := wire.Proposal{Vote: p.forgeVote(ballot), Header: header, Contents: contents}
	p.scheduleEvent(delay, func() { s.sendMessage(p, proposal, recipients) })
}

// forgeBlock returns a child of the last committed block with at most one flaw.
// Its roots are right whenever the rules can execute it, so only the check for
// that flaw can reject it.
func (p *process) forgeBlock(proposerIndex uint16) *protocol.Block {
	s := p.simulation
	input := rules.Input{
		TimeMs: max(s.getTrueTimeMs(), s.ledger.header.TimeMs+1), ProposerIndex: proposerIndex,
		NextVersion: s.ledger.system.Version, Transactions: protocol.Transactions{s.drawPayment(p.getAttackStream(), 1, longValidity)},
	}
	valid, _, err := s.ledger.executeBlock(input)
	requireNoError(err)
	header := valid.Header
	switch p.getAttackStream().IntN(8) {
	case 0:
		header.StateRoot[0]++
		return &protocol.Block{Header: header, Transactions: input.Transactions}
	case 1:
		input.TimeMs += uint64(drawElement(p.getAttackStream(), 7*time.Second, time.Minute).Milliseconds())
	case 2:
		input.NextVersion++
	case 3, 4, 5:
		input.Transactions = p.createInvalidPayload()
	}
	if due, isDue := s.ledger.system.FindDueUpgrade(header.Height); isDue {
		input.NextVersion = due.Version
	}
	if execution, _, err := s.ledger.executeBlock(input); err == nil {
		header = execution.Header
	}
	header.NextVersion = input.NextVersion
	header.TransactionCount, header.PayloadHash = uint32(len(input.Transactions)), input.Transactions.ComputeHash()
	return &protocol.Block{Header: header, Transactions: input.Transactions}
}

// createInvalidPayload returns transactions that no block may hold.
func (p *process) createInvalidPayload() protocol.Transactions {
	s := p.simulation
	payment := s.drawPayment(p.getAttackStream(), 1, longValidity)
	switch choice := p.getAttackStream().IntN(5); {
	case choice == 0 && s.ledger.system.Version < maxPaymentVersion:
		s.incrementCounter("byzantine/inactive_transaction")
		return protocol.Transactions{s.drawPayment(p.getAttackStream(), s.ledger.system.Version+1, longValidity)}
	case choice == 1 && s.ledger.lastTransaction != nil:
		s.incrementCounter("byzantine/replayed_transaction")
		return protocol.Transactions{s.ledger.lastTransaction}
	case choice == 2:
		s.incrementCounter("byzantine/repeated_transaction")
		return protocol.Transactions{payment, payment}
	case choice == 3:
		s.incrementCounter("byzantine/expired_transaction")
		return protocol.Transactions{s.drawPayment(p.getAttackStream(), 1, -time.Minute)}
	}
	s.incrementCounter("byzantine/wrongly_signed_transaction")
	if pending := s.workload.pending; len(pending) > 0 && pending[len(pending)-1].holder != nil {
		// A wrongly signed copy must not displace the original.
		payment = pending[len(pending)-1].transaction
	}
	return protocol.Transactions{corruptSignature(payment)}
}

// hasLanes reports whether the height that is being decided uses lanes.
func (s *simulation) hasLanes() bool {
	config, err := s.ledger.registry.FindConfig(s.ledger.system.Version)
	requireNoError(err)
	return config.HasLanes
}

// sendForgedBatch sends the transactions of block as a lane of their own. It sends them
// twice, because a validator stores the batch of an unassigned owner only once a proposal names it.
func (p *process) sendForgedBatch(block *protocol.Block, recipients []protocol.PublicKey) wire.Range {
	s, membership := p.simulation, p.simulation.ledger.system.GetMembership()
	layout := lanes.NewLayout(lanes.ListTerms(s.ledger.header.TimeMs, membership.ChangeCount)[0], membership.Validators, membership.Regions.Names)
	owner, _ := membership.Validators.FindIndex(p.host.key.PublicKey())
	position := wire.Position{Lane: wire.LaneID{Term: layout.Term(), Owner: uint16(owner), Nonce: p.getAttackStream().Uint32()}, Sequence: 1}
	list := wire.PackList(sigverify.AttachHints(block.Transactions...), drawElement(p.getAttackStream(), broadcast.FormatPackedWithHints, broadcast.FormatPacked))
	batch := wire.NewBatch(wire.BatchHeader{Position: position, Relays: layout.ListFirstRelays()}, list)
	hash := batch.ComputeHash(s.ledger.system.Genesis)
	batch.Signature = p.host.key.Sign(hash)
	s.sendMessage(p, batch, recipients)
	p.scheduleEvent(maxForgedProposalDelay+20*time.Millisecond, func() { s.sendMessage(p, batch, recipients) })
	return wire.Range{Position: position, Count: 1, Tip: hash}
}

// sendForgedSegment sends all shards directly, in another order to each
// recipient. Some segments have a shard that is not part of the codeword, so
// they decode for only some recipients.
func (p *process) sendForgedSegment(block *protocol.Block, round uint32, recipients []protocol.PublicKey) protocol.Hash {
	s := p.simulation
	format := broadcast.FormatPlain
	if p.getCapabilities().Contains(wire.CapabilityPacking) {
		format = drawElement(p.getAttackStream(), format, broadcast.FormatPackedWithHints, broadcast.FormatPacked)
	}
	id, shards, err := broadcast.EncodeSegment(s.ledger.system.Genesis, p.host.key, broadcast.SegmentHeader{
		Height: block.Header.Height, Round: round, ProposerIndex: block.Header.ProposerIndex,
		DataShardCount: 2, Relays: []uint16{0, 1, 2, 3, protocol.MaxValidators},
	}, format.EncodePayload(sigverify.AttachHints(block.Transactions...)))
	requireNoError(err)
	if p.getAttackStream().drawBool(25) {
		s.incrementCounter("byzantine/inconsistent_shards")
		shards[0].Data[0]++
		id = p.signShardsAgain(shards)
	}
	for _, group := range p.splitRecipients(recipients) {
		for _, index := range p.getAttackStream().Perm(len(shards)) {
			s.sendMessage(p, wire.Shard{Shard: shards[index]}, group)
		}
	}
	return id
}

func (p *process) signShardsAgain(shards []*broadcast.Shard) protocol.Hash {
	var leaves []protocol.Hash
	for _, shard := range shards {
		leaves = append(leaves, protocol.ComputeHash(protocol.DomainShard, shard.Data))
	}
	tree, header := protocol.NewMerkleTree(leaves), shards[0].Header
	header.Root = tree.Root()
	id := header.ComputeID(p.simulation.ledger.system.Genesis)
	header.Signature = p.host.key.Sign(id)
	for index, shard := range shards {
		shard.Header, shard.Path = header, tree.BuildPath(index)
	}
	return id
}

// forgePrevoteCertificate attaches a certificate of a later round and an unknown block to a vote.
func forgePrevoteCertificate(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	forged, isVote := message.(wire.Vote)
	if !isVote || !p.drawByzantineTurn() {
		return false
	}
	ballot := forged.Vote.Ballot
	ballot.Type, ballot.Round, ballot.BlockHash = protocol.VotePrevote, ballot.Round+1, protocol.Hash{1}
	forged.Certificate = new(p.forgeCertificate(ballot))
	p.simulation.sendMessage(p, forged, recipients)
	return true
}

// revealCertificateLate colludes: when a round ends, it completes the correct
// prevotes of that round with those of all Byzantine keys, and shows the
// certificate to only some validators while they choose their next block.
func revealCertificateLate(p *process, source *host, message wire.Message) bool {
	s := p.simulation
	timeout, _ := extractVote(message)
	if timeout.Type != protocol.VoteTimeout || p.getAttackStream().IntN(len(s.hosts)*len(s.hosts)) >= 8 {
		return false
	}
	for _, sent := range s.votes.ballots[voterHeight{source, timeout.Height}] {
		if sent.Type == protocol.VotePrevote && sent.Round == timeout.Round && s.canHaveCertificate(sent.Ballot) {
			revealed := wire.Vote{Vote: p.forgeVote(timeout.Ballot), Certificate: s.completeCertificate(sent.Ballot)}
			p.scheduleEvent(p.getAttackStream().drawDuration(0, 500*time.Millisecond), func() {
				s.sendMessage(p, revealed, p.splitRecipients(s.listKeys())[0])
			})
			return true
		}
	}
	return false
}

// completeCertificate signs for the Byzantine validators and for the correct ones
// that sent ballot. Signatures are deterministic, so the latter are the sent ones.
func (s *simulation) completeCertificate(ballot protocol.Ballot) *protocol.Certificate {
	certificate := &protocol.Certificate{Ballot: ballot}
	for index, validator := range s.ledger.getValidators(ballot.Height).Validators() {
		if voter := s.hostsByKey[validator.PublicKey][0]; voter.isByzantine || s.votes.hasSent(voter, ballot) {
			certificate.Signatures = append(certificate.Signatures, protocol.CertificateSignature{
				ValidatorIndex: uint16(index), Signature: voter.key.Sign(ballot.ComputeDigest(s.ledger.system.Genesis)),
			})
		}
	}
	return certificate
}

// forgeCertificate holds the own signature alone, repeated, or under every validator's index.
func (p *process) forgeCertificate(ballot protocol.Ballot) protocol.Certificate {
	s, vote := p.simulation, p.forgeVote(ballot)
	certificate := protocol.Certificate{Ballot: ballot}
	repeatsIndex := p.getAttackStream().drawBool(50)
	for index := range s.ledger.getValidators(ballot.Height).Len() {
		entry := protocol.CertificateSignature{ValidatorIndex: uint16(index), Signature: vote.Signature}
		if repeatsIndex {
			entry.ValidatorIndex = vote.ValidatorIndex
		}
		certificate.Signatures = append(certificate.Signatures, entry)
	}
	if repeatsIndex && p.getAttackStream().drawBool(30) {
		certificate.Signatures = certificate.Signatures[:1]
	}
	return certificate
}

// forgeServedBlock answers a download with one bad signature in the real
// certificate, or with a forged certificate for the real or another block.
func forgeServedBlock(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	encoded, isBlock := message.(wire.EncodedBlock)
	if !isBlock {
		return false
	}
	decoded, err := wire.Decode(wire.KindBlock, encoded)
	requireNoError(err)
	forged := decoded.(wire.Block)
	switch signatures := forged.Certificate.Signatures; p.getAttackStream().IntN(3) {
	case 0:
		signatures[len(signatures)-1].Signature[protocol.SignatureSize/2]++
	case 1:
		forged.Block.Header.TimeMs++
		forged.Certificate.BlockHash = forged.Block.Header.ComputeHash()
		fallthrough
	default:
		forged.Certificate = p.forgeCertificate(forged.Certificate.Ballot)
	}
	s.sendMessage(p, forged, recipients)
	return true
}
