package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// networkQueue is the queue of network actions. Any other queue is
// identified by a validator index.
const networkQueue = -1

// scheduler runs tasks concurrently, except that tasks which share a queue run
// in the order in which they were added.
type scheduler struct {
	group sync.WaitGroup
	// lastTasks holds, for each queue, a channel that is closed when its last task has ended.
	lastTasks map[int]chan struct{}

	mutex sync.Mutex
	err   error
}

// addTask runs task no earlier than dueTime, unless ctx has ended by then.
func (s *scheduler) addTask(ctx context.Context, dueTime time.Time, queues []int, task func() error) {
	var predecessors []chan struct{}
	done := make(chan struct{})
	for _, queue := range queues {
		if last, found := s.lastTasks[queue]; found {
			predecessors = append(predecessors, last)
		}
		s.lastTasks[queue] = done
	}
	s.group.Go(func() {
		defer close(done)
		for _, predecessor := range predecessors {
			<-predecessor
		}
		if sleepUntil(ctx, dueTime) != nil {
			return
		}
		err := task()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.err = errors.Join(s.err, err)
	})
}

// runEvents applies the scenario to this machine's validators. After a restart
// of the runner it skips the actions that each validator has already had.
func (n *Network) runEvents(ctx context.Context, startTime time.Time) error {
	tasks := scheduler{lastTasks: map[int]chan struct{}{}}
	for eventIndex, event := range n.manifest.Scenario.ListEventsInOrder() {
		if event.Action == scenario.SetBlockInterval { // runGovernance applies it.
			continue
		}
		dueTime := addMilliseconds(startTime, event.AtMs)
		targets := n.manifest.Scenario.ResolveTarget(event.Target)
		if event.Action.IsNetworkAction() {
			tasks.addTask(ctx, dueTime, append([]int{networkQueue}, targets...), func() error {
				n.logf("%s  %s", formatElapsed(startTime), n.describeNetworkAction(event))
				n.applyNetworkAction(event)
				return nil
			})
			continue
		}
		for _, validator := range n.validators {
			if slices.Contains(targets, validator.index) {
				tasks.addTask(ctx, dueTime, []int{validator.index}, func() error { return validator.runEvent(eventIndex, event, startTime) })
			}
		}
	}
	tasks.group.Wait()
	return tasks.err
}

func (v *validator) runEvent(eventIndex int, event scenario.Event, startTime time.Time) error {
	if eventIndex < v.record.NextEventIndex {
		return nil
	}
	description := fmt.Sprintf("%s validator %d", event.Action, v.index)
	if event.Release != 0 {
		description += fmt.Sprintf(" to release %d", event.Release)
	}
	v.network.logf("%s  %s", formatElapsed(startTime), description)
	err := v.applyAction(event)
	v.updateState(func() {
		v.record.NextEventIndex = eventIndex + 1
		if err != nil {
			v.record.Failures = append(v.record.Failures, fmt.Sprintf("%s at %d ms: %v", description, event.AtMs, err))
		}
	})
	return v.saveRecord()
}

// ApplyEvent applies an event now, whatever its time, and returns when it is
// complete. It serves tests that react to the state of the network.
func (n *Network) ApplyEvent(event scenario.Event) error {
	if event.Action.IsNetworkAction() {
		if !n.manifest.Scenario.NeedsProxies() {
			return fmt.Errorf("action %s needs proxies, which run only if the scenario has a partition or cut_links event", event.Action)
		}
		n.applyNetworkAction(event)
		return nil
	}
	targets := n.manifest.Scenario.ResolveTarget(event.Target)
	return n.forEachValidator(func(_ int, v *validator) error {
		if !slices.Contains(targets, v.index) {
			return nil
		}
		return errors.Join(v.applyAction(event), v.saveRecord())
	})
}
