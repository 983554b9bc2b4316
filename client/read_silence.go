package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

var errSilent = errors.New("no response to the call or to a heartbeat request")

// callUnlessSilent applies call to e. While the call is slow, it probes e, and cancels the call
// if e stays silent while one of alternatives is confirmed. A slow node that sends heartbeats keeps the call.
func (d *dispatcher) callUnlessSilent(ctx context.Context, e *endpoint, alternatives []*endpoint, call func(context.Context, *endpoint) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer d.watchSilence(e, alternatives, 0, cancel)()
	err := call(ctx, e)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return err
}

// watchSilence calls cancel if e falls silent, as callUnlessSilent defines it, after a response is due in delay.
func (d *dispatcher) watchSilence(e *endpoint, alternatives []*endpoint, delay time.Duration, cancel context.CancelCauseFunc) (stop func()) {
	var isStopped atomic.Bool
	dueAt := time.Now().Add(delay)
	timer := time.AfterFunc(delay+d.config.computeProbeLead(), func() {
		for ; !isStopped.Load(); time.Sleep(d.config.computeTickInterval()) {
			if d.checkReadSilence(e, alternatives, dueAt) {
				cancel(errSilent)
				return
			}
		}
	})
	return func() {
		timer.Stop()
		isStopped.Store(true)
	}
}

// checkReadSilence sends the probes that are due, and reports whether a read that began at startedAt should leave e.
func (d *dispatcher) checkReadSilence(e *endpoint, alternatives []*endpoint, startedAt time.Time) bool {
	d.mutex.Lock()
	defer d.unlock()
	now := time.Now()
	silence, timeout := now.Sub(startedAt), d.config.computeSilenceTimeout()
	if e.stream != nil {
		silence, timeout = min(silence, now.Sub(e.stream.receivedAt)), e.stream.computeSilenceTimeout()
	}
	if silence < timeout-d.config.computeProbeLead() {
		return false
	}
	if !e.isProbed {
		d.probeEndpoint(e, now)
	}
	d.renewBudgets(now)
	confirmed := d.selectConfirmed(func(other *endpoint) bool { return slices.Contains(alternatives, other) && d.checkEndpoint(other, now) }, now)
	// checkEndpoint keeps renewing the probe of an unhealthy node.
	isProbeOverdue := e.failure != nil || now.Sub(e.probedAt) >= d.config.computeProbeLead()
	return confirmed != nil && silence >= timeout && isProbeOverdue
}
