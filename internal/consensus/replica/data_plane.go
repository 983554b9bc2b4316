package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/laneplane"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/segments"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func (r *Replica) getDisseminationConfig() dissemination.Config {
	return dissemination.Config{Key: r.config.Key, Genesis: r.genesis, Chain: r.config.Chain, Pool: r.config.Pool, Verifier: r.config.Verifier, Logger: r.logger}
}

// selectPlane makes r.plane the data plane that the rules of the current height require. It is the only place that tells
// them apart. At the switch, the lanes take every pending transaction from the mempool, wherever segments have sent it.
func (r *Replica) selectPlane(rulesConfig rules.Config) {
	_, hasLanes := r.plane.(*laneplane.Plane)
	switch {
	case rulesConfig.HasLanes && !hasLanes:
		r.plane = laneplane.New(r.getDisseminationConfig(), r.pacemaker, r.config.Nonce, r.config.LaneStatistics)
	case r.plane == nil:
		r.plane = segments.NewPlane(segments.Config{
			Config: r.getDisseminationConfig(), Schedule: r.pacemaker, Assembler: r.assembler, ServeSegment: r.server.ServeSegment,
		})
	}
}

// beginPlaneHeight returns the effects of the data plane.
func (r *Replica) beginPlaneHeight(now time.Duration) effect.List {
	r.followerLink.BeginHeight(now, r.current, r.getBlockInterval())
	r.assembler.BeginHeight(r.current, r.machine, r.plane)
	return r.plane.BeginHeight(now, dissemination.Height{Parent: r.head, Current: r.current, Next: r.next, State: r.machine, NetworkHeight: r.table.NetworkHeight()})
}

// findExpectedProposer returns the proposer to which transactions for the current height have been forwarded, or nil.
func (r *Replica) findExpectedProposer() *peers.Peer {
	if target := r.plane.GetStatus().Target; target.Height == r.current.Height() {
		return target.Proposer
	}
	return nil
}

// findContents returns the contents that formed the block with blockHash, or nil if no proposal has shown them.
// A copy ranks last, because its sender can add parts and exclude their transactions.
func (r *Replica) findContents(blockHash protocol.Hash) (contents *wire.Contents) {
	for proposed := range r.assembler.Proposals {
		if proposed.Vote.BlockHash == blockHash && proposed.Payload != nil && (contents == nil || !proposed.IsCopy) {
			contents = &proposed.Contents
		}
	}
	return contents
}

func (r *Replica) advanceSending() {
	hasComplained := len(r.pacemaker.ResendComplaint(r.table.Self().Key())) > 0
	conditions := dissemination.SendingConditions{UplinkRate: r.environment.GetUplinkRate(), IsRoundFailing: r.machine.Step() >= protocol.VoteTimeout || hasComplained}
	conditions.IsDownloading = r.isDownloadingBlocks()
	r.server.SetUplinkRate(conditions.UplinkRate, r.current.Len())
	if r.current.IsValidator() && r.pacemaker.IsProposerKnown() {
		conditions.Cutoffs = r.pacemaker.ListCutoffs()
	}
	r.perform(r.plane.AdvanceSending(r.now(), conditions))
	if !r.current.IsValidator() {
		r.perform(r.followerLink.Advance(r.now(), r.table.ListUpstreamPeers(), r.plane.GetStatus()))
	}
}

func (r *Replica) handleForward(sender *peers.Peer, batch wire.Forward) {
	if batch.Height == dissemination.FollowerHeight {
		r.perform(r.followerLink.AdoptTransactions(sender, batch.Transactions, r.head, r.environment.WallTimeMs()))
	} else {
		r.perform(r.plane.HandleMessage(r.now(), sender, batch))
	}
}

func (r *Replica) advanceReceiving() {
	r.perform(r.assembler.CancelObsolete())
	if !r.isDownloadingBlocks() {
		r.perform(r.plane.AdvanceReceiving(r.now(), r.pipeline.IsExecuting()))
		if parent := r.pipeline.FindEarlyParent(); parent != nil && (r.child == nil || !r.child.pipeline.HasBlock()) {
			cutoffAt := r.pacemaker.GetCutoff()
			if parent.Header.Height > r.head.Header.Height {
				cutoffAt = r.pacemaker.GetNextCutoff()
			}
			r.perform(r.plane.AdvancePrefix(r.now(), cutoffAt-r.pipeline.GetLeadTime(), parent))
		}
	}
}
