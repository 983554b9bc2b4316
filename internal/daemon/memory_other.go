//go:build !linux

package daemon

func populatePages(buffer []byte) { clear(buffer) }
