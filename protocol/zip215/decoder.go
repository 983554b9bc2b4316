package zip215

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	field "github.com/cloudflare/circl/math/fp25519"
)

// Hint holds the x coordinates of R and of the key, each with either sign. It is
// untrusted: it affects the cost of a verification and never its result.
type Hint [2 * coordinateSize]byte

// negatedBasePoint has y = 4/5 and an odd x.
var negatedBasePoint = func() (point affinePoint) {
	y := computeRatio(4, 5)
	point.setCoordinates(recoverX(&y), &y, 1)
	return point
}()

// pointDecoder decodes points under the ZIP-215 rules, and computes their square roots in groups.
// The arithmetic only proposes an x, like a hint. So the same code accepts and rejects a point on every processor.
type pointDecoder struct {
	arithmetic   *arithmetic
	xs, ys       [rootLaneCount]field.Elt
	signs        [rootLaneCount]byte
	targets      [rootLaneCount]*term
	pendingCount int
}

var zeroCoordinate [coordinateSize]byte

// addPoint sets the point of target and isDecoded, at the latest in decodePending. If hint is
// the point's x or -x, no square root is computed.
func (d *pointDecoder) addPoint(target *term, encoded, hint []byte) {
	y, sign := splitEncoding(encoded)
	// Zeros stand for a missing hint.
	if target.isDecoded = hint != nil && !bytes.Equal(hint, zeroCoordinate[:]) && target.point.setCoordinates(field.Elt(hint), &y, sign); target.isDecoded {
		return
	}
	d.targets[d.pendingCount], d.ys[d.pendingCount], d.signs[d.pendingCount] = target, y, sign
	if d.pendingCount++; d.pendingCount == rootLaneCount {
		d.decodePending()
	}
}

func (d *pointDecoder) decodePending() {
	if d.pendingCount == 0 {
		return
	}
	d.arithmetic.recoverXs(&d.xs, d.ys[:d.pendingCount])
	for lane, target := range d.targets[:d.pendingCount] {
		y, sign := &d.ys[lane], d.signs[lane]
		target.isDecoded = target.point.setCoordinates(d.xs[lane], y, sign) ||
			(d.arithmetic.usesVectors() && target.point.setCoordinates(recoverX(y), y, sign))
	}
	d.pendingCount = 0
}

// ComputeHints overwrites the Hint of each check, which must not be nil. It verifies nothing.
func ComputeHints(checks []Check) {
	a := getArithmetic()
	if a == nil {
		a = portableArithmetic
	}
	a.computeHints(checks, &recentKeyHints)
}

// keyHint is the x coordinate of a recently seen key. Few accounts send most payments.
type keyHint struct{ key, x [coordinateSize]byte }

// keyHintCache is direct-mapped: a miss replaces the slot's entry.
type keyHintCache [1 << 14]atomic.Pointer[keyHint]

var recentKeyHints keyHintCache

func (c *keyHintCache) findSlot(key []byte) *atomic.Pointer[keyHint] {
	return &c[int(binary.LittleEndian.Uint16(key))%len(c)]
}

// rootRequest asks for the x coordinate of an encoded point.
type rootRequest struct {
	encoded, x []byte
	isKey      bool
}

func (a *arithmetic) computeHints(checks []Check, cache *keyHintCache) {
	requests := make([]rootRequest, 0, 2*len(checks))
	for index := range checks {
		check := &checks[index]
		requests = append(requests, rootRequest{encoded: check.getCommitment(), x: check.Hint[:coordinateSize]})
		if cached := cache.findSlot(check.getKey()).Load(); cached != nil && cached.key == [coordinateSize]byte(check.getKey()) {
			copy(check.Hint[coordinateSize:], cached.x[:])
		} else {
			requests = append(requests, rootRequest{encoded: check.getKey(), x: check.Hint[coordinateSize:], isKey: true})
		}
	}
	var xs, ys [rootLaneCount]field.Elt
	for group := range slices.Chunk(requests, rootLaneCount) {
		for lane, request := range group {
			ys[lane], _ = splitEncoding(request.encoded)
		}
		a.recoverXs(&xs, ys[:len(group)])
		for lane, request := range group {
			// The even root is the same on every processor, which keeps simulations reproducible.
			x := &xs[lane]
			if field.Modp(x); x[0]&1 == 1 {
				field.Neg(x, x)
				field.Modp(x)
			}
			if copy(request.x, x[:]); request.isKey {
				cache.findSlot(request.encoded).Store(&keyHint{key: [coordinateSize]byte(request.encoded), x: *x})
			}
		}
	}
}
