//go:build !linux

package vfs

func (*osFile) getBirthTimeNs() uint64 { return 0 }

func (*osFile) getGeneration() uint32 { return 0 }
