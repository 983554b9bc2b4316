package sim

import (
	"sync/atomic"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var executionTaskNames = []string{"execute ahead", "execute own block", "execute outline", "validate block"}

// runExecution charges the transfers that task really executes, so an early execution costs time and saves the later one as much.
// All executions share one thread, because a block waits for the running execution of its prefix.
func (p *process) runExecution(task effect.Run, done func(error)) {
	p.scheduleEvent(p.drawWorkDelay(), func() {
		var err error
		earlierCount := p.simulation.executionCount.Load()
		p.allowDiskAccess(func() { err = task.Work() })
		cost := p.computeTaskCost("validate block", int(p.simulation.executionCount.Load()-earlierCount), 1)
		p.chargeCPU(&p.executor, cost, func() { p.scheduleEvent(0, func() { done(err) }) })
	})
}

// getRegistry returns the rules that a process of b runs. They increment s.executionCount, if that is not nil.
func (s *simulation) getRegistry(b build) *rules.Registry {
	if s.executionCount == nil {
		return b.getRegistry()
	}
	if s.countingRegistries[b] == nil {
		definitions := b.listDefinitions()
		for index := range definitions {
			countTransfers(&definitions[index], s.executionCount)
		}
		// The conformance vectors, which creating a registry executes, do not count.
		earlierCount := s.executionCount.Load()
		s.countingRegistries[b] = rules.NewRegistry(definitions...)
		s.executionCount.Store(earlierCount)
	}
	return s.countingRegistries[b]
}

// countTransfers makes definition increment count at each execution of a protocol.Transfer.
func countTransfers(definition *rules.Definition, count *atomic.Int64) {
	format := protocol.Transfer{}.Format()
	decode := definition.FindDecoder(format)
	definition.SetOperation(format, func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
		return countedInstruction{decode(r, transaction, signer), count}
	})
}

type countedInstruction struct {
	rules.Instruction
	count *atomic.Int64
}

// Apply implements rules.Instruction.
func (c countedInstruction) Apply(context *rules.Context) protocol.ResultCode {
	c.count.Add(1)
	return c.Instruction.Apply(context)
}
