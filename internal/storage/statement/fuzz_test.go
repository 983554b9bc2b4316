package statement

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReadEncodedBlock returns an error for a missing height, as the block log does.
func (f *fixture) ReadEncodedBlock(height uint64) ([]byte, error) {
	if height == 0 || height > f.GetLastHeader().Header.Height {
		return nil, fs.ErrNotExist
	}
	return f.Node.ReadEncodedBlock(height)
}

func FuzzReadEntry(f *testing.F) {
	source := newFixture(f)
	sender, ids := source.commitTransfers(3)
	for _, key := range []positionKey{encodeKey(sender, 1, 2), encodeKey(sender, 1, 3), encodeKey(sender, 2, 0)} {
		f.Add(key[:])
		f.Add(key[:len(key)-1])
	}
	index := &Index{blocks: newBlockCache(source)}
	f.Fuzz(func(t *testing.T, key []byte) {
		if entry, err := index.readEntry(t.Context(), key); err == nil {
			require.Equal(t, ids[entry.Receipt.Index], entry.Transaction.ID())
			require.Equal(t, entry.Transaction.ID(), entry.Receipt.Result.ID)
		}
	})
}
