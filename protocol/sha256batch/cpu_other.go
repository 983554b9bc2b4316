//go:build !amd64 || purego

package sha256batch

const hasAVX512, hasSHAExtensions = false, false

func hashShort(*[32]byte, *byte, int, byte) { panic("hashShort requires AVX-512") }

func hashPaddedPair(_, _ *[32]byte, _, _ *byte, _ int) {
	panic("hashPaddedPair requires the SHA extensions")
}

func hashLanes(*[laneCount]*[32]byte, *[laneCount]*byte, *[laneCount]int32, byte, int) {
	panic("hashLanes requires AVX-512")
}
