//go:build !purego

package sha256batch

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2
	// Package cpu follows GODEBUG, but does not report this feature.
	hasSHAExtensions = cpu.X86.HasAVX2 && cpuid.CPU.Has(cpuid.SHA)
)
