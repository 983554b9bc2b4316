package lanes

import "nerova.example/ledger/internal/ledger/release"

// The floors of these limits are sized for full-size blocks.

func (w *window) getBatchUnits() int {
	if release.Fault == "small-blocks" {
		return 8
	}
	return w.getBatchUnitsWithoutFault()
}

func (w *window) getSendLimit(layout *Layout, boost float64) int {
	if release.Fault == "small-blocks" {
		return w.blockLimit * 5 / 4
	}
	return w.getSendLimitWithoutFault(layout, boost)
}
