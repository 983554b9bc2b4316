package state

const cacheLineSize = 64

// preloader stands in for the prefetch instruction that Go lacks. A CPU cache miss
// takes 300 to 500 ns on a virtual machine, but the processor overlaps dozens of
// them in a short loop whose loads are independent.
type preloader struct {
	// sum keeps the compiler from removing the loads.
	sum byte
}

func (p *preloader) preloadValue(value byte) { p.sum += value }

func (p *preloader) preloadBytes(data []byte) {
	sum := p.sum
	for offset := 0; offset < len(data); offset += cacheLineSize {
		sum += data[offset]
	}
	p.sum = sum
}
