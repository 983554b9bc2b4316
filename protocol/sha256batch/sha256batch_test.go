package sha256batch

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type digest = [sha256.Size]byte

func computeExpected(prefix byte, messages [][]byte) []digest {
	expected := make([]digest, len(messages))
	for index, message := range messages {
		expected[index] = sha256.Sum256(append([]byte{prefix}, message...))
	}
	return expected
}

// selectEachKernelSet yields a name for each subset of the kernels that the processor supports, while it is in use.
func selectEachKernelSet(yield func(string) bool) {
	defer func(vectors, extensions bool) { usesVectors, usesSHAExtensions = vectors, extensions }(usesVectors, usesSHAExtensions)
	for _, usesVectors = range slices.Compact([]bool{false, hasAVX512}) {
		for _, usesSHAExtensions = range slices.Compact([]bool{false, hasSHAExtensions}) {
			if !yield(fmt.Sprintf("avx512=%t/sha=%t", usesVectors, usesSHAExtensions)) {
				return
			}
		}
	}
}

func requireLibraryHashes(t *testing.T, prefix byte, messages [][]byte) {
	t.Helper()
	for name := range selectEachKernelSet {
		actual := make([]digest, len(messages))
		HashMessages(prefix, messages, actual)
		require.Equal(t, computeExpected(prefix, messages), actual, name)
		for index, message := range messages {
			require.Equal(t, actual[index], HashMessage(prefix, message), "%s, length %d", name, len(message))
		}
	}
}

func TestSelfTestPasses(t *testing.T) { require.Equal(t, hasAVX512 || hasSHAExtensions, UsesVectors()) }

func TestEveryLengthAndCountMatchesLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for length := 1; length < 300; length++ {
		data := make([]byte, length*(laneCount+length%(laneCount+1)))
		_, _ = source.Read(data)
		messages := slices.Collect(slices.Chunk(data, length))
		for name := range selectEachKernelSet {
			actual := make([]digest, len(messages))
			HashFixed(byte(length), data, actual)
			require.Equal(t, computeExpected(byte(length), messages), actual, "%s, length %d", name, length)
			require.Equal(t, actual[0], HashMessage(byte(length), messages[0]), "%s, length %d", name, length)
		}
	}
	for _, length := range []int{0, maxLaneLength, maxLaneLength + 1} {
		requireLibraryHashes(t, 1, slices.Repeat([][]byte{make([]byte, length)}, laneCount))
	}
	requireLibraryHashes(t, 1, make([][]byte, laneCount))
	HashFixed(1, nil, []digest{})
}

func FuzzMixedLengthsMatchLibrary(f *testing.F) {
	for exponent := range uint8(14) {
		f.Add([]byte{exponent}, exponent)
	}
	f.Fuzz(func(t *testing.T, seed []byte, lengthExponent uint8) {
		source := rand.NewChaCha8(sha256.Sum256(seed))
		random := rand.New(source)
		messages := make([][]byte, random.IntN(200))
		for index := range messages {
			messages[index] = make([]byte, random.IntN(1<<(lengthExponent%14)))
			_, _ = source.Read(messages[index])
		}
		requireLibraryHashes(t, byte(random.Int()), append(messages, seed))
	})
}

func TestArgumentsStayOnTheStack(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(1, func() {
		var data [20 * 200]byte
		var digests [20]digest
		HashFixed(1, data[:], digests[:])
		HashMessages(1, [][]byte{data[:], data[1:], data[2:], data[3:], data[4:], data[5:]}, digests[:])
	}))
}

func BenchmarkHashMessages(b *testing.B) {
	for _, length := range []int{49, 64, 141, 500, 16 << 10} {
		messages, digests := slices.Collect(slices.Chunk(make([]byte, 64*length), length)), make([]digest, 64)
		for name := range selectEachKernelSet {
			b.Run(fmt.Sprintf("length=%d/%s/single", length, name), func(b *testing.B) {
				for b.Loop() {
					for _, message := range messages {
						HashMessage(1, message)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(messages)), "ns/message")
			})
			b.Run(fmt.Sprintf("length=%d/%s/batch", length, name), func(b *testing.B) {
				for b.Loop() {
					HashMessages(1, messages, digests)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(messages)), "ns/message")
			})
		}
	}
}
