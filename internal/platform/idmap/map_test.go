package idmap

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func newID(number int) (id protocol.TransactionID) {
	binary.BigEndian.PutUint32(id[number%10*4:], uint32(number))
	return id
}

func TestMapEqualsGoMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, idCount := range []int{1, 8, 16, 100, 1000} {
		var actual Map[int]
		expected := map[protocol.TransactionID]int{}
		for step := range 50 * idCount {
			id := newID(random.IntN(idCount))
			actual.Prefetch(id)
			if isGrowing := step/(10*idCount)%2 == 0; isGrowing == (random.IntN(8) > 0) {
				actual.Set(id, step)
				expected[id] = step
			} else {
				actual.Delete(id)
				delete(expected, id)
			}
			queried := newID(random.IntN(idCount))
			expectedValue, isExpected := expected[queried]
			value, isFound := actual.Find(queried)
			require.Equal(t, [...]any{expectedValue, isExpected, len(expected)}, [...]any{value, isFound, actual.Len()})
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), slices.Collect(actual.IDs))
		for id := range actual.IDs {
			require.Equal(t, expected[id], actual.Get(id))
			actual.Delete(id)
			delete(expected, id)
		}
		require.Empty(t, expected)
		require.Zero(t, actual.Len())
	}
}

func TestIDsWithEqualHashesAreDistinct(t *testing.T) {
	idByHash := map[uint32]protocol.TransactionID{}
	for number := 0; ; number++ {
		second := newID(number)
		first, hasCollision := idByHash[computeHash(&second)]
		if idByHash[computeHash(&second)] = second; !hasCollision {
			continue
		}
		var m Map[int]
		m.Set(first, 1)
		require.Zero(t, m.Get(second))
		m.Set(second, 2)
		m.Delete(first)
		require.Equal(t, []int{0, 2}, []int{m.Get(first), m.Get(second)})
		return
	}
}

// BenchmarkPendingIDs adds the IDs of one block and removes those of an earlier one, in another order.
func BenchmarkPendingIDs(b *testing.B) {
	const blockCount, blockLength = 4, 100_000
	var added, removed [blockCount][]protocol.TransactionID
	for index := range blockCount * blockLength {
		added[index%blockCount] = append(added[index%blockCount], newID(index))
	}
	for index := range removed {
		removed[index] = slices.Clone(added[index])
		rand.Shuffle(blockLength, reflect.Swapper(removed[index]))
	}
	measure := func(name string, add, remove func(ids []protocol.TransactionID, index int)) {
		b.Run(name, func(b *testing.B) {
			for height := 0; b.Loop(); height++ {
				for index := range blockLength {
					add(added[height%blockCount], index)
				}
				for index := range blockLength {
					remove(removed[(height+1)%blockCount], index)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockLength), "ns/ID")
		})
	}
	goMap := map[protocol.TransactionID]int{}
	measure("Go", func(ids []protocol.TransactionID, index int) { goMap[ids[index]] = index },
		func(ids []protocol.TransactionID, index int) { delete(goMap, ids[index]) })
	var m Map[int]
	measure("idmap", func(ids []protocol.TransactionID, index int) {
		m.Prefetch(ids[min(index+PrefetchDistance, len(ids)-1)])
		m.Set(ids[index], index)
	}, func(ids []protocol.TransactionID, index int) {
		m.Prefetch(ids[min(index+PrefetchDistance, len(ids)-1)])
		m.Delete(ids[index])
	})
}
