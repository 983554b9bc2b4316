package snapshot

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

var scheduleCount = flag.Uint64("schedules", 4, "number of seeds of TestSimulatedSnapshots")

const (
	// Faults end after faultDuration, and the snapshot must then be loaded within recoveryTimeout.
	faultDuration   = 40 * time.Second
	recoveryTimeout = 2 * idleTimeout
)

// simulation is a growing chain, its servers and one receiver on a faulty network, in synctest's time.
// A seed fixes the random numbers, but not the order in which goroutines draw them.
type simulation struct {
	from     source
	node     *receiver
	tasks    sync.WaitGroup
	healsAt  time.Time
	maxDelay time.Duration

	mutex   sync.Mutex
	random  *rand.Rand
	client  *Client
	servers []simulatedServer
}

type simulatedServer struct {
	*Server
	stop context.CancelFunc
}

func (s *simulation) drawBelow(limit int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.IntN(limit)
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.drawBelow(int(limit)))
}

// transmit calls deliver under the mutex after a random delay, unless the message is lost.
func (s *simulation) transmit(deliver func()) {
	const lossPercent = 5
	if time.Now().Before(s.healsAt) && s.drawBelow(100) < lossPercent {
		return
	}
	time.AfterFunc(s.drawDuration(s.maxDelay), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		deliver()
	})
}

// restartServer loses the leases and the session of a server.
func (s *simulation) restartServer(ctx context.Context, index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := protocol.PublicKey{byte(index)}
	if s.servers[index].Server != nil {
		s.servers[index].stop()
		s.client.HandlePeerChange(key, true)
	}
	server := NewServer(s.from.Chain, sendFunc(func(reply wire.Message, _ protocol.PublicKey) {
		s.transmit(func() { s.client.HandleMessage(key, reply.(wire.SnapshotMessage)) })
	}), func(error) {})
	ctx, stop := context.WithCancel(ctx)
	s.servers[index] = simulatedServer{server, stop}
	s.tasks.Go(func() { server.Run(ctx) })
}

func (s *simulation) commitBlock() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.from.generator.ExtendTo(context.Background(), s.from.Head().Header.Height+1)
	for _, server := range s.servers {
		server.HandleCommit()
	}
	return err
}

func (s *simulation) runReceiver(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.node.runClient(ctx, s.from, func(request wire.Message, recipient protocol.PublicKey) {
		s.transmit(func() { s.servers[recipient[0]].HandleMessage(s.node.key.PublicKey(), request.(wire.SnapshotMessage)) })
	}, func(client *Client) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.client = client
		for index := range s.servers {
			client.HandlePeerChange(protocol.PublicKey{byte(index)}, true)
		}
	})
}

// loadSnapshot cuts the receiver's power at random times until the faults end.
func (s *simulation) loadSnapshot(t *testing.T) {
	t.Helper()
	defer s.tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index := range s.servers {
		s.restartServer(ctx, index)
	}
	blockInterval := 100*time.Millisecond + s.drawDuration(time.Second)
	s.tasks.Go(func() { periodic.RunTask(ctx, blockInterval, func() { assert.NoError(t, s.commitBlock()) }) })
	s.tasks.Go(func() {
		for periodic.Sleep(ctx, time.Millisecond+s.drawDuration(faultDuration/4)) == nil && time.Now().Before(s.healsAt) {
			s.restartServer(ctx, s.drawBelow(len(s.servers)))
		}
	})
	for time.Now().Before(s.healsAt) {
		err := s.runReceiver(ctx, s.drawDuration(faultDuration/2))
		if err == nil {
			return
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
		s.node.fs.Crash(uint64(s.drawBelow(1000)))
	}
	require.NoError(t, s.runReceiver(ctx, recoveryTimeout), "block interval %v, delays up to %v, %d servers", blockInterval, s.maxDelay, len(s.servers))
}

func TestSimulatedSnapshots(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := simulation{
					from: newCompleteSource(t, shortHistory, manyBalances), node: newReceiver(t, 0),
					random: rand.New(rand.NewPCG(seed, 0)), healsAt: time.Now().Add(faultDuration),
				}
				s.servers, s.maxDelay = make([]simulatedServer, 1+s.drawBelow(5)), time.Millisecond+s.drawDuration(time.Second)
				s.loadSnapshot(t)

				s.node.fs.Crash(0)
				loaded, err := state.Verify(s.node.fs, "/state")
				require.NoError(t, err)
				expected, err := s.from.Log().ReadHeader(loaded.Height)
				require.NoError(t, err)
				require.Equal(t, expected.Header.StateRoot, loaded.Root)
				require.GreaterOrEqual(t, openChain(t, s.node.fs, s.from.Genesis()).Head().Header.Height, uint64(shortHistory))
			})
		})
	}
}
