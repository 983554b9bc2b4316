package state

import "nerova.example/ledger/internal/platform/prefetch"

const cacheLineSize = 64

// preloader overlaps CPU cache misses, each of which takes 300 to 500 ns on a virtual
// machine. The processor runs dozens of them at once in a short loop of independent loads.
type preloader struct {
	// sum keeps the compiler from removing the loads.
	sum byte
}

func (p *preloader) preloadValue(value byte) { p.sum += value }

func (*preloader) preloadBytes(data []byte) { prefetch.Bytes(data) }
