package zip215

import (
	"bytes"

	field "github.com/cloudflare/circl/math/fp25519"
)

// Hint holds the x coordinates of R and of the key, each with either sign. It is
// untrusted: it affects the cost of a verification and never its result.
type Hint [2 * coordinateSize]byte

// getCommitmentX returns nil if h is nil.
func (h *Hint) getCommitmentX() []byte {
	if h == nil {
		return nil
	}
	return h[:coordinateSize]
}

// getKeyX returns nil if h is nil.
func (h *Hint) getKeyX() []byte {
	if h == nil {
		return nil
	}
	return h[coordinateSize:]
}

// negatedBasePoint has y = 4/5 and an odd x.
var negatedBasePoint = func() (point affinePoint) {
	y := computeRatio(4, 5)
	point.setCoordinates(recoverX(&y), &y, 1)
	return point
}()

// pointDecoder decodes points under the ZIP-215 rules, and computes their square roots in groups.
// The arithmetic only proposes an x, like a hint. So the same code accepts and rejects a point on every processor.
type pointDecoder struct {
	arithmetic *arithmetic
	xs, ys     [rootLaneCount]field.Elt
	signs      [rootLaneCount]byte
	targets    [rootLaneCount]*term
	// keys is nil for a pending point that is not a key.
	keys         [rootLaneCount][]byte
	pendingCount int
}

var zeroCoordinate [coordinateSize]byte

// isPresent is false for nil and for zeros, which stand for a missing hint.
func isPresent(hint []byte) bool { return hint != nil && !bytes.Equal(hint, zeroCoordinate[:]) }

// addPoint sets the point of target and isDecoded, at the latest in decodePending. If hint is
// the point's x or -x, no square root is computed.
func (d *pointDecoder) addPoint(target *term, encoded, hint []byte) {
	d.addEncoding(target, encoded, hint, nil)
}

// addKey is addPoint that caches the square root if it computes one.
func (d *pointDecoder) addKey(target *term, key, hint []byte) { d.addEncoding(target, key, hint, key) }

func (d *pointDecoder) addEncoding(target *term, encoded, hint, key []byte) {
	y, sign := splitEncoding(encoded)
	if target.isDecoded = isPresent(hint) && target.point.setCoordinates(field.Elt(hint), &y, sign); target.isDecoded {
		return
	}
	d.targets[d.pendingCount], d.keys[d.pendingCount], d.ys[d.pendingCount], d.signs[d.pendingCount] = target, key, y, sign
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
	d.arithmetic.keyHints.storeRoots(d.keys[:d.pendingCount], d.xs[:])
	d.pendingCount = 0
}
