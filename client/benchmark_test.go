//go:build unix

package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

type countingConnection struct {
	net.Conn
	writeCount, readCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func (c countingConnection) Read(data []byte) (int, error) {
	c.readCount.Add(1)
	return c.Conn.Read(data)
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSettle offers a fixed rate for b.N seconds, with 1 s blocks. The CPU
// time covers the client, the API servers and the fake nodes, but not signing.
func BenchmarkSettle(b *testing.B) {
	for _, load := range []struct{ nodeCount, rate int }{{1, 50_000}, {30, 10_000}, {150, 10_000}} {
		b.Run(fmt.Sprintf("nodes=%d/rate=%d", load.nodeCount, load.rate), func(b *testing.B) {
			c := newCluster(b, 0)
			for range load.nodeCount {
				c.servers = append(c.servers, apitest.StartConfiguredServer(b, c.AddNode(), config.API{}, api.NewDefaultLimits()))
			}
			ledger, transactions := c.newClient(Config{MaxOverloadRetries: -1}), c.SignTransfers(b.N*load.rate)
			var writeCount, readCount atomic.Int64
			dial := ledger.transports.cleartext.DialContext
			ledger.transports.cleartext.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dial(ctx, network, address)
				return countingConnection{connection, &writeCount, &readCount}, err
			}
			require.NoError(b, ledger.Connect(b.Context()))
			c.StartCommitting(time.Second, apitest.BlockOptions{})
			writeCount.Store(0)
			readCount.Store(0)
			startTime := readCPUTime(b)
			submitAtRate(b, ledger, transactions, load.rate)
			b.ReportMetric(float64((readCPUTime(b)-startTime).Microseconds())/float64(len(transactions)), "cpu-µs/tx")
			b.ReportMetric(float64(writeCount.Load())/float64(b.N), "writes/s")
			b.ReportMetric(float64(readCount.Load())/float64(b.N), "reads/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func submitAtRate(b *testing.B, ledger *Client, transactions protocol.Transactions, rate int) {
	var pending sync.WaitGroup
	var failureCount atomic.Int64
	pending.Add(len(transactions))
	done := func(_ *protocol.Receipt, err error) {
		if err != nil {
			failureCount.Add(1)
		}
		pending.Done()
	}
	startedAt := time.Now()
	for index, transaction := range transactions {
		time.Sleep(time.Duration(index)*time.Second/time.Duration(rate) - time.Since(startedAt))
		ledger.SubmitAsync(b.Context(), transaction, done, WithEndpoint(index%len(ledger.endpoints)))
	}
	b.ReportMetric(float64(len(transactions))/time.Since(startedAt).Seconds(), "tx/s")
	pending.Wait()
	require.Zero(b, failureCount.Load())
}

// BenchmarkFailover pauses a third of the nodes, among them the only node that each of 200
// separate clients has used, and reports how long their next transfers take with 10 ms blocks.
func BenchmarkFailover(b *testing.B) {
	const nodeCount, pausedCount, clientCount = 30, 10, 200
	c := newCluster(b, 0)
	for range nodeCount {
		c.nodes = append(c.nodes, c.AddNode())
		c.servers = append(c.servers, apitest.StartConfiguredServer(b, c.nodes[len(c.nodes)-1], config.API{}, api.NewDefaultLimits()))
	}
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	clients, latencies := make([]*Client, clientCount), make([]time.Duration, clientCount)
	submitFromEachClient := func() {
		var group errgroup.Group
		for index, transaction := range c.SignTransfers(clientCount) {
			time.Sleep(4 * time.Millisecond)
			group.Go(func() error {
				startedAt := time.Now()
				_, err := clients[index].Submit(b.Context(), transaction, WithEndpoint(index%pausedCount))
				latencies[index] = time.Since(startedAt)
				return err
			})
		}
		require.NoError(b, group.Wait())
	}
	for index := range clients {
		clients[index] = c.newClient(Config{})
	}
	submitFromEachClient()
	for index := range pausedCount {
		c.nodes[index].SetBehavior(apitest.Behavior{IsCensoring: true})
		c.servers[index].IsPaused.Store(true)
	}
	submitFromEachClient()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[clientCount/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(latencies[clientCount-1].Milliseconds()), "slowest-ms")
	b.ReportMetric(0, "ns/op")
}
