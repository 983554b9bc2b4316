package main

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const singleRequestRate = 3000

// measureSingleRequests times transfers that each have their own request, alone and beside a client
// that sends invalid signatures, and the same rate in batches. JSON has a connection for each pending request.
func (b *benchmark) measureSingleRequests() {
	const duration, gRPCConnectionCount, requestSize = 5 * time.Second, 200, 100
	plan := schedule{callCount: int(singleRequestRate * duration.Seconds()), duration: duration}
	drivers := map[string][]rpcDriver{}
	for range gRPCConnectionCount {
		drivers["JSON"], drivers["gRPC"] = append(drivers["JSON"], b.newJSONDriver(measuredClient)), append(drivers["gRPC"], b.newGRPCDriver(measuredClient))
	}
	measure := func(feature, via string, plan schedule) {
		transfers := b.signTransfers(plan.callCount)
		b.measureCalls(feature, via, plan, func(index int) error { return drivers[via][index%gRPCConnectionCount].submitOne(transfers[index]) })
	}
	for _, via := range []string{"JSON", "gRPC"} {
		// A node closes connections if thousands are in their TLS handshakes at once.
		for step := 1; step <= 4; step++ {
			measure("warm-up", via, schedule{callCount: step * singleRequestRate / 4, duration: time.Second})
		}
		measure("single transfer", via, plan)
	}
	batches := slices.Collect(slices.Chunk(b.signTransfers(plan.callCount), requestSize))
	b.measureCalls("100 transfers", "gRPC", schedule{len(batches), duration}, func(index int) error { return drivers["gRPC"][index].submitMany(batches[index]) })

	done := make(chan struct{})
	defer close(done)
	go b.sendInvalidSignatures(done)
	measure("single beside bad signatures", "gRPC", plan)
}

// sendInvalidSignatures alternates them with copies of a committed transfer, which let a client share batches.
func (b *benchmark) sendInvalidSignatures(done <-chan struct{}) {
	driver, valid := b.newGRPCDriver(heavyClient), b.signTransfers(1)[0]
	encoded := slices.Clone(valid.Bytes())
	encoded[len(encoded)-protocol.SignatureSize/2]++
	invalid, err := protocol.DecodeTransaction(encoded)
	for err == nil {
		select {
		case <-done:
			return
		case <-time.After(2 * time.Millisecond):
			err = requireEqual("refusal of an invalid signature", true, driver.submitOne(valid) != nil || driver.submitOne(invalid) != nil)
		}
	}
	b.fail(err)
}
