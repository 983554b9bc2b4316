package loadgen

import (
	"math"
	"math/rand/v2"
)

// Zipf draws index i of count with probability proportional to (i+1)^-exponent,
// exactly and in constant memory, by rejection-inversion. The standard library's
// sampler requires an exponent above 1.
type Zipf struct {
	count     uint64
	exponent  float64
	low, high float64
}

// NewZipf returns the distribution over count indexes. An exponent of 0 is uniform.
func NewZipf(count uint64, exponent float64) Zipf {
	z := Zipf{count: count, exponent: exponent}
	z.low, z.high = z.integrateDensity(1.5)-1, z.integrateDensity(float64(count)+0.5)
	return z
}

func (z Zipf) integrateDensity(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z Zipf) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p((1-z.exponent)*area) / (1 - z.exponent))
}

func (z Zipf) DrawIndex(random *rand.Rand) uint64 {
	if z.exponent == 0 {
		return random.Uint64N(z.count)
	}
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		rank := min(max(math.Round(z.invertIntegral(area)), 1), float64(z.count))
		// The density is convex, so the area around rank exceeds its weight.
		if area >= z.integrateDensity(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank) - 1
		}
	}
}
