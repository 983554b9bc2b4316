//go:build !linux

package vfs

import "golang.org/x/sys/unix"

func (*osFile) Advise(int64, int64, Advice) {}

func getBlockSize(volume *unix.Statfs_t) int64 { return int64(volume.Bsize) }

func applyQuota(string, *Volume) {}
