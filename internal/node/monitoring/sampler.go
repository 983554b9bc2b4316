// Package monitoring samples a node's status for its health probes, its
// Prometheus metrics and its dashboard. docs/monitoring.md is its manual.
package monitoring

import (
	"context"
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
)

const (
	// sampleLifetime is how long a sample is reused.
	sampleLifetime = 250 * time.Millisecond
	// sampleTimeout is below the default scrape timeout of Prometheus, 10 s.
	sampleTimeout = 5 * time.Second
)

// ErrUnresponsive means that the node's event loop is blocked.
var ErrUnresponsive = fmt.Errorf("the event loop did not answer within %s", sampleTimeout)

// Source is a node, or the synchronizer that replaces it.
type Source interface {
	// GetStatus blocks for as long as the event loop does.
	GetStatus() nodeinfo.Status
	GetSystem() *rules.System
}

// Sampler shares one status query among any number of readers, so the load on
// the event loop does not depend on how many probes and browsers there are.
type Sampler struct {
	source Source
	mutex  sync.Mutex
	// current is nil once its sample has expired.
	current *query
}

type query struct {
	done   chan struct{}
	sample *Sample
}

// NewSampler returns a Sampler, which does nothing until it is read.
func NewSampler(source Source) *Sampler { return &Sampler{source: source} }

// ReadSample returns a recent sample, which the caller must not modify.
func (s *Sampler) ReadSample(ctx context.Context) (*Sample, error) {
	current := s.joinQuery()
	select {
	case <-current.done:
		return current.sample, nil
	case <-time.After(sampleTimeout):
		return nil, ErrUnresponsive
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *Sampler) joinQuery() *query {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil {
		s.current = &query{done: make(chan struct{})}
		go s.runQuery(s.current)
	}
	return s.current
}

func (s *Sampler) runQuery(current *query) {
	// In this order, the system state is at least as recent as the header.
	current.sample = NewSample(s.source.GetStatus(), s.source.GetSystem())
	close(current.done)
	time.AfterFunc(sampleLifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.current = nil
	})
}
