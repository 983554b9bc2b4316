package sha256batch

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMessagesBesideInaccessiblePagesAreHashed(t *testing.T) {
	pageSize := os.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, 3*pageSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	page := mapping[pageSize : 2*pageSize]
	require.NoError(t, unix.Mprotect(page, unix.PROT_READ))
	var messages [][]byte
	for length := range 700 {
		messages = append(messages, page[:length], page[pageSize-length:])
	}
	requireLibraryHashes(t, 1, messages)
}
