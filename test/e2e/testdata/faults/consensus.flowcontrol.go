package flowcontrol

import "nerova.example/ledger/internal/ledger/release"

func (c *Controller) GetCapacity() int {
	if release.Fault == "small-blocks" {
		return 25
	}
	return c.GetCapacityWithoutFault()
}

// computeAdmissionLimit has a floor, which is sized for full-size blocks.
func (c *Controller) computeAdmissionLimit() int {
	if release.Fault == "small-blocks" {
		return min(c.computeAdmissionLimitWithoutFault(), minQueueShares*c.GetCapacity())
	}
	return c.computeAdmissionLimitWithoutFault()
}
