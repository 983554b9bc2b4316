//go:build !amd64 || purego

package sha256batch

const hasAVX512 = false

func hashLanes(*[laneCount]*[32]byte, *[laneCount]*byte, *[laneCount]int32, byte, int) {
	panic("hashLanes requires AVX-512")
}
