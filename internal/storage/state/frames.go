package state

import (
	"runtime"
	"unsafe"

	"nerova.example/ledger/internal/platform/offheap"
	"nerova.example/ledger/internal/platform/vfs"
)

const (
	// chunkSize bytes are mapped at once. Linux aligns them for huge pages.
	chunkSize       = 16 * offheap.HugePageSize
	frameHeaderSize = int(unsafe.Sizeof(frameHeader{}))
)

// frameID is a frame's index plus one, so that zero is no frame.
type frameID uint32

// frameHeader must have no pointers, because the garbage collector does not scan it.
type frameHeader struct {
	key cacheKey
	// next continues the frame's hash chain.
	next                     frameID
	pinCount                 int32
	contentsSize, hashesSize uint16
	// remainingSweepCount is the number of times that the clock hand passes the frame before it evicts it.
	remainingSweepCount uint8
	// isChanged is set once a commit has changed the leaf in this frame.
	isIndexed, isChanged bool
}

// frameChunk is the memory of consecutive frames: all pages, which are aligned for
// direct I/O, then all hashes, then all headers.
type frameChunk struct {
	headers []frameHeader
	memory  []byte
	// cleanup unmaps the memory of a store that is dropped without Close. It is nil
	// if the memory is on the heap.
	cleanup *runtime.Cleanup
}

// frameTable holds the memory of a cache.
type frameTable struct {
	maxHashesSize  int
	chunks         []frameChunk
	framesPerChunk frameID
	capacity       int
}

func (t *frameTable) getHeader(id frameID) *frameHeader {
	return &t.chunks[(id-1)/t.framesPerChunk].headers[(id-1)%t.framesPerChunk]
}

func (t *frameTable) getBuffers(id frameID) (page, hashes []byte) {
	chunk, index := &t.chunks[(id-1)/t.framesPerChunk], int((id-1)%t.framesPerChunk)
	return chunk.memory[index*pageSize:][:pageSize:pageSize],
		chunk.memory[len(chunk.headers)*pageSize+index*t.maxHashesSize:][:0:t.maxHashesSize]
}

// getNode returns the node in a frame that has been indexed.
func (t *frameTable) getNode(id frameID) node {
	header := t.getHeader(id)
	page, hashes := t.getBuffers(id)
	return node{contents: page[pageHeaderSize:][:header.contentsSize], hashes: hashes[:header.hashesSize]}
}

// addChunk adds frames toward maxCount. If it cannot, the cache evicts earlier.
func (t *frameTable) addChunk(maxCount int) (isAdded bool) {
	buffersSize := pageSize + t.maxHashesSize
	frameCount := min(maxCount, chunkSize/(buffersSize+frameHeaderSize))
	if t.capacity >= maxCount || t.capacity > 0 && frameCount != int(t.framesPerChunk) {
		return false
	}
	var chunk frameChunk
	if size := frameCount * (buffersSize + frameHeaderSize); size <= offheap.HugePageSize {
		chunk.memory = vfs.NewAlignedBuffer(size) // The race detector observes the small caches of tests.
	} else if memory, err := offheap.Map(chunkSize); err == nil {
		chunk.memory, chunk.cleanup = memory, new(runtime.AddCleanup(t, offheap.Unmap, memory))
		if t.capacity == 0 { // A state of a few pages does not occupy huge ones.
			memory = memory[offheap.HugePageSize : chunkSize*3/4]
		}
		offheap.AdviseHugePages(memory)
	} else {
		return false
	}
	chunk.headers = unsafe.Slice((*frameHeader)(unsafe.Pointer(&chunk.memory[frameCount*buffersSize])), frameCount)
	t.chunks, t.framesPerChunk, t.capacity = append(t.chunks, chunk), frameID(frameCount), t.capacity+frameCount
	return true
}

func (t *frameTable) freeChunks() {
	for _, chunk := range t.chunks {
		if chunk.cleanup != nil {
			chunk.cleanup.Stop()
			offheap.Unmap(chunk.memory)
		}
	}
	t.chunks, t.capacity = nil, 0
}
