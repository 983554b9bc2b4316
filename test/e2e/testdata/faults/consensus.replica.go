package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/segments"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
)

func (r *Replica) broadcastOwnVote(height *heightState, vote protocol.Vote, message wire.Message) {
	if vote.Type == protocol.VotePrevote || vote.Type == protocol.VotePrecommit {
		switch release.Fault {
		case "other-block":
			message = r.signOtherBlock(vote, vote.Version)
		case "stale-version":
			message = r.signOtherBlock(vote, vote.Version-1)
		case "conflicting-votes":
			r.sendMessage(r.signOtherBlock(vote, vote.Version), r.current.OtherKeys()...)
		}
	}
	r.broadcastOwnVoteWithoutFault(height, vote, message)
}

// addVote omits the correct votes that the fault has replaced. A peer that lags would get them in this node's certificates.
func (r *Replica) addVote(height *heightState, sender *peers.Peer, vote protocol.Vote, certificate *protocol.Certificate) bool {
	isOwnVoteForBlock := sender == r.table.Self() && (vote.Type == protocol.VotePrevote || vote.Type == protocol.VotePrecommit)
	if isOwnVoteForBlock && (release.Fault == "other-block" || release.Fault == "stale-version") {
		return true
	}
	return r.addVoteWithoutFault(height, sender, vote, certificate)
}

func (r *Replica) castVote(ballot protocol.Ballot, lock *protocol.Certificate) {
	if release.Fault != "withheld-votes" || ballot.Type == protocol.VoteTimeout {
		r.castVoteWithoutFault(ballot, lock)
	}
}

func (r *Replica) signOtherBlock(vote protocol.Vote, version protocol.Version) wire.Vote {
	vote.Version = version
	vote.BlockHash[0]++
	vote.Signature = r.config.Key.(*protocol.PrivateKey).Sign(vote.ComputeDigest(r.genesis))
	r.logger.Info("injected a fault", "height", vote.Height)
	return wire.Vote{Vote: vote}
}

func (r *Replica) proposeNewBlock() {
	transfer := protocol.Transfer{Amount: protocol.NewAmount(1)}
	switch {
	case r.machine.Round() > 0 || (release.Fault != "inactive-format" && release.Fault != "disputed-duplicate"):
		r.proposeNewBlockWithoutFault()
	case r.now() < r.pacemaker.GetCutoff():
		r.wakeAt(r.pacemaker.GetCutoff())
	case release.Fault == "inactive-format":
		pending := slices.DeleteFunc(r.plane.(*segments.Plane).ListQueued(), func(transaction *protocol.Transaction) bool {
			_, isCommitted, _ := r.config.Chain.Log().FindTransaction(transaction.ID())
			return isCommitted
		})
		r.proposeUnchecked(append(pending, r.signOperation(reference.Transfer{Transfer: transfer, Reference: "INV-1"})))
	default:
		// Two copies remain in the subset without the disputed first one.
		hash := r.proposeUnchecked(slices.Repeat(protocol.Transactions{r.signOperation(transfer)}, 3))
		r.sendMessage(wire.Dispute{Reference: wire.Reference{Height: r.current.Height(), Hash: hash}, Causes: wire.Bitmap{1}}, r.current.OtherKeys()...)
	}
}

func (r *Replica) signOperation(operation protocol.Operation) *protocol.Transaction {
	transaction, err := protocol.NewBody(r.genesis, r.environment.WallTimeMs()+60_000, 0, operation, r.table.Self().Key()).Sign(r.config.Key.(*protocol.PrivateKey))
	if err != nil {
		panic(err)
	}
	return transaction
}

// proposeUnchecked proposes transactions in round 0 without validating them.
func (r *Replica) proposeUnchecked(transactions protocol.Transactions) protocol.Hash {
	empty, err := r.config.Chain.Execute(r.head, rules.Input{
		TimeMs: max(r.head.Header.TimeMs+1, r.environment.WallTimeMs()), ProposerIndex: uint16(r.current.SelfIndex()), NextVersion: r.head.System.Version,
	})
	if err != nil {
		panic(err)
	}
	header := empty.Header
	header.TransactionCount, header.PayloadHash = uint32(len(transactions)), transactions.ComputeHash()
	r.assembler.RecordOtherBlock()
	contents, effects := r.plane.(interface {
		PublishUnchecked(protocol.Transactions) (wire.Contents, effect.List)
	}).PublishUnchecked(transactions)
	r.perform(effects)
	r.requestProposal(wire.Proposal{Header: header, Contents: contents})
	r.logger.Info("injected a fault", "height", r.current.Height())
	return header.ComputeHash()
}

