package httpapi

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/internal/iso20022"
)

func TestOneOfSeveralLargestMessagesGetsItsMemory(t *testing.T) {
	const stepCount = 4096
	memory := semaphore.NewWeighted(maxMessageMemory)
	var readers sync.WaitGroup
	var admittedCount atomic.Int32
	for range 8 {
		readers.Go(func() {
			body := messageBody{memory: memory}
			for range stepCount {
				if body.reserveMemory(iso20022.MaxMessageSize/stepCount) != nil {
					return
				}
			}
			admittedCount.Add(1)
		})
	}
	readers.Wait()
	require.EqualValues(t, 1, admittedCount.Load())
	require.True(t, memory.TryAcquire(maxMessageMemory-iso20022.MaxMessageSize), "the refused messages have released their memory")
}
