package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordSplitterStopsAtEveryRecordBoundary(t *testing.T) {
	stream := []byte("\x17\x03\x03\x00\x03abc" + "\x17\x03\x03\x00\x00" + "\x17\x03\x03\x00\x01d")
	for readSize := 1; readSize <= len(stream); readSize++ {
		var splitter recordSplitter
		var offsets []int
		for offset := 0; offset < len(stream); {
			prefix := splitter.takePrefix(stream[offset:min(len(stream), offset+readSize)])
			require.NotEmpty(t, prefix)
			offset += len(prefix)
			offsets = append(offsets, offset)
		}
		require.Subset(t, offsets, []int{8, 13, 19})
	}
}
