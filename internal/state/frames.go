package state

import (
	"runtime"

	"nerova.example/ledger/internal/offheap"
	"nerova.example/ledger/internal/vfs"
)

// chunkFrameCount frames are mapped at once: 32 MiB of pages and their hashes.
const chunkFrameCount = 8192

// frameID is a frame's index plus one, so that zero is no frame.
type frameID uint32

// frameHeader has no pointers, so the garbage collector does not scan it.
type frameHeader struct {
	key cacheKey
	// next continues the frame's hash chain.
	next                     frameID
	pinCount                 int32
	contentsSize, hashesSize uint16
	isIndexed, isRecent      bool
}

// frameChunk is the memory of consecutive frames: all pages, which are aligned for
// direct I/O, and then all hashes.
type frameChunk struct {
	headers []frameHeader
	memory  []byte
	// cleanup unmaps the memory of a store that is dropped without Close. It is nil
	// if the memory is on the heap.
	cleanup *runtime.Cleanup
}

// frameTable holds the memory of a cache.
type frameTable struct {
	maxHashesSize int
	chunks        []frameChunk
	capacity      int
}

func (t *frameTable) getHeader(id frameID) *frameHeader {
	return &t.chunks[(id-1)/chunkFrameCount].headers[(id-1)%chunkFrameCount]
}

func (t *frameTable) getBuffers(id frameID) (page, hashes []byte) {
	chunk, index := &t.chunks[(id-1)/chunkFrameCount], int(id-1)%chunkFrameCount
	return chunk.memory[index*pageSize:][:pageSize:pageSize],
		chunk.memory[len(chunk.headers)*pageSize+index*t.maxHashesSize:][:0:t.maxHashesSize]
}

// addChunk adds frames toward maxCount and returns their memory, or nil if it adds none.
func (t *frameTable) addChunk(maxCount int) []byte {
	if t.capacity >= maxCount || t.capacity%chunkFrameCount != 0 {
		return nil
	}
	var chunk frameChunk
	if frameSize := pageSize + t.maxHashesSize; maxCount*frameSize <= offheap.HugePageSize {
		// The small caches of tests stay where the race detector observes them.
		chunk = frameChunk{headers: make([]frameHeader, maxCount), memory: vfs.NewAlignedBuffer(maxCount * frameSize)}
	} else if memory, err := offheap.Map(chunkFrameCount * frameSize); err == nil {
		chunk = frameChunk{headers: make([]frameHeader, chunkFrameCount), memory: memory}
		chunk.cleanup = new(runtime.AddCleanup(&chunk.headers[0], offheap.Unmap, memory))
		if t.capacity == 0 { // A state of a few pages does not occupy huge ones.
			memory = memory[offheap.HugePageSize : chunkFrameCount*pageSize]
		}
		offheap.AdviseHugePages(memory)
	} else {
		return nil // The cache evicts earlier.
	}
	t.chunks, t.capacity = append(t.chunks, chunk), t.capacity+len(chunk.headers)
	return chunk.memory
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
