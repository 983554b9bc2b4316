package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"unsafe"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// A branch on disk is a base page and up to maxOverlayCount overlays, each of which
// replaces some children. The overlays of many branches share a page, so changing one
// child writes about a tenth of a page. A reference names the page of the last overlay,
// which names the other pages. journal/branch-overlays.md has the alternatives.
const (
	maxOverlayCount = 2
	maxOverlaySize  = pageSize / 2
	// overlayPageMarker starts a page of overlays, where a branch has its child count.
	overlayPageMarker = 0
	// overlayHeaderSize covers the ID and the size of an overlay.
	overlayHeaderSize = 4 + 2
	// unchanged is the kept size of a child that an overlay does not replace.
	unchanged = math.MaxUint8
	// branchLayoutSize is a multiple of the size of a CPU cache line.
	branchLayoutSize = (int(unsafe.Sizeof(branchLayout{})) + cacheLineSize - 1) &^ (cacheLineSize - 1)
)

var errInvalidOverlay = errors.New("overlay does not apply to the branch")

// keptSizes holds for each child how many bytes of its previous delta it keeps, or
// unchanged. A child that keeps any also keeps its page.
type keptSizes [maxChildCount]uint8

var noChanges = keptSizes(bytes.Repeat([]byte{unchanged}, maxChildCount))

// overlayInfo locates an overlay, and tells enough about it to merge it without reading it.
type overlayInfo struct {
	// id starts the hash that the overlay gives its branch. It is unique within the page.
	page, id uint32
	kept     keptSizes
}

// branchLayout lists the parts of a stored branch, oldest first. It has no pointers.
type branchLayout struct {
	basePage, overlayCount uint32
	overlays               [maxOverlayCount]overlayInfo
}

// getLayout returns the memory after the top hashes of a branch that pinEmpty has provided.
func (n *node) getLayout() *branchLayout {
	return (*branchLayout)(unsafe.Pointer(&n.hashes[topHashesSize : topHashesSize+branchLayoutSize][0]))
}

func getOverlayID(hash *protocol.Hash) uint32 { return binary.BigEndian.Uint32(hash[:]) }

// comparisonGroupSize children are compared at once, because most are equal.
const comparisonGroupSize = 8

// compareChildren describes the overlay that turns previous into next, which has the same fork depths.
func compareChildren(previous, next *node) keptSizes {
	kept, childCount := noChanges, next.countChildren()
	previousOffset, nextOffset := previous.locateDelta(0), next.locateDelta(0)
	previousSizes, nextSizes := previous.getDeltaSizes(), next.getDeltaSizes()
	for start := 0; start < childCount; start += comparisonGroupSize {
		group, size := childRange{start, min(start+comparisonGroupSize, childCount)}, 0
		for _, deltaSize := range nextSizes[start:group.end] {
			size += int(deltaSize)
		}
		if bytes.Equal(previous.getReferences(group), next.getReferences(group)) && bytes.Equal(previousSizes[start:group.end], nextSizes[start:group.end]) &&
			bytes.Equal(previous.contents[previousOffset:][:size], next.contents[nextOffset:][:size]) {
			previousOffset, nextOffset = previousOffset+size, nextOffset+size
			continue
		}
		for index := start; index < group.end; index++ {
			previousDelta, nextDelta := previous.contents[previousOffset:][:previousSizes[index]], next.contents[nextOffset:][:nextSizes[index]]
			previousOffset, nextOffset = previousOffset+len(previousDelta), nextOffset+len(nextDelta)
			kept[index] = compareChild(previous.getReference(index), next.getReference(index), previousDelta, nextDelta)
		}
	}
	return kept
}

func compareChild(previous, next *encodedReference, previousDelta, nextDelta []byte) (keptSize uint8) {
	switch {
	case *previous == *next && bytes.Equal(previousDelta, nextDelta):
		return unchanged
	case bytes.Equal(previous[pageOffset:], next[pageOffset:]) && bytes.HasPrefix(nextDelta, previousDelta):
		return uint8(min(len(previousDelta), unchanged-1))
	}
	return 0
}

