package replica

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// maxAssembledLag is about the time for which the data plane keeps the parts of a committed block.
const maxAssembledLag = time.Second

func (r *Replica) advanceDownloads() {
	_, hasDecidedBlock := r.pipeline.FindCertified(r.machine.CommitCertificate())
	position := catchup.Position{
		Head: r.head, CheckpointHeight: r.config.CheckpointHeight, HasDecidedBlock: hasDecidedBlock, Committing: r.pipeline.FindLastCommitting(),
	}
	if !r.isDownloadingBlocks() {
		position.DeliveryDeadline = r.assembler.GetDeliveryDeadline()
	}
	for first := range r.assembler.Proposals {
		position.IsVotingLive, position.ProposalReceivedAt = r.table.NetworkHeight() < r.current.Height(), first.ReceivedAt
		break
	}
	r.perform(r.fetcher.Advance(r.now(), position))
	if position.ProposalReceivedAt != 0 && r.isTrailing() && r.machine.CommitCertificate() == nil {
		r.perform(r.certificates.Advance(r.now(), r.current.Height(), r.listClaimants()))
	}
}

// isTrailing reports whether this node is near the network's height, and got no votes for the head from its collectors in time.
func (r *Replica) isTrailing() bool {
	wasHeadFetched := r.fetcher.WasHeadFetched() || r.parent != nil && r.parent.certificates.HasFetched()
	return wasHeadFetched && r.isNearNetwork() && (r.current.RelaysFirstRound() || r.current.HasCollectors())
}

// listClaimants returns the validators that claim to have committed the current height, the nearest first.
func (r *Replica) listClaimants() (keys []protocol.PublicKey) {
	for _, key := range slices.Backward(r.current.OtherKeys()) {
		if r.table.GetClaimedHeight(key) >= r.current.Height() {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *Replica) handleFetchedHeaders(sender protocol.PublicKey, headers []protocol.CertifiedHeader) {
	if len(headers) == 1 && headers[0].Header.Height == r.current.Height() && r.machine.CommitCertificate() == nil {
		r.perform(r.certificates.HandleHeader(sender, r.head.System, headers[0]))
	}
}

// beginDownloadHeight tells the fetcher how many validators may download the same blocks as this node.
func (r *Replica) beginDownloadHeight() {
	validatorCount := 0
	if r.current.IsValidator() {
		validatorCount = r.current.Len()
	}
	r.fetcher.SetValidatorCount(validatorCount, r.config.Nonce)
}

// isDownloadingBlocks reports whether the network is past the current height, whose
// block then needs neither a second copy from its segments nor signature checks.
func (r *Replica) isDownloadingBlocks() bool { return r.table.NetworkHeight() > r.current.Height() }

// isNearNetwork reports whether the proposals that this node holds are worth assembling. Overlapping heights are so short that
// the network makes several during one download, so a node that only downloaded would stay that far behind.
func (r *Replica) isNearNetwork() bool {
	if !r.canOverlap() {
		return !r.isDownloadingBlocks()
	}
	return r.table.NetworkHeight() < r.current.Height()+uint64(max(1, maxAssembledLag/r.getBlockInterval()))
}

func (r *Replica) advanceComparison() {
	r.perform(r.comparer.Advance(r.now(), r.computeBlockAge(r.head.Header.TimeMs)))
}

// handleBodyRequest answers with the status if the block is not in memory, so that a requester that is behind downloads it.
func (r *Replica) handleBodyRequest(requester protocol.PublicKey, request wire.BodyRequest) {
	block := r.pipeline.FindBlock(request.Hash)
	if block == nil && r.child != nil {
		block = r.child.pipeline.FindBlock(request.Hash)
	}
	if block != nil {
		r.perform(r.server.ServeBody(r.now(), requester, block))
	} else {
		r.perform(r.table.SendStatus(requester))
	}
}

// stopOnConflict sends both certificates to every peer, so that both sides of a fork stop at once.
func (r *Replica) stopOnConflict(conflict *catchup.ConflictError) {
	if r.isStopped() {
		return
	}
	r.haltOnConflict(conflict)
	r.sendMessage(wire.Headers{Headers: []protocol.CertifiedHeader{conflict.First, conflict.Second}}, r.table.ListConnectedKeys()...)
	r.perform(r.conflictFile.startWrite(func() error { return conflict.Save(r.config.FS, config.ConflictPath(r.config.Home)) }))
}

func (r *Replica) haltOnConflict(conflict *catchup.ConflictError) {
	r.halt(nodeinfo.ModeDiverged, fmt.Sprintf("%v; see %s", conflict, config.ConflictPath(r.config.Home)))
}

// loadConflict keeps the node stopped across restarts.
func (r *Replica) loadConflict() error {
	conflict, err := readOptionalJSON[catchup.ConflictError](r.config.FS, config.ConflictPath(r.config.Home))
	if conflict != nil {
		r.haltOnConflict(conflict)
	}
	return err
}
