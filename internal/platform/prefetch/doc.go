// Package prefetch asks the processor to load memory into its caches. A miss takes
// hundreds of nanoseconds on a virtual machine, and unlike a load, a prefetch does
// not hold up the instructions after it.
package prefetch

import "unsafe"

// Value starts to load the variable at pointer.
func Value[T any](pointer *T) {
	Bytes(unsafe.Slice((*byte)(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer)))
}
