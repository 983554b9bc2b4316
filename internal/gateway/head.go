package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const (
	// maxHeadAge is the longest block interval plus the bound on the delay of a block.
	maxHeadAge        = 15 * time.Second
	reconnectionDelay = time.Second
)

// head is the latest verified header. Following it makes every read reflect that block.
type head struct {
	mutex      sync.Mutex
	header     protocol.Header
	receivedAt time.Time
	// failure is the error that ended the last stream, until the next header.
	failure error
	// changed is closed and replaced with each header.
	changed chan struct{}
}

func (h *head) setHeader(header protocol.Header) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if header.Height > h.header.Height {
		close(h.changed)
		h.header, h.receivedAt, h.failure, h.changed = header, time.Now(), nil, make(chan struct{})
	}
}

// waitForHeader returns the latest header once it satisfies isExpected.
func (h *head) waitForHeader(ctx context.Context, isExpected func(protocol.Header) bool) (protocol.Header, error) {
	for {
		h.mutex.Lock()
		header, changed := h.header, h.changed
		h.mutex.Unlock()
		if header.Height > 0 && isExpected(header) {
			return header, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return header, fmt.Errorf("wait for a block after height %d: %w", header.Height, ctx.Err())
		}
	}
}

func (s *Service) followHead() {
	for {
		err := s.streamHeaders()
		if s.ctx.Err() != nil {
			return
		}
		s.head.mutex.Lock()
		if s.head.failure == nil {
			s.config.Logger.Error("no node supplies blocks", "error", err)
		}
		s.head.failure = err
		s.head.mutex.Unlock()
		select {
		case <-time.After(reconnectionDelay):
		case <-s.ctx.Done():
		}
	}
}

func (s *Service) streamHeaders() error {
	if err := s.ledger.Connect(s.ctx); err != nil {
		return err
	}
	_, latest, err := s.ledger.GetState(s.ctx, protocol.Hash{}) // Any proof has the latest header.
	if err != nil {
		return err
	}
	s.head.setHeader(latest.Header)
	for block, err := range s.ledger.StreamBlocks(s.ctx, client.BlockRange{From: latest.Header.Height + 1, HeadersOnly: true}) {
		if err != nil {
			return err
		}
		s.head.setHeader(block.Header)
	}
	return errors.New("the stream of headers has ended")
}

// CheckReadiness returns nil if the service has verified a recent block.
func (s *Service) CheckReadiness() error {
	s.head.mutex.Lock()
	defer s.head.mutex.Unlock()
	if time.Since(s.head.receivedAt) > maxHeadAge {
		return NewError(CodeUnavailable, "no new block within %s: %v", maxHeadAge, cmp.Or(s.head.failure, errors.New("the network is halted, or no node answers")))
	}
	return nil
}

// waitForCurrentBlock returns a block that is no older than this call, after which every read reflects it.
// The caller may have learned of a payment from another copy, whose node was ahead of this one's.
func (s *Service) waitForCurrentBlock(ctx context.Context) (protocol.Header, error) {
	nowMs := uint64(s.ledger.EstimateBlockTime(ctx).UnixMilli())
	return s.head.waitForHeader(ctx, func(header protocol.Header) bool { return header.TimeMs >= nowMs })
}

// confirmAbsence returns the result of read. It repeats a read that isAbsent after waitForCurrentBlock.
func confirmAbsence[Result any](ctx context.Context, s *Service, read func() (Result, error), isAbsent func(Result, error) bool) (Result, error) {
	result, err := read()
	if !isAbsent(result, err) {
		return result, err
	} else if _, err := s.waitForCurrentBlock(ctx); err != nil {
		return result, err
	}
	return read()
}

func convertTime(timeMs uint64) time.Time { return time.UnixMilli(int64(timeMs)).UTC() }
