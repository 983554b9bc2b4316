//go:build !linux

package vfs

func (*osFile) getBirthTimeNs() uint64 { return 0 }
