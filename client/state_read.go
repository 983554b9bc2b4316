package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

var errDisputedState = errors.New("the node sent a value without a proof, and no other listed node confirms it")

// stateQuery reads keys at one node. fetch returns the proofs of a prefix of keys.
type stateQuery struct {
	keys  []protocol.Hash
	fetch func(ctx context.Context, e *endpoint, minHeight uint64) (certifiedHeader []byte, proofs [][]byte, _ error)
}

// stateAnswer holds the values of a non-empty prefix of a query's keys. A nil value is absent.
type stateAnswer struct {
	block           *protocol.CertifiedHeader
	certifiedHeader []byte
	proofs, values  [][]byte
	// verifiedProofs parallels values, and has nil for a bare value.
	verifiedProofs []*trie.Proof
	hasBareValue   bool
}

// readCurrentState returns e's answer if it is recent, reflects the verified height, and is proven or confirmed.
func (c *Client) readCurrentState(ctx context.Context, e *endpoint, query stateQuery) (stateAnswer, error) {
	answer, err := c.fetchStateAnswer(ctx, e, query, c.GetVerifiedHeight())
	if err == nil {
		err = c.checkAge(ctx, answer.block.Header)
	}
	if err == nil {
		err = c.confirmBareValues(ctx, e, query, answer)
	}
	return answer, err
}

func (c *Client) fetchStateAnswer(ctx context.Context, e *endpoint, query stateQuery, minHeight uint64) (answer stateAnswer, err error) {
	if answer.certifiedHeader, answer.proofs, err = query.fetch(ctx, e, minHeight); err != nil {
		return answer, err
	} else if count := len(answer.proofs); count == 0 || count > len(query.keys) {
		return answer, fmt.Errorf("response has %d proofs, expected 1 to %d", count, len(query.keys))
	}
	if answer.block, err = c.verifier.verifyStateHeader(ctx, e, answer.certifiedHeader, minHeight); err != nil {
		return answer, err
	}
	for index, proof := range answer.proofs {
		key := &query.keys[index]
		if previous := answer.findCoveringProof(query, index); previous != nil {
			answer.values, answer.verifiedProofs = append(answer.values, previous.Leaf.FindValue(key)), append(answer.verifiedProofs, previous)
			continue
		}
		value, verified, isBare, err := c.verifier.verifyStateProof(proof, answer.block, *key)
		if err != nil {
			return answer, err
		}
		answer.values, answer.verifiedProofs = append(answer.values, value), append(answer.verifiedProofs, verified)
		answer.hasBareValue = answer.hasBareValue || isBare
	}
	return answer, nil
}

// findCoveringProof returns the verified proof before index, if that at index is equal and the two keys have its path.
func (a *stateAnswer) findCoveringProof(query stateQuery, index int) *trie.Proof {
	if index == 0 || a.verifiedProofs[index-1] == nil || !bytes.Equal(a.proofs[index-1], a.proofs[index]) {
		return nil
	} else if previous := a.verifiedProofs[index-1]; countCommonBits(&query.keys[index-1], &query.keys[index]) >= len(previous.Siblings) {
		return previous
	}
	return nil
}

// confirmBareValues requires that a second node has the same values, unless they are proven. Reads must outlast
// the failure of one node, so undisputed values pass if at most two listed nodes may accept the token.
// A block that changes the values in between also causes errDisputedState, which a retry resolves.
func (c *Client) confirmBareValues(ctx context.Context, source *endpoint, query stateQuery, answer stateAnswer) error {
	if !answer.hasBareValue || len(c.endpoints) == 1 {
		return nil
	}
	others := slices.DeleteFunc(c.dispatcher.orderCandidates(requestOptions{}), func(e *endpoint) bool { return e == source })
	surveyContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(others) == 1 {
		defer time.AfterFunc(c.config.HedgeDelay, cancel).Stop()
	}
	var isDisputed atomic.Bool
	var rejectionCount atomic.Int64
	failures := make(chan error, len(others))
	agreements := runSurvey(surveyContext, c.config.newSurvey(others), func(e *endpoint) (struct{}, error) {
		other, err := c.fetchStateAnswer(surveyContext, e, query, answer.block.Header.Height)
		if err == nil && !slices.EqualFunc(answer.values, other.values[:min(len(answer.values), len(other.values))], bytes.Equal) {
			isDisputed.Store(true)
			err = errors.New("it has another value")
		} else if connect.CodeOf(err) == connect.CodeUnauthenticated || isDenied(err) {
			rejectionCount.Add(1)
		}
		if err != nil {
			failures <- e.wrapError(err)
		}
		return struct{}{}, err
	})
	if len(agreements) > 0 || ctx.Err() != nil || !isDisputed.Load() && len(others)-int(rejectionCount.Load()) <= 1 {
		return ctx.Err()
	}
	// A wrapped failure of another node would pass for one of source.
	return fmt.Errorf("%w: %s", errDisputedState, (<-failures).Error())
}
