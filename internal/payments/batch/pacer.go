package batch

import (
	"cmp"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	initialChunkSize  = 16
	chunkGrowthFactor = 16
	// targetSigningTime is a small part of validity.
	targetSigningTime = 10 * time.Second
)

// signingPacer sizes chunks by the measured speed of the signers. The transactions of a
// chunk share one expiry, which is fixed before the first of them is signed.
type signingPacer struct {
	// chunkSize is 0 before the first measurement.
	chunkSize int
	// targetTime replaces targetSigningTime unless it is 0.
	targetTime time.Duration
}

func (p *signingPacer) getChunkSize(maxSize int) int {
	if p.chunkSize == 0 {
		return initialChunkSize
	}
	return min(p.chunkSize, maxSize)
}

func (p *signingPacer) signChunk(count int, sign func(index int) (*protocol.Transaction, error)) ([]*protocol.Transaction, error) {
	startTime := time.Now()
	transactions, err := signConcurrently(count, sign)
	affordableCount := int(time.Duration(count) * cmp.Or(p.targetTime, targetSigningTime) / max(time.Since(startTime), time.Microsecond))
	p.chunkSize = max(1, min(affordableCount, max(p.chunkSize, count*chunkGrowthFactor)))
	return transactions, err
}
