//go:build !amd64 || purego

package zip215

const (
	hasAVX2, hasIFMA  = false, false
	missingKernelText = "the vector kernels require amd64"
)

func hashChallengeLanes(*[laneCount][64]byte, *[laneCount]*[challengeInputSize]byte) {
	panic(missingKernelText)
}
func multiplyAddQuad(_, _, _, _ *uint64)                                 { panic(missingKernelText) }
func squareQuadPair(_, _ *[limbCount][laneCount]uint64, _ int)           { panic(missingKernelText) }
func addAffineQuad(*bucketQuad, *byte, *[quadLaneCount]int)              { panic(missingKernelText) }
func addSumQuad(_, _ *bucketQuad, _ *byte)                               { panic(missingKernelText) }
func multiplyAddLanes(_, _, _, _ *elementLanes)                          { panic(missingKernelText) }
func squareLanes(_, _ *elementLanes, _ int)                              { panic(missingKernelText) }
func fillBucketLanes(*bucketRow, *byte, int, int, *[3][laneCount]uint64) { panic(missingKernelText) }
func sumBucketLanes(*bucketRow, int, *[limbCount][laneCount]uint64)      { panic(missingKernelText) }
