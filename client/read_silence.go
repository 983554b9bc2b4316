package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

var errSilent = errors.New("no response to the call or to a heartbeat request")

// callUnlessSilent applies call to e. While the call is slow, it probes e, and cancels the call
// if e stays silent while one of alternatives is confirmed. A slow node that sends heartbeats keeps the call.
func (d *dispatcher) callUnlessSilent(ctx context.Context, e *endpoint, alternatives []*endpoint, call func(context.Context, *endpoint) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	timer := time.AfterFunc(d.config.computeProbeLead(), func() {
		for ctx.Err() == nil && !d.checkReadSilence(e, alternatives, startedAt) {
			time.Sleep(d.config.computeTickInterval())
		}
		cancel(errSilent)
	})
	defer timer.Stop()
	err := call(ctx, e)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return err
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
