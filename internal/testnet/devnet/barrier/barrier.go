// Package barrier lets the machines of a fleet wait for each other at the end
// of a run, without a coordinator.
//
// Each machine writes one byte to every inbound connection for each phase that
// it has completed. A machine that is unreachable counts as complete, so a
// failure delays the others by one dial timeout at most.
package barrier

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

const dialTimeout = 4 * time.Second

// Barrier is one machine's end. Its methods must be called by one goroutine.
type Barrier struct {
	listener net.Listener
	peers    []*peer

	mutex          sync.Mutex
	completedCount int
	inbound        []net.Conn
	acceptEnded    chan struct{}
}

type peer struct {
	address    string
	connection net.Conn
	hasFailed  bool
}

// New serves listener, which the other machines know as one of their peerAddresses.
func New(listener net.Listener, peerAddresses []string) *Barrier {
	b := &Barrier{listener: listener, acceptEnded: make(chan struct{})}
	for _, address := range peerAddresses {
		b.peers = append(b.peers, &peer{address: address})
	}
	go b.acceptConnections()
	return b
}

func (b *Barrier) acceptConnections() {
	defer close(b.acceptEnded)
	for {
		connection, err := b.listener.Accept()
		if err != nil {
			return
		}
		b.mutex.Lock()
		b.inbound = append(b.inbound, connection)
		_, _ = connection.Write(make([]byte, b.completedCount))
		b.mutex.Unlock()
	}
}

// CompletePhase announces that this machine has completed one more phase, and
// waits until every other machine has done so or failed, or until ctx ends.
func (b *Barrier) CompletePhase(ctx context.Context) {
	b.mutex.Lock()
	b.completedCount++
	for _, connection := range b.inbound {
		_, _ = connection.Write([]byte{0})
	}
	b.mutex.Unlock()

	var group sync.WaitGroup
	for _, peer := range b.peers {
		if !peer.hasFailed {
			group.Go(func() { peer.hasFailed = peer.waitForPhase(ctx) != nil })
		}
	}
	group.Wait()
}

func (p *peer) waitForPhase(ctx context.Context) (err error) {
	if p.connection == nil {
		dialer := net.Dialer{Timeout: dialTimeout}
		if p.connection, err = dialer.DialContext(ctx, "tcp", p.address); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, func() { _ = p.connection.Close() })()
	_, err = io.ReadFull(p.connection, make([]byte, 1))
	return err
}

// Close releases every machine that waits for this one.
func (b *Barrier) Close() {
	_ = b.listener.Close()
	<-b.acceptEnded
	for _, connection := range b.inbound {
		_ = connection.Close()
	}
	for _, peer := range b.peers {
		if peer.connection != nil {
			_ = peer.connection.Close()
		}
	}
}
