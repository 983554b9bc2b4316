package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
)

func TestPagesReadNoWholeBlockUnlessItIsDamaged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, expected := f.commitTransfers(2*groupSize + 1)
	expected = append(expected, f.commitBlocks(1)...)
	ledger := f.newClient(f.serveIndex())
	// These fill the remaining inputs of a merge, one further table and half a memtable.
	for index := range 2*mergeInputCount + 1 {
		_, ids := f.commitTransfers([]int{groupSize, 4*groupSize + 3, groupsPerSpan * groupSize, (2*groupsPerSpan+2)*groupSize + 1}[index%4])
		expected = append(expected, ids...)
	}
	apitest.WaitUntil(t, func() bool {
		tables := f.index.catalog.listTables()
		return len(tables) == 2 && tables[0].first == 1 && tables[1].last == 2*mergeInputCount+2
	})
	require.Equal(t, expected, f.readIDs(1))
	f.blockReadCount.Store(0)
	for from, count := (client.Position{}), 0; count < len(expected); {
		page, err := ledger.GetStatement(t.Context(), client.StatementQuery{From: from, PageSize: 1000})
		require.NoError(t, err)
		from, count = page.Next, count+len(page.Entries)
	}
	require.Zero(t, f.blockReadCount.Load())
	require.Empty(t, f.listIDs(ledger, client.StatementQuery{Address: layoutAddress}))

	f.unreadableHeight.Store(1)
	_, err := f.index.ReadPage(t.Context(), nodeinfo.StatementQuery{FromHeight: 1, ToHeight: 1, MaxEntryCount: 1})
	require.Error(t, err)
}

func TestTableWithoutLayoutsIsServedFromWholeBlocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, expected := f.commitTransfers(groupSize + 1)
	var positions memtable
	require.NoError(t, positions.addBlock(f, 1))
	positions.blocks[0] = positions.blocks[0][:positions.keyCount-1]
	require.NoError(t, newTable(f.directory, positions.heightRange, positions.lastHash).writeKeys(positions.yieldSortedKeys, nil))
	require.Equal(t, expected, f.listIDs(f.newClient(f.serveIndex()), client.StatementQuery{}))
}
