package api

import "golang.org/x/sync/semaphore"

// readClass selects one of a client's shares of CPU time. A read waits only for the reads of its own class.
type readClass int

const (
	// bulkReads get only the CPU time that settlement leaves. Unproductive submissions are charged to this class too.
	bulkReads readClass = iota
	// paymentReads precede a payment or decide its outcome.
	paymentReads
	// liveReads stream the blocks of the last maxLiveLagMs.
	liveReads
	readClassCount
)

// maxLiveLagMs lets a subscriber that was interrupted for about a minute catch up in liveReads.
const maxLiveLagMs = 64_000

// readShare is one client's use of a readClass. Each class has its own page slots, because a page holds one while it waits.
type readShare struct {
	cpu       *cpuAccount
	pageSlots *semaphore.Weighted
}

// cpuLimiters has the limiter of each readClass.
type cpuLimiters [readClassCount]cpuLimiter

// newCPULimiters offers each class all spare cores. Their sum is still bounded, because
// Limits.GetSpareCoreCount falls as the process uses more CPU time.
func newCPULimiters(limits Limits) *cpuLimiters {
	getReservedCoreCount := func() float64 { return max(limits.GetSpareCoreCount(), limits.ReservedCoreCount) }
	return &cpuLimiters{
		bulkReads:    {getCoreCount: limits.GetSpareCoreCount},
		paymentReads: {getCoreCount: getReservedCoreCount},
		liveReads:    {getCoreCount: getReservedCoreCount},
	}
}

func (l *cpuLimiters) newReadShares(pageSlotCount int) (shares [readClassCount]readShare) {
	for class := range shares {
		shares[class] = readShare{cpu: l[class].newAccount(), pageSlots: semaphore.NewWeighted(int64(pageSlotCount))}
	}
	return shares
}

// selectBlockClass returns the class in which a stream reads the block at height.
func (s *service) selectBlockClass(height uint64) readClass {
	header, system := s.backend.GetHead()
	if header.Height <= height+maxLiveLagMs/system.Parameters.BlockIntervalMs {
		return liveReads
	}
	return bulkReads
}

// getReadShare returns the share to which the call's current read is charged.
func (c *call) getReadShare() readShare { return c.quota.reads[c.readClass] }
