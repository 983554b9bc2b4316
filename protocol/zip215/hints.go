package zip215

import (
	"encoding/binary"
	"slices"
	"sync"

	field "github.com/cloudflare/circl/math/fp25519"
)

// keyHint is the x coordinate of a recently seen key, with either sign. It fills one cache line of the processor.
type keyHint struct {
	key [coordinateSize]byte
	x   field.Elt
}

// keyHintCache saves the square roots of the few accounts that send most payments. It is
// direct-mapped: a miss replaces the slot's entry. Verification trusts it no more than any Hint.
type keyHintCache struct {
	// slots take 8 MiB.
	slots [1 << 17]keyHint
	mutex sync.Mutex
	// preloadSum keeps the compiler from removing the first loop of findRoots.
	preloadSum byte
}

// lookupGroupSize keys share one lock acquisition, and their misses in the processor's cache overlap.
const lookupGroupSize = 64

func (c *keyHintCache) findSlot(key []byte) *keyHint {
	return &c.slots[binary.LittleEndian.Uint32(key)%uint32(len(c.slots))]
}

// findRoots sets xs[i] to the cached x of keys[i], or to zero. A key may be nil.
func (c *keyHintCache) findRoots(keys [][]byte, xs []field.Elt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		if key != nil {
			c.preloadSum += c.findSlot(key).x[0]
		}
	}
	for index, key := range keys {
		if xs[index] = (field.Elt{}); key != nil && c.findSlot(key).key == [coordinateSize]byte(key) {
			xs[index] = c.findSlot(key).x
		}
	}
}

// storeRoots caches xs[i] for each keys[i] that is not nil.
func (c *keyHintCache) storeRoots(keys [][]byte, xs []field.Elt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, key := range keys {
		if key != nil {
			*c.findSlot(key) = keyHint{key: [coordinateSize]byte(key), x: xs[index]}
		}
	}
}

// ComputeHints overwrites the Hint of each check, which must not be nil. It verifies nothing.
func ComputeHints(checks []Check) {
	a := getArithmetic()
	if a == nil {
		a = portableArithmetic
	}
	a.computeHints(checks, a.keyHints)
}

// rootRequest asks for the x coordinate of an encoded point.
type rootRequest struct {
	encoded, x []byte
	// key is nil unless the point is a key.
	key []byte
}

func (a *arithmetic) computeHints(checks []Check, cache *keyHintCache) {
	requests := listRootRequests(checks, cache)
	var xs, ys [rootLaneCount]field.Elt
	var keys [rootLaneCount][]byte
	for group := range slices.Chunk(requests, rootLaneCount) {
		for lane, request := range group {
			ys[lane], _ = splitEncoding(request.encoded)
			keys[lane] = request.key
		}
		a.recoverXs(&xs, ys[:len(group)])
		cache.storeRoots(keys[:len(group)], xs[:])
		for lane, request := range group {
			storeEvenRoot(request.x, &xs[lane])
		}
	}
}

// listRootRequests sets the hints of the cached keys, and returns a request for every other point.
func listRootRequests(checks []Check, cache *keyHintCache) []rootRequest {
	requests := make([]rootRequest, 0, 2*len(checks))
	var keys [lookupGroupSize][]byte
	var xs [lookupGroupSize]field.Elt
	for group := range slices.Chunk(checks, lookupGroupSize) {
		for index := range group {
			keys[index] = group[index].getKey()
		}
		cache.findRoots(keys[:len(group)], xs[:])
		for index := range group {
			check := &group[index]
			requests = append(requests, rootRequest{encoded: check.getCommitment(), x: check.Hint[:coordinateSize]})
			if isPresent(xs[index][:]) {
				storeEvenRoot(check.Hint[coordinateSize:], &xs[index])
			} else {
				requests = append(requests, rootRequest{encoded: keys[index], x: check.Hint[coordinateSize:], key: keys[index]})
			}
		}
	}
	return requests
}

// storeEvenRoot stores x or -x. The even root is the same on every processor, which keeps simulations reproducible.
func storeEvenRoot(hint []byte, x *field.Elt) {
	if field.Modp(x); x[0]&1 == 1 {
		field.Neg(x, x)
		field.Modp(x)
	}
	copy(hint, x[:])
}
