package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/protocol"
)

// callWithTimeout makes one unary call. Its own timeout is not reported as
// context.DeadlineExceeded, which callers attribute to their context.
func callWithTimeout[Request, Response any](
	ctx context.Context, config *Config, call func(context.Context, *Request) (Response, error), request *Request,
) (Response, error) {
	callContext, cancel := withTransferTimeout(ctx, config.computeCallTimeout())
	defer cancel()
	response, err := call(callContext, request)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		return response, fmt.Errorf("no response for %s", config.computeCallTimeout())
	}
	return response, err
}

// bindContext returns a context that also ends when the client closes.
func (c *Client) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// checkContext returns ErrClosed, the error of ctx, or nil.
func (c *Client) checkContext(ctx context.Context) error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// callWithFailover applies call to one endpoint after another until it
// succeeds, every endpoint has failed permanently or Config.RetryTimeout ends.
func (c *Client) callWithFailover(ctx context.Context, options []Option, call func(context.Context, *endpoint) error) error {
	resolved, err := c.config.resolveOptions(options)
	if err != nil {
		return err
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	var lastFailure error
	for deadline := time.Now().Add(c.config.RetryTimeout); ; {
		var round failoverRound
		err := c.callEachEndpoint(ctx, resolved, &round, call)
		if err == nil || isPermanent(err) {
			return err
		}
		if contextErr := c.checkContext(ctx); errors.Is(contextErr, context.DeadlineExceeded) && lastFailure != nil {
			return fmt.Errorf("%w; the last failure was: %s", contextErr, lastFailure.Error())
		} else if contextErr != nil {
			return contextErr
		}
		// No other node could answer, so a silent one gets the full timeout from now on.
		lastFailure, resolved.toleratesSilence = err, true
		// A halted network is no reason to end a block stream.
		if resolved.isWaitingForNetwork(err) && c.canBeHalted(ctx, round) {
			deadline = time.Now().Add(c.config.RetryTimeout)
		} else if time.Now().After(deadline) || resolved.stopsAtDenial && round.isTokenDenied && !round.hasSilentEndpoint {
			return round.explainTimeout(err)
		}
		select {
		case <-time.After(c.config.computeBackoff()):
		case <-ctx.Done():
		}
	}
}

// callEachEndpoint returns nil at the first success. Its error is permanent
// only if every endpoint's is, or if certificates conflict.
func (c *Client) callEachEndpoint(ctx context.Context, options requestOptions, round *failoverRound, call func(context.Context, *endpoint) error) error {
	if err := c.checkContext(ctx); err != nil {
		return err
	}
	var failure error
	candidates := c.dispatcher.orderCandidates(options)
	for index, e := range candidates {
		var err error
		if alternatives := candidates[index+1:]; len(alternatives) == 0 || options.toleratesSilence {
			err = call(ctx, e)
		} else {
			err = c.dispatcher.callUnlessSilent(ctx, e, alternatives, call)
		}
		if err == nil || c.checkContext(ctx) != nil {
			return err
		}
		if err = c.recordReadFailure(e, err); failure == nil || isPermanent(failure) || options.isWaitingForNetwork(err) {
			failure = selectFailure(failure, err)
		}
		round.addFailure(e, err, options)
	}
	return cmp.Or(c.verifier.history.getInconsistency(), failure)
}

// recordReadFailure marks e as unhealthy unless it refused only this request.
func (c *Client) recordReadFailure(e *endpoint, err error) error {
	if err = e.wrapError(err); isUnimplemented(err) || isDenied(err) || errors.Is(err, errUnprovenState) || errors.Is(err, errDisputedState) {
		return err
	}
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); !isRefusal || refusal.Code == protocol.RefusalUnavailable {
		c.dispatcher.reportFailure(e, err)
	}
	return err
}
