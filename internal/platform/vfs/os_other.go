//go:build !linux

package vfs

func (*osFile) Advise(int64, int64, Advice) {}
