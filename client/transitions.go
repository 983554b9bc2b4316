package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// A header shows when a transition is missing, unless a whole retired quorum
// forged it. To learn of a transition that one node withholds, the client also
// polls a random sample of its endpoints while it is in use.
const (
	// After pollInterval without a successful poll, verification waits for one.
	pollInterval = time.Minute
	// pollLead is how much earlier a poll starts, so that a busy client does not wait.
	pollLead = 10 * time.Second
)

// synchronizeTransitions obtains the current validator set, from source if no poll has it.
func (v *verifier) synchronizeTransitions(ctx context.Context, source *endpoint) error {
	if err := v.waitForRecentPoll(ctx); err != nil {
		return err
	}
	return v.fetchTransitions(ctx, source, math.MaxUint64)
}

func (v *verifier) waitForRecentPoll(ctx context.Context) error {
	v.pollMutex.Lock()
	// Monotonic time omits the periods in which the machine was suspended.
	age := max(time.Since(v.polledAt), time.Since(v.polledAt.Round(0)))
	if age > pollInterval-pollLead && v.pollDone == nil {
		v.pollDone = make(chan struct{})
		go v.runPoll()
	}
	done := v.pollDone
	v.pollMutex.Unlock()
	if age <= pollInterval {
		return nil
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (v *verifier) runPoll() {
	hasSucceeded := v.pollEndpoints()
	v.pollMutex.Lock()
	defer v.pollMutex.Unlock()
	if hasSucceeded {
		v.polledAt = time.Now()
	}
	close(v.pollDone)
	v.pollDone = nil
}

// pollEndpoints returns soon after the first success, so that a paused node
// does not delay verification. Slower fetches continue.
func (v *verifier) pollEndpoints() (hasSucceeded bool) {
	poll := v.config.newSurvey(slices.Clone(v.endpoints))
	rand.Shuffle(len(poll.endpoints), func(i, j int) { poll.endpoints[i], poll.endpoints[j] = poll.endpoints[j], poll.endpoints[i] })
	poll.awaitsOthers = true
	return len(runSurvey(v.ctx, poll, func(e *endpoint) (struct{}, error) { return struct{}{}, v.fetchTransitions(v.ctx, e, math.MaxUint64) })) > 0
}

// fetchValidators fetches the transitions that header needs from source. After
// a transition every stream needs the same ones, so one fetches while the
// others wait, but only briefly, because its node may stall.
func (v *verifier) fetchValidators(ctx context.Context, source *endpoint, header protocol.Header) (*protocol.ValidatorSet, error) {
	backoff := v.config.computeBackoff()
	select {
	case v.fetchSlot <- struct{}{}:
		defer func() { <-v.fetchSlot }()
	case <-time.After(backoff + rand.N(backoff+1)):
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if validators, err := v.history.getChain().FindValidators(header); !errors.Is(err, protocol.ErrIneligible) {
		return validators, err
	}
	if err := v.fetchTransitions(ctx, source, header.Height); err != nil {
		return nil, err
	}
	return v.history.getChain().FindValidators(header)
}

// fetchTransitions adds all transitions that source has after the last known
// checkpoint below height, and all that it has not reported before.
func (v *verifier) fetchTransitions(ctx context.Context, source *endpoint, height uint64) error {
	previous, isFound := v.history.findCheckpoint(min(height, max(source.reportedHeight.Load(), v.history.checkpointHeight)+1))
	if !isFound {
		var err error
		if previous, err = v.fetchGenesis(ctx, source); err != nil {
			return err
		}
	}
	for fetched := protocol.NewTransitionChain(v.config.Genesis, previous); ; {
		request := &nerovav1.GetTransitionsRequest{AfterHeight: fetched.GetLatest().Header.Height}
		response, err := callWithTimeout(ctx, v.config, source.service.GetTransitions, request)
		if err != nil {
			return err
		}
		transitions := make([]protocol.Checkpoint, len(response.GetCheckpoints()))
		for index, encoded := range response.GetCheckpoints() {
			if transitions[index], err = codec.Decode(encoded, protocol.ReadCheckpoint); err != nil {
				return fmt.Errorf("decode transition: %w", err)
			}
		}
		if fetched, err = fetched.AppendTransitions(transitions, v.history.getChain()); err != nil {
			return err
		}
		if !response.GetHasMore() || len(transitions) == 0 {
			return v.recordTransitions(ctx, source, fetched)
		}
	}
}

// recordTransitions also records a chain that contradicts what is known, unless the configuration refutes it.
func (v *verifier) recordTransitions(ctx context.Context, source *endpoint, fetched protocol.TransitionChain) error {
	err := v.history.addTransitions(fetched)
	if err != nil && fetched.Checkpoints()[0].Header.Height >= v.history.checkpointHeight {
		for _, transition := range fetched.Checkpoints()[1:] {
			if err := v.checkAncestry(ctx, source, transition.Header); err != nil {
				return err
			}
		}
		err = v.history.addUnlinkedTransitions(fetched)
	}
	if err == nil {
		source.reportedHeight.Store(fetched.GetLatest().Header.Height)
	}
	return err
}

func (v *verifier) fetchGenesis(ctx context.Context, source *endpoint) (protocol.Checkpoint, error) {
	response, err := callWithTimeout(ctx, v.config, source.service.GetGenesis, &nerovav1.GetGenesisRequest{})
	if err != nil {
		return protocol.Checkpoint{}, err
	}
	genesis, err := codec.Decode(response.GetCheckpoint(), protocol.ReadCheckpoint)
	if err != nil {
		return genesis, fmt.Errorf("decode genesis: %w", err)
	}
	if err := v.checkGenesis(genesis.Header.ComputeHash().String()); err != nil {
		return genesis, err
	}
	v.history.addTrustedCheckpoint(genesis)
	return genesis, nil
}
