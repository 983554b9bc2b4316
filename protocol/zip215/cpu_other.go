//go:build !amd64 || purego

package zip215

const (
	hasIFMA         = false
	missingIFMAText = "the vector kernels require AVX-512 IFMA"
)

func hashChallengeLanes(*[laneCount][64]byte, *[laneCount]*[challengeInputSize]byte) {
	panic(missingIFMAText)
}
func multiplyAddLanes(_, _, _, _ *elementLanes)                          { panic(missingIFMAText) }
func squareLanes(_, _ *elementLanes, _ int)                              { panic(missingIFMAText) }
func fillBucketLanes(*bucketRow, *byte, int, int, *[3][laneCount]uint64) { panic(missingIFMAText) }
func sumBucketLanes(*bucketRow, int, *[limbCount][laneCount]uint64)      { panic(missingIFMAText) }
