package client

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// maxKeysPerCall is the API's limit for GetKeyStatuses.
const maxKeysPerCall = 128

// rangeLookup is one key of GetKeyStatuses.
type rangeLookup struct {
	stateKey protocol.Hash
	// index is that of the key and of its status.
	index int
}

// rangeReader reads many keys with one proof for each leaf of the state tree. A proof with d siblings shows the whole
// subtree at depth d, so it verifies for every key that shares its first d bits. Sorted by state key, those are adjacent.
type rangeReader struct {
	client   *Client
	account  protocol.Address
	keys     []protocol.IdempotencyKey
	statuses []KeyStatus
}

// lookupGroup is a sorted, non-empty run of lookups that one proof is expected to cover.
type lookupGroup []rangeLookup

func countCommonBits(a, b *protocol.Hash) int {
	for index := range a {
		if difference := a[index] ^ b[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return trie.KeyBitCount
}

// splitAtDepth returns the lookups that share depth bits with the first, and the others.
func (g lookupGroup) splitAtDepth(depth int) (near, rest lookupGroup) {
	count := 1
	for count < len(g) && countCommonBits(&g[0].stateKey, &g[count].stateKey) >= depth {
		count++
	}
	return g[:count], g[count:]
}

// readStatuses adapts the number of concurrent calls, which would all time out together on a slow link.
func (r *rangeReader) readStatuses(ctx context.Context, options []Option) error {
	const maxConcurrentCalls = 8
	all := make(lookupGroup, len(r.keys))
	for index, key := range r.keys {
		all[index] = rangeLookup{keyed.ComputeStateKey(r.account, key), index}
	}
	slices.SortFunc(all, func(a, b rangeLookup) int { return bytes.Compare(a.stateKey[:], b.stateKey[:]) })
	unread := []lookupGroup{all}
	for callCount, expectedDepth := 1, trie.KeyBitCount; len(unread) > 0; {
		var groups []lookupGroup
		for len(unread) > 0 && len(groups) < callCount*maxKeysPerCall {
			near, rest := unread[len(unread)-1].splitAtDepth(expectedDepth)
			if groups, unread = append(groups, near), unread[:len(unread)-1]; len(rest) > 0 {
				unread = append(unread, rest)
			}
		}
		startedAt, depths := time.Now(), slices.Repeat([]int{trie.KeyBitCount}, len(groups))
		calls, callContext := errgroup.WithContext(ctx)
		for start := 0; start < len(groups); start += maxKeysPerCall {
			end := min(start+maxKeysPerCall, len(groups))
			calls.Go(func() error {
				return r.client.callWithFailover(callContext, options, func(ctx context.Context, e *endpoint) error {
					return r.fetchGroups(ctx, e, groups[start:end], depths[start:end])
				})
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		unread = append(unread, slices.DeleteFunc(groups, func(group lookupGroup) bool { return len(group) == 0 })...)
		// The median ignores the few shallow leaves. A group that turns out to span two leaves gets another call.
		slices.Sort(depths)
		expectedDepth = depths[len(depths)/2]
		if elapsed, timeout := time.Since(startedAt), r.client.config.computeCallTimeout(); elapsed < timeout/3 {
			callCount = min(2*callCount, maxConcurrentCalls)
		} else if elapsed >= timeout {
			callCount = max(callCount/2, 1)
		}
	}
	return nil
}

// fetchGroups requests the first key of each group. It removes the lookups that it has
// answered from a non-empty prefix of groups, and sets the depths of their proofs.
func (r *rangeReader) fetchGroups(ctx context.Context, e *endpoint, groups []lookupGroup, depths []int) error {
	var keyTexts []string
	query := stateQuery{fetch: func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		request := &nerovav1.GetKeyStatusesRequest{Address: r.account.String(), IdempotencyKeys: keyTexts, MinHeight: minHeight}
		response, err := callWithTimeout(ctx, &r.client.config, e.service.GetKeyStatuses, request)
		// Each proof covers a range and the record beside it.
		return response.GetCertifiedHeader(), repeatProofs(response.GetProofs()), err
	}}
	for _, group := range groups {
		keyTexts, query.keys = append(keyTexts, r.keys[group[0].index].String()), append(query.keys, group[0].stateKey, record.FindStateKey(group[0].stateKey))
	}
	answer, err := r.client.readCurrentState(ctx, e, query)
	if err != nil {
		return err
	}
	remaining := slices.Clone(groups)
	for position := range len(answer.values) / 2 {
		proof, depth := answer.verifiedProofs[2*position], trie.KeyBitCount
		// A bare value covers no other key. Nor does a leaf that may separate a range from its record.
		if proof != nil && len(proof.Siblings) <= 8*len(record.Locator{}) {
			depth = len(proof.Siblings)
		}
		var covered lookupGroup
		covered, remaining[position] = groups[position].splitAtDepth(depth)
		depths[position] = depth
		for _, lookup := range covered {
			rangeValue, recordValue := answer.values[2*position], answer.values[2*position+1]
			if lookup.stateKey != covered[0].stateKey {
				rangeValue, recordValue = proof.Leaf.FindValue(&lookup.stateKey), proof.Leaf.FindValue(new(record.FindStateKey(lookup.stateKey)))
			}
			entries, err := record.DecodeKeyEntries(rangeValue, recordValue)
			if err != nil {
				return fmt.Errorf("verify idempotency key %s: %w", r.keys[lookup.index], err)
			}
			r.statuses[lookup.index] = buildKeyStatus(&entries, answer.block, r.keys[lookup.index].Index)
		}
	}
	copy(groups, remaining)
	return nil
}