// addOverlay records the change that kept describes, and returns the overlay that
// stores it. It returns nil if the whole branch should be written instead.
//
// Each overlay is rewritten with the new change until it is ratio times as large as
// what is added to it. That ratio minimizes the bytes written per change.
func (l *branchLayout) addOverlay(buffer []byte, branch *node, id uint32, kept keptSizes) []byte {
	changeSize := float64(len(l.appendOverlay(buffer, 0, branch, id, &kept)))
	ratio := math.Cbrt(2 * pageSize / changeSize)
	maxSizes := [maxOverlayCount]float64{changeSize * ratio * ratio, changeSize * ratio}
	for index := min(int(l.overlayCount), maxOverlayCount-1); index >= 0; index-- {
		if index < int(l.overlayCount) {
			for childIndex, size := range &l.overlays[index].kept {
				kept[childIndex] = min(kept[childIndex], size)
			}
		}
		if overlay := l.appendOverlay(buffer, index, branch, id, &kept); len(overlay) <= min(int(maxSizes[index]), maxOverlaySize) {
			l.overlays[index], l.overlayCount = overlayInfo{id: id, kept: kept}, uint32(index)+1
			return overlay
		}
	}
	return nil
}

// appendOverlay encodes into w, which is empty, the overlay that follows the first olderCount of l.
func (l *branchLayout) appendOverlay(w codec.Writer, olderCount int, branch *node, id uint32, kept *keptSizes) []byte {
	w.Uint32(id)
	w.Uint16(0)
	w.Uint32(l.basePage)
	w.Uint8(uint8(olderCount))
	for index := range olderCount {
		w.Uint32(l.overlays[index].page)
		w.Uint32(l.overlays[index].id)
	}
	deltas := branch.contents[branch.locateDelta(0):]
	for index, deltaSize := range branch.getDeltaSizes() {
		if keptSize := kept[index]; keptSize != unchanged {
			w = append(w, uint8(index), keptSize, deltaSize)
			w.Fixed(getReplacedPart(branch.getReference(index), keptSize))
			w.Fixed(deltas[keptSize:deltaSize])
		}
		deltas = deltas[deltaSize:]
	}
	binary.BigEndian.PutUint16(w[4:], uint16(len(w)-overlayHeaderSize))
	return w
}

func getReplacedPart(encoded *encodedReference, keptSize uint8) []byte {
	if keptSize > 0 {
		return encoded[:protocol.HashSize]
	}
	return encoded[:]
}

func isOverlayPage(contents []byte) bool {
	return len(contents) > 0 && contents[0] == overlayPageMarker
}

// findOverlay returns what follows the header of an overlay in the contents of a page, or nil.
func findOverlay(contents []byte, id uint32) []byte {
	if !isOverlayPage(contents) {
		return nil
	}
	for overlays := contents[1:]; len(overlays) >= overlayHeaderSize; {
		end := min(overlayHeaderSize+int(binary.BigEndian.Uint16(overlays[4:])), len(overlays))
		if binary.BigEndian.Uint32(overlays) == id {
			return overlays[overlayHeaderSize:end]
		}
		overlays = overlays[end:]
	}
	return nil
}

// readOlderParts decodes the start of a result of findOverlay.
func readOlderParts(r *codec.Reader) (layout branchLayout) {
	if layout.basePage, layout.overlayCount = r.Uint32(), uint32(r.Uint8()); layout.overlayCount >= maxOverlayCount {
		r.Failf("overlay follows %d others, expected fewer than %d", layout.overlayCount, maxOverlayCount)
		return branchLayout{}
	}
	for index := range layout.overlayCount {
		layout.overlays[index] = overlayInfo{page: r.Uint32(), id: r.Uint32()}
	}
	return layout
}

// applyOverlay changes a valid branch in place. The overlay may be corrupt.
func (n *node) applyOverlay(overlay []byte, kept *keptSizes) error {
	r := codec.NewReader(overlay)
	readOlderParts(r)
	var buffer [maxBranchSize]byte
	start := n.locateDelta(0)
	previousDeltas, deltas := n.contents[start:], buffer[:0]
	for index, previousSize := range n.getDeltaSizes() {
		keptSize, addedSize := previousSize, 0
		if kept[index] = unchanged; r.Len() > 0 && int(overlay[len(overlay)-r.Len()]) == index {
			r.Uint8()
			keptSize, n.getDeltaSizes()[index] = r.Uint8(), r.Uint8()
			kept[index], addedSize = keptSize, int(n.getDeltaSizes()[index])-int(keptSize)
			r.Fill(getReplacedPart(n.getReference(index), keptSize))
		}
		if keptSize > previousSize || addedSize < 0 {
			return errInvalidOverlay
		}
		deltas, previousDeltas = append(append(deltas, previousDeltas[:keptSize]...), r.Fixed(addedSize)...), previousDeltas[previousSize:]
	}
	if r.Finish() != nil || start+len(deltas) > maxBranchSize {
		return errInvalidOverlay
	}
	n.contents = append(n.contents[:start], deltas...)
	return nil
}
