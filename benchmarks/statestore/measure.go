package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// usage is the process's resource use up to an instant. Sizes are in bytes.
type usage struct {
	time                                     time.Time
	cpuTime                                  time.Duration
	diskReadSize, diskWriteSize, maxResident int64
}

func readUsage() usage {
	const sectorSize = 512
	var counters syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &counters) // It fails only on invalid arguments.
	return usage{
		time:          time.Now(),
		cpuTime:       time.Duration(counters.Utime.Nano() + counters.Stime.Nano()),
		diskReadSize:  counters.Inblock * sectorSize,
		diskWriteSize: counters.Oublock * sectorSize,
		maxResident:   counters.Maxrss << 10,
	}
}

type measurement struct {
	start                               usage
	startStatistics                     state.Statistics
	blockTimes, stageTimes, commitTimes []time.Duration
}

func commitBlocks(c *configuration, store *state.Store, finalHeight uint64, m *measurement) error {
	progress := rate.Sometimes{Interval: progressInterval}
	for nextBlockTime := time.Now(); ; nextBlockTime = nextBlockTime.Add(c.blockInterval) {
		time.Sleep(time.Until(nextBlockTime))
		view := store.AcquireView()
		if view.Height() >= finalHeight {
			fmt.Printf("root at height %d: %s\n", view.Height(), view.Root())
			view.Release()
			return nil
		}
		progress.Do(func() { log.Printf("committed height %d of %d", view.Height(), finalHeight) })
		err := m.commitBlock(store, view, generateBlockKeys(c, view.Height()+1))
		if view.Release(); err == nil && c.savepointInterval > 0 && view.Height()%c.savepointInterval == 0 {
			err = store.WriteSavepoint()
		}
		if err != nil {
			return err
		}
	}
}

// commitBlock makes the calls that a validator makes for one block.
func (m *measurement) commitBlock(store *state.Store, view *state.View, keys []protocol.Hash) error {
	start := time.Now()
	view.Prefetch(keys)
	batch := view.NewBatch()
	defer batch.Release()
	values, err := batch.GetMany(keys)
	if err != nil {
		return err
	}
	writes := buildWrites(keys, values)
	stageStart := time.Now()
	update, err := batch.Stage(writes)
	if err != nil {
		return err
	}
	commitStart := time.Now()
	err = store.Commit(update)
	m.commitTimes = append(m.commitTimes, time.Since(commitStart))
	m.stageTimes = append(m.stageTimes, commitStart.Sub(stageStart))
	m.blockTimes = append(m.blockTimes, time.Since(start))
	return err
}

func (m *measurement) printReport(c *configuration, statistics state.Statistics) error {
	end := readUsage()
	seconds, transferCount := end.time.Sub(m.start.time).Seconds(), float64(len(m.blockTimes))*float64(c.transferCount)
	fmt.Printf("throughput: %d blocks in %.1f s, %.0f transfers/s\n", len(m.blockTimes), seconds, transferCount/seconds)
	fmt.Printf("p50/p99 ms: block %s, stage %s, commit %s\n",
		formatPercentiles(m.blockTimes), formatPercentiles(m.stageTimes), formatPercentiles(m.commitTimes))
	fmt.Printf("per transfer: %.1f µs of CPU, %.1f KiB read from disk, %.1f KiB written in %.2f requests\n",
		float64((end.cpuTime-m.start.cpuTime).Microseconds())/transferCount,
		float64(end.diskReadSize-m.start.diskReadSize)/1024/transferCount,
		float64(end.diskWriteSize-m.start.diskWriteSize)/1024/transferCount,
		float64(statistics.WriteCallCount-m.startStatistics.WriteCallCount)/transferCount)
	fmt.Printf("pages per transfer: %.3f read, %.3f written; %d commits stalled; %d MiB of live pages\n",
		float64(statistics.ReadPageCount-m.startStatistics.ReadPageCount)/transferCount,
		float64(statistics.WrittenPageCount-m.startStatistics.WrittenPageCount)/transferCount,
		statistics.StallCount-m.startStatistics.StallCount, statistics.LiveSize>>20)
	files, err := os.ReadDir(c.directory)
	var directorySize int64
	for _, file := range files {
		if info, err := file.Info(); err == nil { // An open store may remove a listed file.
			directorySize += info.Size()
		}
	}
	fmt.Printf("size: %d MiB on disk, %d MiB peak resident\n", directorySize>>20, end.maxResident>>20)
	return err
}

func formatPercentiles(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("%.1f/%.1f", 1000*times[len(times)/2].Seconds(), 1000*times[len(times)*99/100].Seconds())
}