var misusesTurns = slices.Contains([]string{"failed-turn", "slow-turn", "empty-turn", "expired-flood"}, release.Fault)

// sendAsFaultyCollector reports whether the fault has replaced the sending of bundle.
func (r *Replica) sendAsFaultyCollector(bundle wire.Bundle, recipients []protocol.PublicKey) bool {
	switch release.Fault {
	case "withheld-bundles":
	case "slow-bundles":
		r.environment.RunAsync(effect.Run{Work: func() error { time.Sleep(500 * time.Millisecond); return nil }}, func(error) {
			r.sendMessageWithoutFault(bundle, recipients...)
		})
	case "junk-bundles":
		junk := wire.Signed[protocol.Ballot]{Statement: protocol.Ballot{Version: r.head.System.Version, Height: bundle.Height, Type: protocol.VoteTimeout}}
		for index := range r.current.Len() {
			junk.Signatures = append(junk.Signatures, protocol.CertificateSignature{ValidatorIndex: uint16(index), Signature: protocol.Signature{1}})
		}
		bundle.Votes = append(slices.Clone(bundle.Votes), junk)
		r.sendMessageWithoutFault(bundle, recipients...)
	default:
		return false
	}
	r.logger.Info("injected a fault", "height", bundle.Height)
	return true
}

func (r *Replica) sendMessage(message wire.Message, recipients ...protocol.PublicKey) {
	if bundle, _ := message.(wire.Bundle); bundle.Stage >= wire.BundleShare && r.sendAsFaultyCollector(bundle, recipients) {
		return
	}
	if shard, isShard := message.(wire.Shard); isShard && misusesTurns && int(shard.Header.ProposerIndex) != r.current.SelfIndex() {
		return
	}
	if outline, isOutline := message.(wire.Outline); isOutline && release.Fault == "failed-turn" {
		outline.TransactionCount = 500
		message = outline
	}
	r.sendMessageWithoutFault(message, recipients...)
}

func (r *Replica) handleBuilt(built execution.Built) {
	switch machine := r.machine; {
	case built.Outline != nil && release.Fault == "failed-turn":
	case built.Outline != nil && release.Fault == "slow-turn":
		r.logger.Info("injected a fault", "height", r.current.Height())
		r.environment.RunAsync(effect.Run{Work: func() error { time.Sleep(1200 * time.Millisecond); return nil }}, func(error) {
			if machine == r.machine && machine.Round() == built.Outline.Round && machine.Step() == 0 {
				r.handleBuiltWithoutFault(built)
			}
		})
	default:
		r.handleBuiltWithoutFault(built)
	}
}

func (r *Replica) handleForward(sender *peers.Peer, batch wire.Forward) {
	if release.Fault != "empty-turn" {
		r.handleForwardWithoutFault(sender, batch)
	}
}

var expiredFlood sigverify.HintedList

func (r *Replica) finishHeight(committed execution.Committed) {
	if proposer := r.pacemaker.ChooseProposer(r.current, 0); misusesTurns && proposer != nil {
		r.reporter.HandleFailedRound(pacemaker.Turn{Proposer: proposer, WasResponsive: true}, false)
	}
	r.finishHeightWithoutFault(committed)
	if proposer := r.pacemaker.ChooseProposer(r.current, 0); release.Fault == "expired-flood" && proposer != nil {
		const floodCount = 40_000
		for len(expiredFlood) < floodCount {
			body := protocol.NewBody(r.genesis, 1, uint64(len(expiredFlood)), protocol.Transfer{Amount: protocol.NewAmount(1)}, r.table.Self().Key())
			transaction, err := body.Sign(r.config.Key.(*protocol.PrivateKey))
			if err != nil {
				panic(err)
			}
			expiredFlood = append(expiredFlood, sigverify.Hinted{Transaction: transaction})
		}
		for part := range slices.Chunk(expiredFlood, floodCount/4) {
			r.sendMessage(wire.Forward{Height: r.current.Height(), Transactions: part}, proposer.Key())
		}
	}
}
