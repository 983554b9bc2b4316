package memfs

import (
	"reflect"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
)

// EnableDirectIO implements vfs.DirectFile. Unaligned transfers then fail as on Linux.
func (f *file) EnableDirectIO() { f.isDirect.Store(true) }

func (f *file) isMisaligned(buffer []byte, offset int64) bool {
	return f.isDirect.Load() && (reflect.ValueOf(buffer).Pointer()|uintptr(len(buffer))|uintptr(offset))%vfs.DirectAlignment != 0
}

// TransferAsynchronously implements vfs.DirectFile. It completes the last request
// first, so a failure leaves other requests undone than in a synchronous batch.
func (f *file) TransferAsynchronously(requests []vfs.Request, isWrite bool) (isComplete bool) {
	transfer := f.ReadAt
	if isWrite {
		transfer = f.WriteAt
	}
	if !f.isDirect.Load() {
		return false
	}
	for _, request := range slices.Backward(requests) {
		if _, err := transfer(request.Buffer, request.Offset); err != nil {
			return false
		}
	}
	return true
}
