package election

import (
	"math"
	"slices"
)

// OpenEnd is the EndHeight of a suspension whose EndMs no block has reached.
const OpenEnd uint64 = math.MaxUint64

// Moment is a block in execution.
type Moment struct {
	Height uint64
	// TimeMs is the time of its parent.
	TimeMs          uint64
	BlockIntervalMs uint64
}

// EstimateTimeMs returns the time of the block at height if blocks follow the interval, and at least 1.
func (m Moment) EstimateTimeMs(height uint64) uint64 {
	if height >= m.Height {
		return m.TimeMs + (height-m.Height+1)*m.BlockIntervalMs
	}
	return max(1, m.TimeMs-min(m.TimeMs, (m.Height-1-height)*m.BlockIntervalMs))
}

func (r SuspensionRules) countsTime() bool { return r.MinTurnMs != 0 }

// ConvertToTime returns record, which counts heights and may be nil, with the same durations in block time.
// The suspensions keep their order of precedence and, for the next StartDelay heights, their effect.
func (r SuspensionRules) ConvertToTime(record *Record, now Moment) *Record {
	if record == nil {
		return nil
	}
	converted := &Record{Suspensions: slices.Clone(record.Suspensions), Reports: slices.Clone(record.Reports)}
	for index := range converted.Suspensions {
		suspension := &converted.Suspensions[index]
		suspension.EndMs = now.EstimateTimeMs(suspension.EndHeight)
		if suspension.EndHeight > now.Height+r.StartDelay {
			suspension.EndHeight = OpenEnd
		}
	}
	for index := range converted.Reports {
		converted.Reports[index].ExpiryMs = now.EstimateTimeMs(converted.Reports[index].Height + r.ReportWindow - 1)
	}
	return converted
}

// EndSuspensions gives an end height to the suspensions whose time the block at height has reached. That height is
// StartDelay ahead, because validators already rely on the rankings before it. Without a change it returns record, which may be nil.
func (r SuspensionRules) EndSuspensions(record *Record, height, timeMs uint64) *Record {
	isEnding := func(suspension Suspension) bool { return suspension.EndHeight == OpenEnd && timeMs >= suspension.EndMs }
	if record == nil || !slices.ContainsFunc(record.Suspensions, isEnding) {
		return record
	}
	ended := &Record{Suspensions: slices.Clone(record.Suspensions), Reports: record.Reports}
	for index, suspension := range ended.Suspensions {
		if isEnding(suspension) {
			ended.Suspensions[index].EndHeight = height + r.StartDelay
		}
	}
	return ended
}

// EstimateEnd returns the first height after s and its time. Whichever of the two s lacks follows from the block interval.
func (s Suspension) EstimateEnd(now Moment) (height, timeMs uint64) {
	if s.EndHeight != OpenEnd {
		return s.EndHeight, now.EstimateTimeMs(s.EndHeight)
	}
	return now.Height + (s.EndMs-min(s.EndMs, now.TimeMs))/now.BlockIntervalMs, s.EndMs
}
