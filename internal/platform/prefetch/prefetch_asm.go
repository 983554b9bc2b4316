//go:build amd64 || arm64

package prefetch

// Bytes starts to load every cache line of data.
//
//go:noescape
func Bytes(data []byte)
