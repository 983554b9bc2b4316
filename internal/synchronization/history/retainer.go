package history

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	tickInterval = time.Second
	// paymentOverheadSize covers the result and the index entry of a transaction.
	paymentOverheadSize = protocol.ResultSize + 16
	// repeatInterval separates equal announcements, one of which may be lost.
	repeatInterval = 30 * time.Second
	// maxRepeatsPerTick keeps the rate of repetitions independent of the number of peers.
	maxRepeatsPerTick = 8
)

// Config holds the components of a node that a Retainer uses.
type Config struct {
	Log *blocklog.Log
	// Self has an operator only if Retention is nodeinfo.RetentionArchive.
	Self      wire.ArchiveID
	Retention nodeinfo.Retention
	// RetainedBlocks applies to nodeinfo.RetentionFixed.
	RetainedBlocks uint64
	// ListVolumes returns the volume of the block log, and then the others to which the node writes.
	ListVolumes   func() ([]vfs.Volume, error)
	GetValidators func() *protocol.ValidatorSet
	// FindCommittedPause, unless it is nil, is rules.System.FindSpacePause for the head. A known result replaces what the peers report.
	FindCommittedPause func() (isPaused, isKnown bool)
	// MayLackOperators means that GetValidators may return an outdated set, so one operator's archive never suffices.
	MayLackOperators bool
	// Prune removes those blocks below a height that neither recovery nor a peer's snapshot needs.
	// It moves their files to directory, or deletes them if that is empty.
	Prune func(belowHeight uint64, directory string) error
	// ArchiveDirectory receives all pruned block files. If it is empty, UnarchivedDirectory receives
	// those that too few archives hold, until enough do.
	ArchiveDirectory, UnarchivedDirectory string
	Sender                                snapshot.Sender
	Logger                                *slog.Logger
}

// Retainer exchanges the messages about disk space and archives, and prunes. It is safe for concurrent use.
type Retainer struct {
	config  Config
	peers   *peerTable
	monitor spaceMonitor
	pruner  pruner
	prover  prover
	latest  atomic.Pointer[observation]
	// announcements maps a peer's key to the last announcement of its session.
	announcements sync.Map
}

type announcement struct {
	encoded []byte
	sentAt  time.Time
}

// NewRetainer measures the volumes once, so that GetStorage is valid before Run.
func NewRetainer(config Config) (*Retainer, error) {
	r := &Retainer{
		config: config, peers: newPeerTable(), monitor: spaceMonitor{Config: config, startedAt: time.Now(), archives: archiveTracker{}},
		pruner: pruner{Config: config, errorLog: rate.Sometimes{Interval: errorLogInterval}},
		prover: prover{Config: config, queue: make(chan receivedChallenge, maxQueuedChallenges), verifiedUntil: map[blocklog.Extent]time.Time{}},
	}
	if config.UnarchivedDirectory != "" {
		_ = config.Log.DiscardPrunedRepair(config.UnarchivedDirectory) // A failure only wastes space.
	}
	r.monitor.compareArchiveVolume()
	return r, r.updateObservation()
}

// Run works until ctx ends.
func (r *Retainer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.prover.run(ctx) })
	r.pruner.Prune = func(belowHeight uint64, directory string) error {
		return r.pruneUntilCanceled(ctx, belowHeight, directory)
	}
	// Pruning waits for a backup, and the measurements must not.
	workers.Go(func() {
		periodic.RunTask(ctx, tickInterval, func() {
			r.pruner.separateAbandonedBlocks(ctx, 0)
			r.pruner.advance(r.latest.Load())
		})
	})
	periodic.RunTask(ctx, tickInterval, func() {
		if err := r.updateObservation(); err != nil {
			r.config.Logger.Error("cannot measure the disk space", "error", err)
		}
		r.announceStatus(r.latest.Load())
	})
}

