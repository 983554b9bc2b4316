package statement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadEntry(f *testing.F) {
	source := newFixture(f)
	sender, ids := source.commitTransfers(3)
	for _, key := range []positionKey{encodeKey(sender, 1, 2), encodeKey(sender, 1, 3), encodeKey(sender, 2, 0)} {
		f.Add(key[:])
		f.Add(key[:len(key)-1])
	}
	reader := entryReader{source: source, layouts: layoutReader{catalog: new(catalog)}}
	f.Fuzz(func(t *testing.T, data []byte) {
		var key positionKey
		copy(key[:], data)
		if entry, err := reader.readEntry(key); err == nil {
			require.Equal(t, ids[entry.Receipt.Index], entry.Transaction.ID())
			require.Equal(t, entry.Transaction.ID(), entry.Receipt.Result.ID)
		}
	})
}
