package node

import (
	"time"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// observer implements replica.Observer.
type observer struct{ *Node }

func (o observer) HandleDecision(certified *protocol.CertifiedHeader, results *chain.Results) {
	startedAt := time.Now()
	o.timeline.RecordReceipts(o.loop.Now(), certified.Certificate.Ballot)
	o.acknowledgedHeight.Store(certified.Header.Height)
	o.health.recordDecision(certified.Header.Height)
	o.deliveries <- func() {
		o.waiters.resolveBlock(&blockReceipts{header: certified, results: results.List, tree: results.Tree})
		o.ObserveStage(stageReceiptDelivery, time.Since(startedAt))
	}
}

func (o observer) HandleCommit(head *chain.Head, executed *chain.Executed) {
	o.timeline.RecordCommit(o.loop.Now(), time.Now(), head.CertifiedHeader, describeTimelineHead(head))
	close(*o.nextCommit.Swap(new(make(chan struct{}))))
	block := &blockReceipts{header: head.CertifiedHeader, results: executed.Results, tree: executed.ReceiptsTree}
	o.receipts.addLatestBlock(block)
	o.health.recordDecision(head.Header.Height)
	o.deliveries <- func() {
		o.waiters.resolveBlock(block) // A waiter may have registered since HandleDecision.
		o.refuseExpired(head)
	}
	o.snapshots.HandleCommit()
	o.metrics.observeCommit(head.CertifiedHeader)
	o.network.updatePeers(head.System)
	o.logger.Debug("committed a block", "height", head.Header.Height, "round", head.Certificate.Round,
		"proposer", head.Header.ProposerIndex, "transaction_count", head.Header.TransactionCount)
	if head.Header.IsTransition() {
		o.logger.Info("rules or validators change after this height", "height", head.Header.Height,
			"protocol_version", head.System.Version, "validator_count", head.System.Validators.Len())
	}
}

func (o observer) HandleDisputed(ids []protocol.TransactionID) {
	o.deliveries <- func() { o.waiters.reportDisputed(ids) }
}

func (o observer) HandleAvailability(availability replica.Availability) {
	o.health.recordAvailability(o.loop.Now(), availability)
	previous := o.availability.Swap(&availability)
	if previous.Mode != availability.Mode {
		o.logger.Info("status changed", "status", availability.Mode, "reason", availability.Reason, "height", o.chain.Head().Header.Height)
	}
	switch mode := availability.Mode; {
	case availability.IsDrained:
		o.loop.stop(nil)
	case mode == nodeinfo.ModeDiverged || mode == nodeinfo.ModeUnsupportedVersion || mode == nodeinfo.ModeDuplicateKey:
		refusal := o.checkAvailability()
		o.deliveries <- func() { o.waiters.refuseAll(refusal) }
	}
}

func (o observer) HandleFailure(err error) { o.loop.stop(err) }

func (o observer) ObserveStage(stage replica.Stage, duration time.Duration) {
	o.metrics.observeStage(stage, duration)
	o.timeline.RecordWork(stage, duration)
	if stage == replica.StageCommit {
		o.metrics.latency.recordCommit(o.chain.Head().Header.Height, duration)
	}
}
