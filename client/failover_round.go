package client

import (
	"context"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
)

// failoverRound summarizes one failed call at each endpoint, to distinguish a halt from nodes that lag.
type failoverRound struct {
	// deniers have failed permanently, the last of them with denial.
	deniers []*endpoint
	denial  error
	// unavailableCount is the number of refusals that WithHaltTolerance tolerates.
	unavailableCount int
	// isAwaitingBlock means that a node accepted the request, and may yet send the block.
	isAwaitingBlock bool
}

func (r *failoverRound) addFailure(e *endpoint, err error, options requestOptions) {
	switch {
	case isPermanent(err):
		r.deniers, r.denial = append(r.deniers, e), err
	case errors.Is(err, errNoBlock):
		r.isAwaitingBlock = true
	case options.isWaitingForNetwork(err):
		r.unavailableCount++
	}
}

// explainTimeout returns the error of a request whose last round ended with failure.
func (r *failoverRound) explainTimeout(failure error) error {
	// A failed node must not hide the limits of the token, which callers handle.
	isTokenLimit := isDenied(r.denial) || errors.Is(r.denial, errUnprovenState)
	if r.denial == nil || (r.unavailableCount == 0 && !isTokenLimit) {
		return newUnavailableError(failure)
	}
	return fmt.Errorf("%w; %s", r.denial, failure.Error())
}

// canBeHalted is false if a node that denies the request is current, or if only one node is unavailable beside such nodes.
func (c *Client) canBeHalted(ctx context.Context, round failoverRound) bool {
	if len(round.deniers) == 0 || round.isAwaitingBlock {
		return true
	}
	for _, e := range round.deniers {
		if _, _, err := c.fetchLatestHeader(ctx, e, 0); err == nil {
			return false
		} else if hasRefusalCode(e.wrapError(err), protocol.RefusalUnavailable) {
			round.unavailableCount++
		}
	}
	return round.unavailableCount > 1
}
