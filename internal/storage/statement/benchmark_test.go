package statement

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// BenchmarkTables uses full tables of distinct accounts, which compress least.
func BenchmarkTables(b *testing.B) {
	x := &Index{directory: b.TempDir(), logger: slog.New(slog.DiscardHandler)}
	random := rand.NewChaCha8([32]byte{})
	var address protocol.Address
	var full memtable
	for height := uint64(1); height <= mergeInputCount; height++ {
		keys := make([]positionKey, defaultLimits.maxMemtableKeys)
		for index := range keys {
			_, _ = random.Read(address[:]) // It never fails.
			keys[index] = encodeKey(address, height, uint32(index%3000))
		}
		full = memtable{heightRange: heightRange{height, height}, blocks: [][]positionKey{keys}}
		require.NoError(b, x.flushMemtable(new(full)))
	}
	tables := x.catalog.listTables()
	b.Run("flush", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, x.flushMemtable(new(full)))
		}
		b.ReportMetric(float64(tables[0].size)/float64(defaultLimits.maxMemtableKeys), "B/key")
	})
	b.Run("merge", func(b *testing.B) {
		for b.Loop() {
			for _, err := range mergeKeys(tables) {
				if err != nil {
					b.Fatal(err)
				}
			}
		}
	})
	b.Run("lookup", func(b *testing.B) {
		for b.Loop() {
			for key, err := range tables[0].scanKeys(encodeKey(address, 1, 0), encodeKey(address, 1, math.MaxUint32)) {
				b.Fatalf("lookup of an absent account returned key %x and error %v", key, err)
			}
		}
	})
}
