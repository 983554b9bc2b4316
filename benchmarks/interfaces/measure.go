package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const rowFormat = "%-32s %-5s %7v %9v %9v %12v\n"

// schedule is when calls start. With no duration, each follows the previous one.
// Otherwise they are spread evenly, and latency runs from the scheduled time.
type schedule struct {
	callCount int
	duration  time.Duration
}

func printHeader() {
	fmt.Printf(rowFormat, "FEATURE", "VIA", "CALLS", "P50_MS", "P99_MS", "NODE_CPU_MS")
}

// measureCalls prints the latency of call, and the node's whole CPU time per call.
func (b *benchmark) measureCalls(feature, via string, plan schedule, call func(index int) error) {
	latencies := make([]time.Duration, plan.callCount)
	timeCall := func(index int, scheduledAt time.Time) {
		if err := call(index); err != nil {
			b.fail(fmt.Errorf("%s via %s: %w", feature, via, err))
		}
		latencies[index] = time.Since(scheduledAt)
	}
	var calls sync.WaitGroup
	startedAt, initial := time.Now(), b.readNodeUsage()
	for index := 0; index < plan.callCount && b.ctx.Err() == nil; index++ {
		if plan.duration == 0 {
			timeCall(index, time.Now())
			continue
		}
		scheduledAt := startedAt.Add(plan.duration * time.Duration(index) / time.Duration(plan.callCount))
		time.Sleep(time.Until(scheduledAt))
		calls.Go(func() { timeCall(index, scheduledAt) })
	}
	if calls.Wait(); b.ctx.Err() != nil {
		return
	}
	slices.Sort(latencies)
	cpuTime := time.Duration((b.readNodeUsage().CPUTime() - initial.CPUTime()) * float64(time.Second))
	fmt.Printf(rowFormat, feature, via, plan.callCount, formatMs(latencies[len(latencies)/2]),
		formatMs(latencies[len(latencies)*99/100]), formatMs(cpuTime/time.Duration(plan.callCount)))
}

// readNodeUsage returns zeros on a system without /proc.
func (b *benchmark) readNodeUsage() (usage procfs.ProcStat) {
	if process, err := procfs.NewProc(b.processID); err == nil {
		usage, _ = process.Stat()
	}
	return usage
}

func formatMs(duration time.Duration) string {
	if duration >= 10*time.Millisecond {
		return fmt.Sprint(duration.Milliseconds())
	}
	return fmt.Sprintf("%.2f", duration.Seconds()*1000)
}

func requireEqual[T comparable](name string, expected, actual T) error {
	if actual != expected {
		return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
	}
	return nil
}
