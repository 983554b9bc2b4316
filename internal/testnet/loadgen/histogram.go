package loadgen

import (
	"encoding/json"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// infiniteJSON stands for an infinite latency in JSON, which has no infinity.
// Unlike null or -1, it fails a script's "p99 <= limit" test.
const infiniteJSON = 1e9

// Milliseconds is a latency, which may be infinite.
type Milliseconds float64

func (m Milliseconds) String() string {
	if math.IsInf(float64(m), 1) {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', -1, 64) + " ms"
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	return json.Marshal(min(float64(m), infiniteJSON))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*float64)(m))
	if *m >= infiniteJSON {
		*m = Milliseconds(math.Inf(1))
	}
	return err
}

// Histogram counts latencies. Merging histograms loses nothing, whereas
// percentiles cannot be merged.
type Histogram struct {
	// Buckets maps an inclusive upper bound in milliseconds to a count.
	Buckets map[int64]uint64 `json:"buckets,omitempty"`
	// Count includes the infinite samples, which are in no bucket.
	Count uint64 `json:"count"`
}

// infiniteLatency is the sample of a transaction without a usable answer.
const infiniteLatency = math.MaxInt64

// addSample rounds up to precisionBits significant bits, so that a percentile
// is never understated.
func (h *Histogram) addSample(latencyMs int64, precisionBits int) {
	h.Count++
	if latencyMs == infiniteLatency {
		return
	}
	latencyMs = max(latencyMs, 0)
	mask := int64(1)<<max(bits.Len64(uint64(latencyMs))-precisionBits, 0) - 1
	addCount(&h.Buckets, (latencyMs+mask)&^mask, 1)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	h.Count += other.Count
	mergeCounts(&h.Buckets, other.Buckets)
}

// Percentiles summarizes a Histogram by the nearest-rank method.
type Percentiles struct {
	P50   Milliseconds `json:"p50"`
	P99   Milliseconds `json:"p99"`
	P999  Milliseconds `json:"p999"`
	Max   Milliseconds `json:"max"`
	Count uint64       `json:"count"`
}

// ComputePercentiles returns zeros for an empty histogram.
func (h *Histogram) ComputePercentiles() Percentiles {
	if h.Count == 0 {
		return Percentiles{}
	}
	bounds := slices.Sorted(maps.Keys(h.Buckets))
	findBound := func(perMille uint64) Milliseconds {
		var count uint64
		for _, bound := range bounds {
			if count += h.Buckets[bound]; count*1000 >= h.Count*perMille {
				return Milliseconds(bound)
			}
		}
		return Milliseconds(math.Inf(1))
	}
	return Percentiles{P50: findBound(500), P99: findBound(990), P999: findBound(999), Max: findBound(1000), Count: h.Count}
}

func addCount[K comparable](counts *map[K]uint64, key K, count uint64) {
	if *counts == nil {
		*counts = map[K]uint64{}
	}
	(*counts)[key] += count
}

func mergeCounts[K comparable](counts *map[K]uint64, other map[K]uint64) {
	for key, count := range other {
		addCount(counts, key, count)
	}
}
