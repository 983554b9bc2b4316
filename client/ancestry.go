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
// A header above the TrustedBlock is compared with that of a node, unless every node has pruned it.
func (c *Client) CheckAncestry(ctx context.Context, header protocol.Header, options ...Option) error {
	if trusted := c.config.TrustedBlock; trusted != nil && header.Height > trusted.Height {
		return c.compareWithKeptChain(ctx, header, options)
	}
	return c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		return c.verifier.checkAncestry(ctx, e, header)
	})
}

func (c *Client) compareWithKeptChain(ctx context.Context, header protocol.Header, options []Option) error {
	var kept *protocol.CertifiedHeader
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		blocks, err := c.verifier.fetchHeaders(ctx, e, header.Height, header.Height)
		if err == nil {
			kept, err = c.verifier.verifyHeader(ctx, e, codec.Encode(&blocks[0]))
		}
		return err
	})
	if hasRefusalCode(err, protocol.RefusalPruned) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read height %d of the checkpoint's chain: %w", header.Height, err)
	}
	return TrustedBlock{Height: header.Height, Hash: kept.Certificate.BlockHash}.CheckHeader(header)
}

// checkEndpointChain requires that source holds Config.TrustedBlock, unless it has pruned that height.
// The certificates of a node that has stayed on the abandoned chain are valid above the checkpoint too.
func (v *verifier) checkEndpointChain(ctx context.Context, source *endpoint) error {
	if source.isOnKeptChain.Load() {
		return nil
	}
	// Concurrent calls share one request, because a node limits the block streams of a client.
	results := source.chainCheck.DoChan("", func() (any, error) {
		trusted := v.config.TrustedBlock
		blocks, err := v.fetchHeaders(v.ctx, source, trusted.Height, trusted.Height)
		switch {
		case err == nil:
			err = trusted.CheckHeader(blocks[0].Header)
		case hasRefusalCode(source.wrapError(err), protocol.RefusalPruned):
			err = nil
		default:
			// A wrapped refusal of this call would pass for a refusal of the caller's transaction.
			err = fmt.Errorf("read the checkpoint's height %d: %s", trusted.Height, err.Error())
		}
		source.isOnKeptChain.Store(err == nil)
		return nil, err
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (v *verifier) checkAncestry(ctx context.Context, source *endpoint, header protocol.Header) error {
	trusted := v.config.TrustedBlock
	if trusted == nil {
		return nil
	} else if header.Height > trusted.Height {
		return v.checkEndpointChain(ctx, source)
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
	blocks, err := v.fetchHeaders(ctx, source, firstHeight, lastHeight)
	if err != nil {
		return nil, err
	}
	for _, block := range slices.Backward(blocks) {
		if actual := block.Header.ComputeHash(); actual != lastHash {
			return nil, fmt.Errorf("the node has block %s at height %d, expected %s", actual, block.Header.Height, lastHash)
		}
		lastHash = block.Header.ParentHash
		parents = append(parents, lastHash)
	}
	return parents, nil
}

// fetchHeaders returns the headers of firstHeight to lastHeight, of which it verifies only the heights.
func (v *verifier) fetchHeaders(ctx context.Context, source *endpoint, firstHeight, lastHeight uint64) ([]protocol.CertifiedHeader, error) {
	request := &nerovav1.StreamBlocksRequest{FromHeight: firstHeight, ToHeight: lastHeight, HeadersOnly: true}
	return callWithTimeout(ctx, v.config, source.receiveHeaders, request)
}

func (e *endpoint) receiveHeaders(ctx context.Context, request *nerovav1.StreamBlocksRequest) ([]protocol.CertifiedHeader, error) {
	firstHeight, lastHeight := request.GetFromHeight(), request.GetToHeight()
	call, err := e.service.StreamBlocks(ctx, request)
	if err != nil {
		return nil, err
	}
	defer call.Close()
	blocks := make([]protocol.CertifiedHeader, lastHeight-firstHeight+1)
	for index := range blocks {
		if !call.Receive() {
			return nil, cmp.Or(call.Err(), io.ErrUnexpectedEOF)
		} else if blocks[index], err = codec.Decode(call.Msg().GetCertifiedHeader(), protocol.ReadCertifiedHeader); err != nil {
			return nil, err
		} else if actual, expected := blocks[index].Header.Height, firstHeight+uint64(index); actual != expected {
			return nil, fmt.Errorf("header has height %d, expected %d", actual, expected)
		}
	}
	return blocks, nil
}
