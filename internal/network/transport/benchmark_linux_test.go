package transport

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// getResourceUsage returns the totals of this process, which runs both sides.
func getResourceUsage(b *testing.B) map[string]float64 {
	contents, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	var byteCount, readCount, writeCount float64
	_, err = fmt.Sscanf(string(contents), "rchar: %f\nwchar: %f\nsyscr: %f\nsyscw: %f", &byteCount, &byteCount, &readCount, &writeCount)
	require.NoError(b, err)
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return map[string]float64{"reads": readCount, "writes": writeCount, "cpu-µs": float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000}
}

func BenchmarkBurst(b *testing.B) {
	for _, burst := range []struct{ count, size int }{{1, 200}, {32, 200}, {1, 60_000}, {1, 1 << 20}} {
		b.Run(fmt.Sprintf("%dx%d", burst.count, burst.size), func(b *testing.B) {
			sender, receiver := startPair(b)
			payload, before := make([]byte, burst.size), getResourceUsage(b)
			for b.Loop() {
				for range burst.count {
					sender.Send(receiver.publicKey, LaneBulk, 0, payload)
				}
				for range burst.count {
					<-receiver.messages
				}
			}
			for unit, total := range getResourceUsage(b) {
				b.ReportMetric((total-before[unit])/float64(b.N), unit+"/op")
			}
		})
	}
}

func getLiveKibibytes() float64 {
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc+statistics.StackInuse) / 1024
}

// BenchmarkIdleMemory measures one side of a session whose lanes have all carried a large message.
func BenchmarkIdleMemory(b *testing.B) {
	var totalKibibytes float64
	for b.Loop() {
		dialer, listener := startNode(b), startNode(b)
		before := getLiveKibibytes()
		connectNodes(dialer, listener, listener.asPeer().Address)
		for lane := range Lane(LaneCount) {
			dialer.Send(listener.publicKey, lane, 0, make([]byte, 1<<20))
			listener.Send(dialer.publicKey, lane, 0, listener.receiveMessage().payload)
			dialer.receiveMessage()
		}
		requireTraffic(b, dialer, listener)
		totalKibibytes += getLiveKibibytes() - before
	}
	b.ReportMetric(totalKibibytes/float64(2*b.N), "KiB/peer")
}
