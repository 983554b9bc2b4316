package sim

import (
	"encoding/binary"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// TransactionWeight is how many transactions a simulated one represents in the cost
// model. The command faulttail raises it, and scales the replica's limits to match.
const TransactionWeight = 1

// These are CPU times at a speed of 100%. journal/fault-simulation.md compares them with the reference fleet.
const (
	// packetCost is charged at each end, unless an earlier message of the connection is still queued.
	packetCost  = 160 * time.Microsecond
	messageCost = 10 * time.Microsecond
	byteCost    = 12 * time.Nanosecond
	// signatureCost is charged to the event loop for each new vote and link state.
	signatureCost = 50 * time.Microsecond
	// batchedSignatureCost replaces it within a bundle, and includes the counting of the vote.
	batchedSignatureCost = 8 * time.Microsecond
	// sessionCost covers the TLS handshakes of a session, at each end.
	sessionCost = 5 * time.Millisecond
)

// taskCosts holds the CPU time per transaction of each effect.Run, by name. Other tasks are free.
var taskCosts = map[string]time.Duration{
	"verify segments": 12_800, "verify batches": 12_800, "cut batch": 12_800,
	"plan block": 500, "assemble block": 300, "save block": 400, "commit block": 1700,
	"execute own block": 10_000, "execute outline": 10_000, "validate block": 10_000,
}

// socketThreadCount lets the sockets of one lane and direction use both cores of a reference machine.
const socketThreadCount = 2

// costModel is the state from which the CPU and disk time of one process follows.
type costModel struct {
	scheduler
	eventLoop, handshakes, executor thread
	readers, writers                [transport.LaneCount][socketThreadCount]thread
	// The replica verifies neither of these twice.
	knownSignatures    map[uint64]struct{}
	isTransactionKnown map[protocol.TransactionID]bool
	// outlineCounts holds the transaction count of the last outline of each height.
	outlineCounts map[uint64]int
	// ownOutlineCount is that of this process's own outline, until it is executed.
	ownOutlineCount int
	// chargedSyncCount is the disk's sync count without the fsync calls of the current event.
	chargedSyncCount int
	// blockedUntil is when the event loop returns from its last fsync.
	blockedUntil time.Duration
}

func newCostModel() costModel {
	return costModel{
		knownSignatures: map[uint64]struct{}{}, isTransactionKnown: map[protocol.TransactionID]bool{}, outlineCounts: map[uint64]int{},
	}
}

// getSyncTime returns how long the fsync calls of the current event have taken so far.
func (p *process) getSyncTime() time.Duration {
	if p.host.syncDelay == 0 {
		return 0
	}
	return time.Duration(p.host.disk.SyncCount()-p.chargedSyncCount) * p.host.syncDelay
}

// takeSyncTime returns getSyncTime, and resets it so that the event loop does not wait for it.
func (p *process) takeSyncTime() time.Duration {
	syncTime := p.getSyncTime()
	p.chargedSyncCount = p.host.disk.SyncCount()
	return syncTime
}

// chargeTask calls done once the cores have had the time for task.
func (p *process) chargeTask(task effect.Run, done func()) {
	if p.host.coreCount == 0 {
		done()
		return
	}
	transactionCount, threadCount := p.countBlockTransactions(task.SuccessorCount), 1
	if task.Transactions != nil {
		knownCount := len(p.isTransactionKnown)
		for _, transaction := range task.Transactions {
			p.isTransactionKnown[transaction.ID()] = true
		}
		transactionCount, threadCount = len(p.isTransactionKnown)-knownCount, p.host.coreCount
	}
	if task.Name == "execute own block" {
		// The empty block of a leaderless round has no outline.
		transactionCount, p.ownOutlineCount = p.ownOutlineCount, 0
		p.outlineCounts[p.height+1] = transactionCount
	}
	cost, runningCount := p.computeTaskCost(task.Name, transactionCount, threadCount), threadCount
	for range threadCount {
		p.chargeCPU(&thread{}, cost, func() {
			if runningCount--; runningCount == 0 {
				done()
			}
		})
	}
}

// computeTaskCost returns the CPU time of each of threadCount threads.
func (p *process) computeTaskCost(taskName string, transactionCount, threadCount int) time.Duration {
	cost := taskCosts[taskName] * time.Duration(transactionCount*TransactionWeight*(100-p.simulation.plan.taskDiscountPercent)/threadCount) / 100
	return cost * time.Duration(1+p.host.taskPenalty)
}

// countBlockTransactions returns the size of the block that follows the head of p, and of successorCount more.
func (p *process) countBlockTransactions(successorCount int) (count int) {
	if committed := p.simulation.ledger.transactionCounts; p.height < uint64(len(committed)) {
		for _, transactionCount := range committed[p.height:][:1+successorCount] {
			count += transactionCount
		}
		return count
	}
	return p.outlineCounts[p.height+1]
}

// chargeSend calls done once message, of size bytes, has been written to established.
func (p *process) chargeSend(established *link, message wire.Message, size int, done func()) {
	lane := message.Kind().Lane()
	p.chargeSocket(&p.writers[lane][established.remote.host.index%socketThreadCount], &established.unsentCounts[lane], size, done)
}

// chargeReceive calls done once message, of size bytes, has been read from established and verified.
func (p *process) chargeReceive(established *link, message wire.Message, size int, done func()) {
	if p.host.coreCount == 0 {
		done()
		return
	}
	lane := message.Kind().Lane()
	p.chargeSocket(&p.readers[lane][established.remote.host.index%socketThreadCount], &established.unreadCounts[lane], size, func() {
		p.chargeCPU(&p.eventLoop, messageCost+p.recordSignatures(message), done)
	})
}

func (p *process) chargeSocket(target *thread, queuedCount *int, size int, done func()) {
	if p.host.coreCount == 0 {
		done()
		return
	}
	cost := messageCost + time.Duration(size)*byteCost
	if *queuedCount++; *queuedCount == 1 {
		cost += packetCost
	}
	p.chargeCPU(target, cost, func() {
		*queuedCount--
		done()
	})
}

func (p *process) chargeSession() {
	if p.host.coreCount > 0 {
		p.chargeCPU(&p.handshakes, sessionCost, func() {})
	}
}

// recordSignatures returns the time to verify the signatures of message that are new to p.
func (p *process) recordSignatures(message wire.Message) (cost time.Duration) {
	addSignature := func(signature protocol.Signature, addedCost time.Duration) {
		prefix := binary.BigEndian.Uint64(signature[:])
		if _, isKnown := p.knownSignatures[prefix]; !isKnown {
			p.knownSignatures[prefix], cost = struct{}{}, max(cost+addedCost, signatureCost)
		}
	}
	switch message := unwrapPacket(message).(type) {
	case wire.Votes:
		for _, vote := range message.Votes {
			addSignature(vote.Signature, batchedSignatureCost)
		}
	case wire.Bundle:
		for vote := range message.AllVotes {
			addSignature(vote.Signature, batchedSignatureCost)
		}
		for _, notice := range message.Notices {
			for _, entry := range notice.Signatures {
				addSignature(entry.Signature, batchedSignatureCost)
			}
		}
	case wire.LinkStates:
		for _, state := range message.States {
			addSignature(state.Signature, signatureCost)
		}
	default:
		if vote, isVote := extractVote(message); isVote && vote.Height > p.height {
			addSignature(vote.Signature, signatureCost)
		}
	}
	return cost
}

// computeWeightedSize returns the bytes that message, of size bytes, represents under TransactionWeight.
func computeWeightedSize(message wire.Message, size int) int {
	var transactionSize int
	switch message := message.(type) {
	case wire.Shard:
		transactionSize = len(message.Data)
	case wire.Forward:
		// A batch of a few simulated transactions compresses less than the transfers that it represents.
		if transactionSize = message.Transactions.ComputeSize(); message.Packed != nil {
			transactionSize = len(message.Packed) * 2 / 3
		}
	case wire.Batch:
		transactionSize = len(message.Data) * 2 / 3
	case wire.LaneForward:
		transactionSize = len(message.Data) * 2 / 3
	case wire.Block:
		transactionSize = message.Block.Transactions.ComputeSize()
	case wire.Body:
		transactionSize = message.Transactions.ComputeSize()
	case wire.TunnelPacket:
		if payload := unwrapPacket(message); payload.Kind() != message.Kind() {
			return computeWeightedSize(payload, size)
		}
	}
	return size + transactionSize*(TransactionWeight-1)
}
