package replica

import (
	"slices"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
)

func (r *Replica) broadcastOwnVote(vote protocol.Vote, message wire.Message) {
	if vote.Type == protocol.VotePrevote || vote.Type == protocol.VotePrecommit {
		switch release.Fault {
		case "other-block":
			message = r.signOtherBlock(vote, vote.Version)
		case "stale-version":
			message = r.signOtherBlock(vote, vote.Version-1)
		case "conflicting-votes":
			r.environment.Send(r.signOtherBlock(vote, vote.Version), r.current.OtherKeys()...)
		}
	}
	r.broadcastOwnVoteWithoutFault(vote, message)
}

func (r *Replica) castVote(effect consensus.CastVote) {
	if release.Fault != "withheld-votes" || effect.Ballot.Type == protocol.VoteTimeout {
		r.castVoteWithoutFault(effect)
	}
}

func (r *Replica) signOtherBlock(vote protocol.Vote, version protocol.Version) wire.Vote {
	vote.Version = version
	vote.BlockHash[0]++
	vote.Signature = r.config.Key.Sign(vote.ComputeDigest(r.genesis))
	r.logger.Info("injected a fault", "height", vote.Height)
	return wire.Vote{Vote: vote}
}


func (r *Replica) proposeNewBlock(round uint32) {
	transfer := protocol.Transfer{Amount: protocol.NewAmount(1)}
	switch {
	case round > 0 || (release.Fault != "inactive-format" && release.Fault != "disputed-duplicate"):
		r.proposeNewBlockWithoutFault(round)
	case !r.isDue(r.current.round.proposeAt):
	case release.Fault == "inactive-format":
		queued, _ := r.current.draft.queued.Unzip()
		pending := slices.DeleteFunc(queued, func(transaction *protocol.Transaction) bool {
			_, isCommitted, _ := r.config.Chain.Log().FindTransaction(transaction.ID())
			return isCommitted
		})
		r.proposeUnchecked(append(pending, r.signOperation(reference.Transfer{Transfer: transfer, Reference: "INV-1"})))
	default:
		// Two copies remain in the subset without the disputed first one.
		hash := r.proposeUnchecked(slices.Repeat(protocol.Transactions{r.signOperation(transfer)}, 3))
		r.environment.Send(wire.Dispute{Reference: wire.Reference{Height: r.current.Height(), Hash: hash}, Causes: wire.Bitmap{1}}, r.current.OtherKeys()...)
	}
}

func (r *Replica) signOperation(operation protocol.Operation) *protocol.Transaction {
	transaction, err := protocol.NewBody(r.genesis, r.environment.WallTimeMs()+60_000, 0, operation, r.self.Key()).Sign(r.config.Key)
	if err != nil {
		panic(err)
	}
	return transaction
}

// proposeUnchecked proposes transactions in round 0 without validating them.
func (r *Replica) proposeUnchecked(transactions protocol.Transactions) protocol.Hash {
	h := r.current
	empty, err := r.config.Chain.Execute(r.head, rules.Input{
		TimeMs: max(r.head.Header.TimeMs+1, r.environment.WallTimeMs()), ProposerIndex: uint16(h.SelfIndex()), NextVersion: r.head.System.Version,
	})
	if err != nil {
		panic(err)
	}
	header := empty.Header
	header.TransactionCount, header.PayloadHash = uint32(len(transactions)), transactions.ComputeHash()
	h.round.isBuilding = true
	r.sendProposal(wire.Proposal{Header: header, Segments: []protocol.Hash{r.sendSegment(h, 0, sigverify.AttachHints(transactions...)).id}})
	r.logger.Info("injected a fault", "height", h.Height())
	return header.ComputeHash()
}

// addEstimate would raise the block limit to minBlockLimit between a decision and its commit.
func (c *capacity) addEstimate(count int) {
	if release.Fault != "small-blocks" {
		c.addEstimateWithoutFault(count)
	}
}

func (r *Replica) updateAdmissionLimit(committedCount, leftBehindCount int) {
	if release.Fault == "small-blocks" {
		r.capacity.blockLimit = 25
	}
	r.updateAdmissionLimitWithoutFault(committedCount, leftBehindCount)
	if release.Fault == "small-blocks" && r.capacity.congestedCount == 0 {
		// Without congestion the limit has a floor, which is sized for full-size blocks.
		r.config.Pool.SetAdmissionLimit(3 * r.capacity.blockLimit)
	}
}
