package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestKeysWithSharedPrefixesAreSorted(t *testing.T) {
	random, keys := rand.NewChaCha8([32]byte{}), make([]protocol.Hash, 3*minBucketsPerWorker)
	for index := range keys {
		_, _ = random.Read(keys[index][:])
		copy(keys[index][:], []string{"", "\xff\xff\xff\xff", "\xff\xff\xff\xfe", "\xff\xff\xf0", string(make([]byte, 30)), string(make([]byte, 32))}[index%6])
		if index%24 == 6 { // A payment record shares the first half of its key with a key range.
			copy(keys[index][:16], keys[index-6][:])
		}
	}
	var actual []protocol.Hash
	for _, index := range sortIndexes(len(keys), func(index int32) *protocol.Hash { return &keys[index] }) {
		actual = append(actual, keys[index])
	}
	slices.SortFunc(keys, func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) })
	require.Equal(t, keys, actual)
}