// pruneUntilCanceled prunes one block file at a time, because a move to a slow directory must not delay a stop.
func (r *Retainer) pruneUntilCanceled(ctx context.Context, belowHeight uint64, directory string) error {
	extents := r.config.Log.ListExtents()
	for index := 1; index < len(extents) && extents[index].FirstHeight <= belowHeight && ctx.Err() == nil; index++ {
		height := extents[index].FirstHeight
		if r.pruner.separateAbandonedBlocks(ctx, height); ctx.Err() != nil {
			break
		}
		if err := r.config.Prune(height, directory); err != nil || r.config.Log.ListExtents()[0].FirstHeight < height {
			return err
		}
	}
	return ctx.Err()
}

// GetStorage returns the latest measurement, which is immutable. It never waits.
func (r *Retainer) GetStorage() *nodeinfo.Storage { return &r.latest.Load().Storage }

// ReservePayment returns "" if there is space for a new payment of size bytes, and otherwise why not. It never waits.
func (r *Retainer) ReservePayment(size int) (reason string) {
	observed := r.latest.Load()
	if observed.PauseReason == "" && observed.admissionQuota.Add(-int64(size+paymentOverheadSize)) < 0 {
		return "the space that remains above the reserve limits the rate of payments"
	}
	return observed.PauseReason
}

// IsSpaceLow reports whether this node writes into its reserve. It never waits.
func (r *Retainer) IsSpaceLow() bool { return r.latest.Load().ownStatus.IsSpaceLow }

// HasEmergencySpace reports whether an operation that stops a theft may use the reserve. It never waits.
func (r *Retainer) HasEmergencySpace() bool { return r.latest.Load().hasEmergencySpace }

// ComputeSpareSize returns the bytes of volume that data which can be rebuilt may still use.
func (r *Retainer) ComputeSpareSize(volume vfs.Volume) int64 {
	measured := space{Volume: volume}
	if observed := r.latest.Load(); observed.logDevice == volume.Device {
		measured.logSize = observed.LogSize
	}
	return measured.computeSpareSize()
}

func (r *Retainer) updateObservation() error {
	observed, err := r.monitor.observeStorage(r.peers)
	if err == nil {
		r.latest.Store(observed)
	}
	return err
}

func (r *Retainer) announceStatus(observed *observation) {
	interval, repeatCount := max(repeatInterval, tickInterval*time.Duration(1+len(observed.view.peers)/maxRepeatsPerTick)), 0
	for _, peer := range observed.view.peers {
		status := observed.view.buildStatus(observed.ownStatus, peer)
		encoded := codec.Encode(status)
		stored, _ := r.announcements.Load(peer)
		if previous, _ := stored.(announcement); bytes.Equal(previous.encoded, encoded) {
			if time.Since(previous.sentAt) < interval || repeatCount == maxRepeatsPerTick {
				continue
			}
			repeatCount++
		}
		r.announcements.Store(peer, announcement{encoded, time.Now()})
		r.config.Sender.Send(status, peer)
	}
}

// HandlePeerChange records the start or the end of a session.
func (r *Retainer) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	r.peers.recordSession(peer, isConnected)
	r.announcements.Delete(peer)
}

// HandleMessage does not block. A relay keeps no state: a challenge carries its path, and the proof retraces it.
func (r *Retainer) HandleMessage(from protocol.PublicKey, message wire.ArchiveMessage) {
	view := r.latest.Load().view
	switch message := message.(type) {
	case wire.StorageStatus:
		r.peers.recordStatus(from, message)
	case wire.ArchiveChallenge:
		if r.config.Retention == nodeinfo.RetentionArchive && message.Archive == r.config.Self {
			r.prover.addChallenge(receivedChallenge{message, from})
		} else if relay, isFound := view.selectRelay(message.Archive); isFound && len(message.Path) < wire.MaxArchiveHops {
			message.Path = append(message.Path, from)
			r.config.Sender.Send(message, relay)
		}
	case wire.ArchiveProof:
		switch last := len(message.Path) - 1; {
		case !view.isRelay(from, message.Archive):
		case last < 0:
			r.pruner.recordProof(message)
		default:
			recipient := message.Path[last]
			message.Path = message.Path[:last]
			r.config.Sender.Send(message, recipient)
		}
	}
}
