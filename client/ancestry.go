package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// maxAncestorCount is 27 hours of 1 s blocks.
	maxAncestorCount = 100_000
	headersPerCall   = 256
)

// ancestors holds the hashes of the parent of Config.TrustedBlock, its grandparent and so on.
type ancestors struct {
	mutex  sync.Mutex
	hashes []protocol.Hash
}

func (a *ancestors) listHashes() []protocol.Hash {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.hashes
}

// addHashes stores the hashes from firstIndex on, of which a concurrent call may have stored some.
func (a *ancestors) addHashes(firstIndex int, hashes []protocol.Hash) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hashes = append(a.hashes, hashes[min(len(a.hashes)-firstIndex, len(hashes)):]...)
}

// CheckAncestry returns ErrAbandonedBlock if the certified header of a stored receipt is not in
// the chain of Config.TrustedBlock. Every block that the Client itself returns has passed it.
func (c *Client) CheckAncestry(ctx context.Context, header protocol.Header, options ...Option) error {
	return c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		return c.verifier.checkAncestry(ctx, e, header)
	})
}

func (v *verifier) checkAncestry(ctx context.Context, source *endpoint, header protocol.Header) error {
	trusted := v.config.TrustedBlock
	if trusted == nil {
		return nil
	}
	for {
		known := v.ancestors.listHashes()
		if err := trusted.compareWithAncestors(header, known); !errors.Is(err, ErrAncestryUnknown) {
			return err
		} else if trusted.Height-header.Height > maxAncestorCount {
			return fmt.Errorf("%w, and the maximum is %d; give the checkpoint its common height", err, maxAncestorCount)
		}
		lastHeight, lastHash := trusted.Height-uint64(len(known)), trusted.Hash
		if len(known) > 0 {
			lastHash = known[len(known)-1]
		}
		firstHeight := lastHeight + 1 - min(lastHeight-header.Height, headersPerCall)
		parents, err := v.fetchParentHashes(ctx, source, firstHeight, lastHeight, lastHash)
		if err != nil {
			// A wrapped refusal of this call would pass for a refusal of the caller's transaction.
			return fmt.Errorf("link height %d to the checkpoint: %s", header.Height, err.Error())
		}
		v.ancestors.addHashes(len(known), parents)
	}
}

// fetchParentHashes returns the parent hashes of lastHeight, whose block is lastHash, down to
// firstHeight. Hashes authenticate the headers, so no certificate is verified.
func (v *verifier) fetchParentHashes(
	ctx context.Context, source *endpoint, firstHeight, lastHeight uint64, lastHash protocol.Hash,
) (parents []protocol.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, v.config.computeCallTimeout())
	defer cancel()
	call, err := source.service.StreamBlocks(ctx, &nerovav1.StreamBlocksRequest{FromHeight: firstHeight, ToHeight: lastHeight, HeadersOnly: true})
	if err != nil {
		return nil, err
	}
	defer call.Close()
	headers := make([]protocol.Header, lastHeight-firstHeight+1)
	for index := range headers {
		if !call.Receive() {
			return nil, cmp.Or(call.Err(), io.ErrUnexpectedEOF)
		}
		block, err := codec.Decode(call.Msg().GetCertifiedHeader(), protocol.ReadCertifiedHeader)
		if err != nil {
			return nil, err
		}
		headers[index] = block.Header
	}
	for _, header := range slices.Backward(headers) {
		if actual := header.ComputeHash(); actual != lastHash {
			return nil, fmt.Errorf("the node has block %s at height %d, expected %s", actual, header.Height, lastHash)
		}
		lastHash = header.ParentHash
		parents = append(parents, lastHash)
	}
	return parents, nil
}
