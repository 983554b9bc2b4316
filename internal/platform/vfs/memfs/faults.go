package memfs

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
)

// Unlimited removes the limit of FailAfter or SetCapacity.
const Unlimited = -1

const sectorSize = 512

// ErrInjected is the cause of the failures that FailAfter schedules.
var ErrInjected = errors.New("injected I/O error")

// FailAfter lets operationCount more mutating operations (create, write, truncate, sync, rename,
// remove) succeed. All later ones fail with ErrInjected and have no effect, until Kill, Crash or
// the next FailAfter. Followed by Crash, it simulates a power loss at that operation.
func (fs *FS) FailAfter(operationCount int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.failureStart = Unlimited
	if operationCount != Unlimited {
		fs.failureStart = fs.operationCount + operationCount
	}
}

// OperationCount returns the number of mutating operations so far, without injected failures.
func (fs *FS) OperationCount() int {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.operationCount
}

// SyncCount returns the number of successful syncs of files and directories so far.
func (fs *FS) SyncCount() int {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.syncCount
}

// AccessCount returns the number of all calls on the file system and its files, including reads.
func (fs *FS) AccessCount() int {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.accessCount
}

func (fs *FS) countOperation() error {
	if fs.operationCount == fs.failureStart {
		return ErrInjected
	}
	fs.operationCount++
	return nil
}

// SetCapacity limits the total size of all files in bytes. A write beyond it stores the bytes that
// fit and fails with syscall.ENOSPC.
func (fs *FS) SetCapacity(capacity int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.capacity = capacity
}

// UsedSize returns the total size of all files in bytes.
func (fs *FS) UsedSize() int64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.root.computeTotalSize()
}

func (n *inode) computeTotalSize() int64 {
	size := int64(len(n.data))
	for _, child := range n.entries {
		size += child.computeTotalSize()
	}
	return size
}

func (fs *FS) computeMaxSize(file *inode) int64 {
	if fs.capacity == Unlimited {
		return math.MaxInt64
	}
	return int64(len(file.data)) + max(fs.capacity-fs.root.computeTotalSize(), 0)
}

// Kill simulates the end of the process: it closes all files, releases all locks and cancels
// FailAfter. Unsynced changes stay visible, and a later Crash can still lose them.
func (fs *FS) Kill() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.endProcess()
}

func (fs *FS) endProcess() {
	fs.generation++
	fs.failureStart = Unlimited
	clear(fs.locks)
}

// Crash simulates a power loss: Kill, and each unsynced operation is independently kept, dropped
// or torn, as determined by seed. Seed 0 drops all of them.
func (fs *FS) Crash(seed uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.endProcess()
	var random *rand.Rand
	if seed != 0 {
		random = rand.New(rand.NewPCG(seed, 0))
	}
	for _, operation := range fs.unsyncedLinks {
		if random != nil && random.IntN(2) == 0 {
			for _, entry := range operation {
				entry.applyTo(entry.directory.durableEntries)
			}
		}
	}
	fs.unsyncedLinks = nil
	fs.root.applyCrash(random)
}

func (n *inode) applyCrash(random *rand.Rand) {
	n.entries = maps.Clone(n.durableEntries)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].applyCrash(random)
	}
	writtenData := make([][]byte, len(n.unsyncedWrites))
	for index, write := range slices.Backward(n.unsyncedWrites) {
		writtenData[index] = n.cloneRange(write.offset, write.offset+write.length)
		n.resize(write.oldSize)
		n.storeData(write.oldData, write.offset)
	}
	for index, write := range n.unsyncedWrites {
		switch {
		case random == nil || random.IntN(3) == 0: // Dropped.
		case write.isTruncation:
			n.resize(write.offset)
		default:
			n.storeTornData(writtenData[index], write.offset, random)
		}
	}
	n.unsyncedWrites = nil
}

// storeTornData stores all of data, a prefix of any length, or a subset of its sectors.
func (n *inode) storeTornData(data []byte, offset int, random *rand.Rand) {
	switch random.IntN(3) {
	case 0:
		n.storeData(data, offset)
	case 1:
		n.storeData(data[:random.IntN(len(data)+1)], offset)
	default:
		for len(data) > 0 {
			length := min(len(data), sectorSize-offset%sectorSize)
			n.resize(max(len(n.data), offset+length))
			if random.IntN(2) == 0 {
				n.storeData(data[:length], offset)
			}
			data, offset = data[length:], offset+length
		}
	}
}

// Clone returns an independent, fully durable copy of the visible contents, like a backup.
func (fs *FS) Clone() *FS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	clone := New()
	clone.root = fs.root.clone()
	return clone
}

func (n *inode) clone() *inode {
	entries := maps.Clone(n.entries)
	for name, child := range entries {
		entries[name] = child.clone()
	}
	return &inode{entries: entries, durableEntries: maps.Clone(entries), data: slices.Clone(n.data)}
}

// CloneDurable returns an independent copy of what Crash(0) would leave.
func (fs *FS) CloneDurable() *FS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	clone := New()
	clone.root = fs.root.cloneDurableEntries()
	clone.root.applyCrash(nil)
	return clone
}

func (n *inode) cloneDurableEntries() *inode {
	entries := maps.Clone(n.durableEntries)
	for name, child := range entries {
		entries[name] = child.cloneDurableEntries()
	}
	return &inode{durableEntries: entries, data: slices.Clone(n.data), unsyncedWrites: n.unsyncedWrites, number: n.number, hasPreallocation: n.hasPreallocation}
}

// FlipBit inverts one stored bit of the file at path, like a media error.
func (fs *FS) FlipBit(path string, bitIndex int64) error {
	return fs.runLocked("flip bit", path, func() error {
		entry, err := fs.resolvePath(path)
		if err != nil || entry.target == nil {
			return syscall.ENOENT
		}
		if bitIndex < 0 || bitIndex/8 >= int64(len(entry.target.data)) {
			return syscall.EINVAL
		}
		entry.target.data[bitIndex/8] ^= 1 << (bitIndex % 8)
		return nil
	})
}
