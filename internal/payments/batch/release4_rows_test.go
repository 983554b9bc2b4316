package batch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileThatEmptiesItsAccountCancelsWhileItHasFunds(t *testing.T) {
	const rowCount = 1001
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("id-%d;1", index))
	}
	f := newFixture(t)
	f.setBalance(rowCount)
	f.requirePaidOnce(rows...)
	require.Equal(t, 1, f.unfundedCancelCount, "only the cancel of the last row may lack funds")
	for _, index := range []int{0, rowCount - 1} {
		f.setBalance(1)
		f.commitOperation(buildRelease4Payment(fmt.Sprintf("id-%d", index)))
	}
	f.requirePayments(rows...)
}
