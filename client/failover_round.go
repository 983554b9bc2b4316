package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"nerova.example/ledger/protocol"
)

// catchingUpMessage begins the "unavailable" refusal of a node that trails its peers.
const catchingUpMessage = "node status is catching_up"

// failoverRound summarizes one failed call at each endpoint, to distinguish a halt from nodes that lag.
type failoverRound struct {
	// deniers have failed permanently, one of them with denial.
	deniers []*endpoint
	denial  error
	// isTokenDenied means that a node answered permission_denied.
	isTokenDenied bool
	// hasSilentEndpoint means that a call was abandoned before its timeout.
	hasSilentEndpoint bool
	// unavailableCount is the number of refusals that WithHaltTolerance tolerates.
	unavailableCount int
	// catchingUpCount is the number of those refusals that have catchingUpMessage.
	catchingUpCount int
	// isAwaitingBlock means that a node accepted the request, and may yet send the block.
	isAwaitingBlock bool
}

func (r *failoverRound) addFailure(e *endpoint, err error, options requestOptions) {
	switch {
	case isPermanent(err):
		r.deniers, r.denial = append(r.deniers, e), selectFailure(r.denial, err)
		r.isTokenDenied = r.isTokenDenied || isDenied(err)
	case errors.Is(err, errSilent):
		r.hasSilentEndpoint = true
	case errors.Is(err, errNoBlock):
		r.isAwaitingBlock = true
	case options.isWaitingForNetwork(err):
		r.addUnavailability(err)
	}
}

func (r *failoverRound) addUnavailability(err error) {
	if r.unavailableCount++; strings.Contains(err.Error(), catchingUpMessage) {
		r.catchingUpCount++
	}
}

// selectFailure returns next, unless it is permanent and would hide that an earlier node has an unproven answer.
func selectFailure(previous, next error) error {
	if errors.Is(previous, errUnprovenState) && isPermanent(next) {
		return previous
	}
	return next
}

// explainTimeout returns the error of a request whose last round ended with failure.
func (r *failoverRound) explainTimeout(failure error) error {
	// A failed node may permit what another denies, but it must not hide an unproven answer.
	if r.denial == nil || (r.unavailableCount == 0 && !errors.Is(r.denial, errUnprovenState)) {
		return newUnavailableError(failure)
	}
	return fmt.Errorf("%w; %s", r.denial, failure.Error())
}

// canBeHalted is false if a node that denies the request is current, or if beside such nodes
// only one is unavailable, or all that are unavailable are catching up.
func (c *Client) canBeHalted(ctx context.Context, round failoverRound) bool {
	if len(round.deniers) == 0 || round.isAwaitingBlock {
		return true
	}
	for _, e := range round.deniers {
		if _, _, err := c.fetchLatestHeader(ctx, e, 0); err == nil {
			return false
		} else if hasRefusalCode(e.wrapError(err), protocol.RefusalUnavailable) {
			round.addUnavailability(err)
		}
	}
	return round.unavailableCount > max(1, round.catchingUpCount)
}
