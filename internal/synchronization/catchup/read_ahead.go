package catchup

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// A task takes blocks until they hold readAheadTransactionCount transactions, which fill the disk's queue twice.
	readAheadTransactionCount = 3000
	// The other tasks keep the disk busy while one decodes its blocks, or waits for its last reads.
	maxReadAheadTaskCount = 6
	// A running task is assumed to read as many leaves for each transaction as the last one, and at least those of a transfer.
	transferLeafCount = 2
)

// stateReader is the part of *chain.Chain that reads ahead.
type stateReader interface {
	GetReadAheadCapacity() int
	ReadAhead(system *rules.System, blocks []*protocol.Block) (leafCount int)
}

// readAhead loads the state of verified blocks while earlier ones are executed, hashed and written.
// It stays within the leaf cache, which would otherwise evict leaves before their blocks use them.
type readAhead struct {
	target stateReader
	// tasks holds the started tasks with an uncommitted block, by ascending height.
	tasks        []*readAheadTask
	runningCount int
	// leavesPerTransaction is that of the last finished task.
	leavesPerTransaction int
}

type readAheadTask struct {
	lastHeight uint64
	leafCount  int
}

// startTasks takes consecutive blocks that system governs. It omits the one at executingHeight, which reads its own state.
func (r *readAhead) startTasks(system *rules.System, executingHeight uint64, verified []chain.CertifiedBlock) (effects effect.List) {
	maxTaskCount := maxReadAheadTaskCount
	if r.leavesPerTransaction == 0 {
		maxTaskCount = 1 // The first task measures it.
	}
	for len(verified) > 0 && r.runningCount < maxTaskCount {
		startedHeight, leafCount := executingHeight, 0
		for _, task := range r.tasks {
			startedHeight, leafCount = max(startedHeight, task.lastHeight), leafCount+task.leafCount
		}
		var blocks []*protocol.Block
		transactionCount := 0
		for ; len(verified) > 0 && transactionCount < readAheadTransactionCount; verified = verified[1:] {
			if block := verified[0].Block; block.Header.Height > startedHeight {
				blocks, transactionCount = append(blocks, block), transactionCount+len(block.Transactions)
			}
		}
		addedCount := max(transferLeafCount, r.leavesPerTransaction) * transactionCount
		if transactionCount == 0 || leafCount+addedCount > r.target.GetReadAheadCapacity() {
			break
		}
		effects.Add(r.startTask(system, blocks, transactionCount, addedCount))
	}
	return effects
}

func (r *readAhead) startTask(system *rules.System, blocks []*protocol.Block, transactionCount, estimatedLeafCount int) effect.Run {
	task := &readAheadTask{lastHeight: blocks[len(blocks)-1].Header.Height, leafCount: estimatedLeafCount}
	r.tasks, r.runningCount = append(r.tasks, task), r.runningCount+1
	var leafCount int
	return effect.Run{Name: "read state ahead", Work: func() error {
		leafCount = r.target.ReadAhead(system, blocks)
		return nil
	}, Done: func(time.Duration) effect.List {
		task.leafCount, r.runningCount = leafCount, r.runningCount-1
		r.leavesPerTransaction = leafCount / transactionCount
		return nil
	}}
}

func (r *readAhead) finishHeight(height uint64) {
	r.tasks = slices.DeleteFunc(r.tasks, func(task *readAheadTask) bool { return task.lastHeight <= height })
}
