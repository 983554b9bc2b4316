package breakdown

import (
	"math"
	"slices"
)

// Stage says when half, 90% and the last of the validators had finished a stage
// of a height, in milliseconds from its cutoff. Each is the median over the heights.
type Stage struct {
	Name     string  `json:"name"`
	HalfMs   float64 `json:"half_ms"`
	NinetyMs float64 `json:"p90_ms"`
	LastMs   float64 `json:"last_ms"`
}

// computeQuantile uses the nearest rank, and returns 0 without values. It sorts values.
func computeQuantile(values []float64, quantile float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[computeRank(len(values), quantile)-1]
}

// computeRank returns the least number of count values that make up quantile, at least 1.
func computeRank(count int, quantile float64) int {
	return max(int(math.Ceil(float64(count)*quantile-1e-9)), 1)
}

// stageSpreads holds, for each point, one value of each height.
type stageSpreads [pointCount]struct{ halfMs, ninetyMs, lastMs []float64 }

// addHeight takes the path of each validator.
func (s *stageSpreads) addHeight(paths [][pointCount]float64) {
	if len(paths) == 0 {
		return
	}
	timesMs := make([]float64, len(paths))
	for at := pointProposal; at < pointCount; at++ {
		for position, path := range paths {
			timesMs[position] = path[at]
		}
		spread := &s[at]
		spread.halfMs = append(spread.halfMs, computeQuantile(timesMs, 0.5))
		spread.ninetyMs = append(spread.ninetyMs, computeQuantile(timesMs, 0.9))
		spread.lastMs = append(spread.lastMs, computeQuantile(timesMs, 1))
	}
}

func (s *stageSpreads) listMedians() (stages []Stage) {
	computeMedian := func(values []float64) float64 { return roundMs(computeQuantile(values, 0.5)) }
	for at := pointProposal; at < pointCount; at++ {
		stages = append(stages, Stage{stageNames[at], computeMedian(s[at].halfMs), computeMedian(s[at].ninetyMs), computeMedian(s[at].lastMs)})
	}
	return stages
}
