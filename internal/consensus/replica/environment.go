package replica

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// Environment supplies time, concurrency, the signer and the network. The node implements
// it with the operating system, and the simulator with a seeded event queue.
// Callbacks run on the event loop, never inside the call that registered them.
type Environment interface {
	// Now returns monotonic time since an arbitrary origin.
	Now() time.Duration
	// WallTimeMs returns Unix time in milliseconds. It may be wrong and may step.
	WallTimeMs() uint64
	// SetTimer calls Replica.Advance at the monotonic time deadline, and
	// replaces the previous timer.
	SetTimer(deadline time.Duration)
	// RequestAdvance causes an additional call of Replica.Advance. It may be called from any goroutine, and never blocks.
	RequestAdvance()
	// RunAsync runs task.Work off the event loop, then done with its result on it.
	RunAsync(task effect.Run, done func(error))
	// CallSigner passes request to the signer.Service off the event loop, then calls done with the result on it.
	// The next call follows done.
	CallSigner(request signer.Request, done func(signer.Reply, error))
	// IsBusy reports whether received messages may be waiting for CPU time at this instant.
	IsBusy() bool
	// Send never blocks and may lose the message.
	Send(message wire.Message, recipients ...protocol.PublicKey)
	// CancelSends removes the unsent messages for which isObsolete returns true, before it returns.
	CancelSends(isObsolete func(recipient protocol.PublicKey, subject wire.Subject) bool)
	// GetUplinkRate returns the bytes per second at which bulk messages leave, or sendqueue.Unlimited.
	GetUplinkRate() int
	// GetPeerInfo returns the measurements of a connected peer.
	GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool)
}

// Observer receives a replica's results on the event loop. It must not block.
type Observer interface {
	// HandleDecision reports the final results of a block that is not yet durable
	// here: its certificate shows that a quorum has made it durable. HandleCommit
	// may come without it.
	HandleDecision(certified *protocol.CertifiedHeader, results *chain.Results)
	// HandleCommit reports a durable block, which is now the head.
	HandleCommit(head *chain.Head, executed *chain.Executed)
	// HandleDisputed reports transactions that proposers exclude for now.
	HandleDisputed(ids []protocol.TransactionID)
	// HandleAvailability reports each change of Availability.
	HandleAvailability(availability Availability)
	// HandleFailure reports a storage error. The replica has stopped permanently.
	HandleFailure(err error)
	// ObserveStage records the duration of one stage of a block.
	ObserveStage(stage Stage, duration time.Duration)
}

// Stage names a step between a transaction's admission and its receipt.
type Stage = effect.Stage

// StageCommit is the total of the stages from the cutoff until the block is durable.
const StageCommit = effect.StageCommit
