// Command randomreads measures the rate and the CPU time of random direct 4 KiB reads of a file.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"nerova.example/ledger/internal/platform/vfs"
)

const pageSize = 4096

func main() {
	workerCount := flag.Int("workers", 2, "number of concurrent batches")
	batchSize := flag.Int("batch", 160, "reads per batch")
	duration := flag.Duration("duration", 2*time.Second, "length of the measurement")
	flag.Parse()
	file, err := vfs.OS.Open(flag.Arg(0), vfs.ReadOnly)
	if err != nil {
		log.Fatal(err)
	}
	fileSize, err := file.Size()
	if err != nil {
		log.Fatal(err)
	}
	vfs.EnableDirectIO(file)
	var readCount atomic.Int64
	var workers sync.WaitGroup
	startTime := time.Now()
	for range *workerCount {
		workers.Go(func() {
			buffer, requests := vfs.NewAlignedBuffer(*batchSize*pageSize), make([]vfs.Request, *batchSize)
			for time.Since(startTime) < *duration {
				for index := range requests { // The end of a page file is sparse.
					requests[index] = vfs.Request{Buffer: buffer[index*pageSize:][:pageSize], Offset: rand.Int64N(fileSize/pageSize*2/3) * pageSize}
				}
				if vfs.ReadBatch(file, requests); requests[0].Err != nil {
					log.Fatal(requests[0].Err)
				}
				readCount.Add(int64(*batchSize))
			}
		})
	}
	workers.Wait()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	count := float64(readCount.Load())
	fmt.Printf("%.0f reads/s, %.1f µs of CPU each\n", count/time.Since(startTime).Seconds(), float64(usage.Utime.Nano()+usage.Stime.Nano())/1e3/count)
}
