//go:build !linux

package offheap

func AdviseHugePages([]byte) {}

func PopulatePages([]byte) {}
