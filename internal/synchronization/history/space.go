package history

import (
	"fmt"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

const (
	// The reserve is a tenth of the capacity within these limits. The maximum holds 80 days of empty
	// blocks of 150 validators. The minimum is lower on a volume of less than 2 GiB.
	minReserveSize = 256 << 20
	maxReserveSize = 64 << 30
	reserveDivisor = 10
	// ticksUntilCommit bounds the measurements that miss an admitted payment.
	ticksUntilCommit = 4
	// blockFilesPerBudget keeps the unit of pruning small on a small volume.
	blockFilesPerBudget = 16
)

// space is one measurement of a volume and of the part of it that the block log occupies.
type space struct {
	vfs.Volume
	logSize int64
}

// getCapacity returns the size at which the log would fill the volume.
func (s space) getCapacity() int64 { return s.logSize + s.AvailableSize }

func (s space) computeMinReserve() int64 { return min(s.TotalSize/8, minReserveSize) }

// computeReserve returns the space that only blocks without payments may use.
func (s space) computeReserve() int64 {
	return max(min(s.getCapacity()/reserveDivisor, maxReserveSize), s.computeMinReserve())
}

// ComputeReserveBound returns the free bytes above which a log of logSize bytes is outside the part
// of its reserve that grows with its capacity.
func ComputeReserveBound(logSize int64) int64 { return min(logSize/(reserveDivisor-1), maxReserveSize) }

// computeBudget leaves half of the capacity for growth of the state and for an outage of the archives.
func (s space) computeBudget() int64 {
	return max(min(s.getCapacity()/2, s.getCapacity()-2*s.computeReserve()), 0)
}

func (s space) computeBlockFileSize() int64 {
	return max(s.computeBudget(), 2*s.computeMinReserve()) / blockFilesPerBudget
}

// computeSpareSize leaves half of the reserve, which neither admitted payments nor their index may use.
func (s space) computeSpareSize() int64 { return s.AvailableSize - s.computeReserve()/2 }

// computeAdmissionQuota returns the size of the payments that one of validatorCount nodes may admit until the next
// measurement. Without it, the retries that accumulate during a pause could exhaust the reserve in one block.
func (s space) computeAdmissionQuota(validatorCount int) int64 {
	return s.computeSpareSize() / int64(ticksUntilCommit*validatorCount)
}

// isLow has a hysteresis of a quarter of the reserve.
func (s space) isLow(wasLow bool) bool {
	reserve := s.computeReserve()
	return s.AvailableSize < reserve || (wasLow && s.AvailableSize < reserve+reserve/4)
}

// hasEmergencySpace leaves the last quarter of the reserve to votes and governance.
func (s space) hasEmergencySpace() bool { return s.AvailableSize >= s.computeReserve()/4 }

// listSpaces expects the volume of the block log first.
func listSpaces(volumes []vfs.Volume, logSize int64) []space {
	spaces := []space{{volumes[0], logSize}}
	for _, volume := range volumes[1:] {
		spaces = append(spaces, space{Volume: volume})
	}
	return spaces
}

// describeLowSpace returns "" unless one of spaces is low.
func describeLowSpace(spaces []space, wasLow bool) string {
	for _, s := range spaces {
		if s.isLow(wasLow) {
			return fmt.Sprintf("a volume of this node has %d bytes available, and %d are reserved for voting", s.AvailableSize, s.computeReserve())
		}
	}
	return ""
}

// CheckSpace returns an error if a node would pause payments on volumes, or is about to. The volume of log is first.
func CheckSpace(log *blocklog.Log, volumes []vfs.Volume) error {
	if reason := describeLowSpace(listSpaces(volumes, sumSizes(log.ListExtents())), true); reason != "" {
		return fmt.Errorf("%s; payments need a quarter more than that reserve", reason)
	}
	return nil
}

// IsFull reports whether volume has too little space to start a node.
func IsFull(volume vfs.Volume) bool {
	return volume.AvailableSize < space{Volume: volume}.computeMinReserve()/4
}
