package main

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/client"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const warmUpDuration = 3 * time.Second

var probeSchedule = schedule{callCount: 600, duration: 6 * time.Second}

// measureContention times one client's transfers while another client of the
// same node repeats a call without pause.
func (b *benchmark) measureContention() {
	committed := b.signTransfers(batchSize)
	if err := (sdkDriver{b}).submitMany(committed); err != nil {
		b.fail(err)
	}
	b.measureBeside("nothing", 0, nil)
	b.measureBeside("status polls", 256, rpcDriver.readStatus)
	b.measureBeside("statements", 64, func(d rpcDriver) error {
		entryCount, err := d.readStatement(recipient, 1000)
		return cmp.Or(err, requireEqual("entry count", 1000, entryCount))
	})
	b.measureBeside("resubmissions", 64, func(d rpcDriver) error { return d.submitMany(committed[:2000]) })
	b.measureBeside("new transfers", 120, func(d rpcDriver) error { return d.submitMany(b.signTransfers(2000)) })
}

func (b *benchmark) measureBeside(name string, connectionCount int, call func(rpcDriver) error) {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	var servedCount, refusedCount, probeRefusedCount atomic.Int64
	startedAt := time.Now()
	for range connectionCount {
		workers.Go(func() {
			for d := b.newGRPCDriver(heavyClient); !isStopped.Load() && b.ctx.Err() == nil; {
				switch err := call(d); {
				case err == nil:
					servedCount.Add(1)
				case isOverloaded(err):
					refusedCount.Add(1)
				default:
					b.fail(fmt.Errorf("%s: %w", name, err))
				}
			}
		})
	}
	transfers := b.signTransfers(probeSchedule.callCount)
	time.Sleep(warmUpDuration)
	b.measureCalls("transfer beside "+name, "SDK", probeSchedule, func(index int) error {
		for {
			if err := (sdkDriver{b}).submitOne(transfers[index]); !isOverloaded(err) {
				return err
			}
			probeRefusedCount.Add(1)
		}
	})
	isStopped.Store(true)
	workers.Wait()
	seconds := time.Since(startedAt).Seconds()
	fmt.Printf("# %d transfers exhausted their retries; other client: %.0f calls/s served, %.0f refused\n",
		probeRefusedCount.Load(), float64(servedCount.Load())/seconds, float64(refusedCount.Load())/seconds)
}

func isOverloaded(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted || client.GetRefusalCode(err) == protocol.RefusalOverloaded
}

// measureConnectedClients gives each client its own TLS connection and Settle stream.
func (b *benchmark) measureConnectedClients() {
	ctx, disconnect := context.WithCancel(b.ctx)
	defer disconnect()
	streams := make([]*connect.BidiStreamForClientSimple[nerovav1.SettleRequest, nerovav1.SettleResponse], b.clientCount)
	b.measureCalls("connect", "gRPC", schedule{callCount: b.clientCount, duration: 10 * time.Second}, func(index int) (err error) {
		if streams[index], err = b.newGRPCDriver(measuredClient).service.Settle(ctx); err != nil {
			return err
		}
		response, err := streams[index].Receive()
		return cmp.Or(err, requireEqual("genesis", b.genesisHash.String(), response.GetHeartbeat().GetGenesisHash()))
	})
	transfers := b.signTransfers(b.clientCount)
	b.measureCalls("transfer from every client", "gRPC", schedule{callCount: b.clientCount, duration: 3 * time.Second}, func(index int) error {
		transfer := transfers[index : index+1]
		err := streams[index].Send(&nerovav1.SettleRequest{Transactions: listEncodings(transfer)})
		var response *nerovav1.SettleResponse
		for err == nil && response.GetOutcomes() == nil {
			response, err = streams[index].Receive()
		}
		return cmp.Or(err, rpcDriver{benchmark: b}.verifyOutcomes(transfer, response.GetOutcomes(), 0))
	})
	fmt.Printf("# resident memory of the node: %d MiB\n", b.readNodeUsage().ResidentMemory()>>20)
}
