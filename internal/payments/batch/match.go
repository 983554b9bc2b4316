package batch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// ErrEdited means that a paid row was changed or removed.
var ErrEdited = errors.New("the file no longer contains rows that this batch has paid")

// seriesGroup holds identical rows and their attempts.
type seriesGroup struct {
	rows     []*Row
	attempts []*attempt
}

// matchRows gives each row the index of its key and its attempt, and returns the paid
// or unknown attempts without a row. Neither the order nor the spelling of the file matters.
func matchRows(rows []Row, attempts []*attempt) (unmatched []*attempt) {
	groups, groupIndexes := make([]seriesGroup, 0, len(rows)), make(map[protocol.Series]int, len(rows))
	findGroup := func(series protocol.Series) *seriesGroup {
		index, isFound := groupIndexes[series]
		if !isFound {
			index, groups = len(groups), append(groups, seriesGroup{})
			groupIndexes[series] = index
		}
		return &groups[index]
	}
	for index := range rows {
		group := findGroup(rows[index].key.Series)
		group.rows = append(group.rows, &rows[index])
	}
	for _, a := range attempts {
		group := findGroup(a.key.Series)
		group.attempts = append(group.attempts, a)
	}
	for _, group := range groups {
		unmatched = append(unmatched, group.assignKeys()...)
	}
	return unmatched
}

// assignKeys numbers the rows from 0. If rows were removed, the unpaid ones count as removed.
func (g seriesGroup) assignKeys() (unmatched []*attempt) {
	for occurrence, row := range g.rows {
		row.key.Index, row.attempt = uint64(occurrence), nil
	}
	for _, a := range g.attempts {
		if a.key.Index < uint64(len(g.rows)) {
			g.rows[a.key.Index].attempt = a
		} else if a.mayHavePaid() {
			unmatched = append(unmatched, a)
		}
	}
	slices.SortStableFunc(unmatched, func(x, y *attempt) int { return cmp.Compare(x.status, y.status) })
	for _, row := range slices.Backward(g.rows) {
		if len(unmatched) > 0 && (row.attempt == nil || !row.attempt.mayHavePaid()) {
			row.key, row.attempt, unmatched = unmatched[0].key, unmatched[0], unmatched[1:]
		}
	}
	return unmatched
}

// checkUnmatched stops a file in which a paid row is missing. Its edited form
// has another key, and would be a second payment.
func (b *Batch) checkUnmatched() error {
	if len(b.unmatched) == 0 {
		return nil
	}
	var missing errorList
	for _, a := range b.unmatched {
		missing.addError(fmt.Errorf("%s to %s, reference %q: %s", b.formatAmount(a.transfer.Asset, a.transfer.Amount), a.transfer.To, a.reference, a.status))
	}
	return fmt.Errorf("%w:\n%w\nnothing was sent: restore these rows, or save new payments under a new file name", ErrEdited, missing.joinErrors())
}
