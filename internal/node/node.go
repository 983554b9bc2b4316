// Package node runs a replica on real sockets, disks and clocks, and offers it
// to the API: admission, receipts and proven reads.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/consensus/timeline"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/synchronization/snapshot"
)

// drainTimeout bounds how long a stopping node waits for its pending
// transactions and its own proposal.
const drainTimeout = 4 * time.Second

// Options selects the home directory and the release of a Node.
type Options struct {
	Home     string
	Config   *config.Config
	Registry *rules.Registry
	Release  int
	Logger   *slog.Logger
}

// Node is a validator or follower. Its exported methods are safe for concurrent use.
type Node struct {
	logger   *slog.Logger
	storage  *storage
	chain    *chain.Chain
	pool     *mempool.Pool
	verifier *sigverify.Verifier
	waiters  *waiters
	receipts *receiptReader
	fork     *forkCheckpoint
	metrics  *metrics
	timeline *timeline.Recorder
	// deliveries carries outcomes from the event loop to the waiters.
	deliveries chan func()
	signatures signatureSharer

	snapshots   *snapshot.Server
	maintenance maintenance

	loop    *eventLoop
	network *network
	health  healthMonitor
	// replica is used only on the event loop.
	replica core

	availability atomic.Pointer[replica.Availability]
	statusCache  statusCache
	pinned       pinnedState
	// acknowledgedHeight is that of the latest receipts, which can be one above the head.
	acknowledgedHeight atomic.Uint64
	// nextCommit is closed and replaced at each commit.
	nextCommit atomic.Pointer[chan struct{}]
}

// Open recovers the data directory and listens for peers. The caller must call Run.
func Open(options Options) (*Node, error) {
	key, document, err := loadIdentity(options)
	if err != nil {
		return nil, err
	}
	storage, err := openStorage(options, document, key)
	if err != nil {
		return nil, err
	}
	fork := &forkCheckpoint{settings: options.Config.Sync, log: storage.log}
	n := &Node{
		logger: options.Logger, storage: storage, chain: storage.chain,
		pool: mempool.New(), verifier: sigverify.New(), waiters: newWaiters(),
		receipts: newReceiptReader(storage.chain.Log(), fork), fork: fork, metrics: newMetrics(), loop: newEventLoop(),
		deliveries: make(chan func(), deliveryQueueLength),
	}
	n.signatures.slots, n.signatures.verify = newSignatureSlots(), n.verifyEntries
	n.maintenance.options = options
	n.availability.Store(&replica.Availability{Mode: nodeinfo.ModeStarting})
	n.nextCommit.Store(new(make(chan struct{})))
	n.network = newNetwork(options, document, n.loop)
	n.health.recordDecision(n.chain.Head().Header.Height)
	n.timeline = timeline.NewRecorder(key.PublicKey(), n.loop.Now(), time.Now(), describeTimelineHead(n.chain.Head()))
	n.replica, err = n.openCore(replica.Config{
		Key: key, Chain: n.chain, SignerState: storage.signer.GetState(), Bodies: storage.bodies, Pool: n.pool, Verifier: n.verifier,
		FS: vfs.OS, Home: options.Home, Release: options.Release, NeedsHints: n.network.needsHints, Boot: readBoot(n.loop.Now()),
		CheckpointHeight: options.Config.Sync.CheckpointHeight, CheckpointValidatorsHash: options.Config.Sync.CheckpointValidatorsHash,
		CheckpointBlockHash: options.Config.Sync.CheckpointBlockHash,
		MaxSignalVersion:    options.Config.Upgrade.MaxSignalVersion, Nonce: rand.Uint64(), Logger: options.Logger,
		ReadPrunedBlock: newPrunedBlockReader(options.Home, storage.log), Timeline: n.timeline, LaneStatistics: &n.metrics.lanes,
		IsSpaceLow: func() bool { return n.network.retainer.IsSpaceLow() },
	})
	if err == nil {
		err = n.openMaintenance(key)
	}
	if err == nil {
		err = n.network.start(key, n.replica, n.chain.Head().System, n.chain.Genesis(), n.chain.Log())
	}
	if err != nil {
		return nil, errors.Join(err, storage.close())
	}
	n.registerStatistics()
	return n, nil
}

// Run runs the node until it fails, or until ctx ends and the node has drained.
func (n *Node) Run(ctx context.Context) error {
	logCryptography(n.logger)
	n.logger.Info("node started", "height", n.chain.Head().Header.Height)
	stopWatching := context.AfterFunc(ctx, func() {
		n.loop.post(n.loop.urgent, n.replica.Drain)
		time.AfterFunc(drainTimeout, func() { n.loop.stop(nil) })
	})
	defer stopWatching()
	n.startMaintenance()
	stopDeliveries := n.startDeliveries()
	err := n.loop.run(n.replica.Advance)
	n.availability.Store(&replica.Availability{Mode: nodeinfo.ModeDraining, Reason: "the node has stopped"})
	stopDeliveries()
	n.waiters.refuseAll(n.checkAvailability())
	if err != nil {
		return fmt.Errorf("node stopped at height %d: %w", n.chain.Head().Header.Height, err)
	}
	return nil
}

// Close disconnects from the peers and writes a savepoint. The API must have stopped.
func (n *Node) Close() error {
	n.loop.stop(nil)
	err := n.network.transport.Close()
	n.loop.workers.Wait()
	n.maintenance.fileMutex.Lock()
	defer n.maintenance.fileMutex.Unlock()
	return errors.Join(err, n.storage.close())
}

// environment implements replica.Environment.
type environment struct {
	*eventLoop
	*network
	signer signer.Service
}

func (e environment) CallSigner(request signer.Request, done func(signer.Reply, error)) {
	e.workers.Go(func() {
		reply, err := e.signer.Execute(request)
		e.post(e.signed, func() { done(reply, err) })
	})
}
