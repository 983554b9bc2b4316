// Package replica is the deterministic core of a node. It drives consensus,
// disseminates and executes blocks, forwards transactions, catches up and
// guards restarts, all on one event loop over an injected Environment.
//
// Handlers only record what happened. Advance then derives the next actions
// from the recorded state and the time, so a lost, repeated or reordered event
// needs no recovery path of its own.
package replica

import (
	"errors"
	"log/slog"
	"time"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/restart"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// Config holds the components and settings of a Replica.
type Config struct {
	Key      *protocol.PrivateKey
	Chain    *chain.Chain
	Signer   *signer.Signer
	Pool     *mempool.Pool
	Verifier *sigverify.Verifier
	// FS and Home locate the divergence report and the evidence file.
	FS      vfs.FS
	Home    string
	Release int
	// MaxSignalVersion holds back the readiness signal for later versions. Zero holds back none.
	MaxSignalVersion protocol.Version
	// CheckpointValidatorsHash is the set that the operator requires at CheckpointHeight, unless that is zero.
	CheckpointHeight         uint64
	CheckpointValidatorsHash protocol.Hash
	// Nonce must be random for each process.
	Nonce  uint64
	Logger *slog.Logger
}

// Replica is one validator or follower. Its methods must be called from one
// event loop, beginning with Advance.
type Replica struct {
	config      Config
	environment Environment
	observer    Observer
	logger      *slog.Logger
	genesis     protocol.Hash

	head *chain.Head
	// current is the height being decided. The height after it, next, already
	// receives transactions and segments.
	current, next *height
	// recent holds the last committed blocks, to answer peers that lag or diverge.
	recent []*chain.Executed

	self       *peer
	peers      []*peer
	peersByKey map[protocol.PublicKey]*peer
	// deferredBulkSize is the total size of the shards and batches in all peer.deferred.
	deferredBulkSize int

	table              *peers.Table
	guard              *restart.Guard
	downloader         *catchup.Downloader
	server             blockServer
	comparison         comparison
	forwarder          forwarder
	capacity           capacity
	isVerifyingSegment bool
	signalID           protocol.TransactionID
	// disputedUntil holds the transactions that proposers exclude, with the time of their retry.
	disputedUntil map[protocol.TransactionID]time.Duration
	divergence    *nodeinfo.Divergence
	// evidence is the content of the evidence file.
	evidence []byte

	// haltMode is set once the replica neither votes nor follows the chain.
	haltMode     nodeinfo.Mode
	haltReason   string
	hasFailed    bool
	availability Availability

	timerDeadline time.Duration
}

// New returns a Replica at the head of config.Chain.
func New(config Config, environment Environment, observer Observer) (*Replica, error) {
	r := &Replica{
		config: config, environment: environment, observer: observer, logger: config.Logger,
		genesis:       config.Chain.Head().System.Genesis,
		head:          config.Chain.Head(),
		peersByKey:    map[protocol.PublicKey]*peer{},
		comparison:    comparison{trustedHeight: config.Chain.Head().Header.Height, replayedAt: environment.Now()},
		downloader:    catchup.NewDownloader(),
		capacity:      capacity{blockLimit: initialBlockLimit},
		disputedUntil: map[protocol.TransactionID]time.Duration{},
	}
	r.table = peers.NewTable(config.Key.PublicKey(), config.Release, r.listSignaledVersions(), environment)
	r.guard = restart.NewGuard(restart.Config{Key: config.Key.PublicKey(), Genesis: r.genesis, Nonce: config.Nonce, Signer: config.Signer})
	r.self = &peer{Peer: r.table.Self()}
	r.peersByKey[r.self.Key()] = r.self
	r.next = r.newHeight(r.head.Header.Height+1, r.head.System.Validators)
	r.beginHeight(environment.Now())
	r.scheduleLeaderlessRound(environment.Now())
	return r, errors.Join(r.loadConflict(), r.loadDivergence(), r.loadEvidence())
}

// Advance takes every action that the recorded state and the time call for.
func (r *Replica) Advance() {
	if r.hasFailed {
		return
	}
	r.timerDeadline = r.environment.Now() + maxTimerDelay
	r.environment.SetTimer(r.timerDeadline)
	r.perform(r.table.Advance(r.now(), r.guard.IsComplete(), r.config.CheckpointHeight))
	for _, step := range [...]func(){
		r.advanceHandshake, r.advanceVoting, r.trackProposer, r.advanceForwarding, r.advanceProposing,
		r.advanceProposals, r.advanceOutline, r.advanceCandidates, r.advanceSegments,
		r.advanceRoundTimers, r.advanceDownloads, r.advanceComparison, r.advanceSignal,
	} {
		if r.isStopped() {
			break
		}
		step()
	}
	r.advanceMismatches()
	r.advanceServer()
	r.announceOffer()
	r.publishAvailability()
}

// HandleMessage processes a message from an authenticated peer.
func (r *Replica) HandleMessage(from protocol.PublicKey, message wire.Message) {
	if r.hasFailed || from == r.self.Key() {
		return
	}
	sender := r.getPeer(from)
	r.table.RecordMessage(r.now(), from)
	if !r.handleInAnyMode(sender, message) && !r.isStopped() {
		r.handleWhileRunning(sender, message)
	}
}

// handleInAnyMode handles the messages that a halted replica still needs, and
// reports whether it consumed message.
func (r *Replica) handleInAnyMode(sender *peer, message wire.Message) bool {
	switch message := message.(type) {
	case wire.Hello:
		r.handleHello(sender.Key(), message)
	case wire.Status:
		r.perform(r.table.HandleStatus(r.now(), sender.Peer, message))
	case wire.BlockRequest:
		r.handleBlockRequest(sender, message)
	case wire.HeaderRequest:
		r.handleHeaderRequest(sender, message)
	case wire.BodyRequest:
		r.handleBodyRequest(sender, message)
	case wire.ResultsRequest:
		r.handleResultsRequest(sender, message)
	case wire.EffectsRequest:
		r.handleEffectsRequest(sender, message)
	case wire.Results:
		r.handleResults(message)
	case wire.Effects:
		r.handleEffects(message)
	case wire.Vote:
		r.recordLastVote(sender, message.Vote)
		return false
	case wire.Proposal:
		r.recordLastVote(sender, message.Vote)
		return false
	default:
		return false
	}
	return true
}

func (r *Replica) handleWhileRunning(sender *peer, message wire.Message) {
	switch message := message.(type) {
	case wire.HelloReply:
		r.perform(r.guard.HandleHelloReply(r.now(), sender.Key(), message))
	case wire.Vote:
		r.handleVote(sender, message)
	case wire.Proposal:
		r.handleProposal(sender, message)
	case wire.Outline:
		r.handleOutline(sender, message)
	case wire.Dispute:
		r.handleDispute(sender, message)
	case wire.Forward:
		r.handleForward(sender, message)
	case wire.Credit:
		r.handleCredit(sender, message)
	case wire.Shard:
		r.handleShard(sender, message)
	case wire.SegmentRequest:
		r.handleSegmentRequest(sender, message)
	case wire.Body:
		r.handleBody(message)
	case wire.Block:
		r.handleBlock(sender, message)
	case wire.Headers:
		r.handleHeaders(sender, message.Headers)
	case wire.BlockUnavailable:
		r.downloader.MarkUnavailable(sender.Key(), message.Height)
	}
}

// runAsync runs work off the event loop. Afterwards it calls done, unless work
// returned an error, which stops the replica.
func (r *Replica) runAsync(work func() error, done func()) {
	var err error
	r.environment.RunAsync(func() { err = work() }, func() {
		if err != nil {
			r.fail(err)
		}
		if !r.hasFailed {
			done()
			r.requestAdvance()
		}
	})
}

func (r *Replica) isStopped() bool { return r.haltMode != "" || r.hasFailed }

// halt stops voting and following. The replica still answers handshakes and
// serves committed blocks.
func (r *Replica) halt(mode nodeinfo.Mode, reason string) {
	if r.haltMode == "" {
		r.haltMode, r.haltReason = mode, reason
		r.logger.Error("stopped voting", "mode", mode, "reason", reason)
		r.publishAvailability()
	}
}

func (r *Replica) fail(err error) {
	if !r.hasFailed {
		r.hasFailed = true
		r.observer.HandleFailure(err)
	}
}
