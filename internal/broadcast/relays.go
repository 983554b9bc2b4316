package broadcast

import (
	"math/rand/v2"
	"slices"
)

// SelectRelays samples distinct relays from live for a segment of size bytes
// and returns them with the number of shards that recover the segment.
func SelectRelays(live []uint16, seed uint64, size int) (relays []uint16, dataShardCount int) {
	relayCount, dataShardCount := 24, 10
	if size <= 64<<10 {
		relayCount, dataShardCount = 10, 3
	}
	if len(live) <= relayCount {
		relayCount, dataShardCount = len(live), min(dataShardCount, (len(live)+1)/2)
	}
	candidates := slices.Clone(live)
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	return candidates[:relayCount:relayCount], dataShardCount
}
