package batch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrEdited means that a paid row was changed or removed.
var ErrEdited = errors.New("the file no longer contains rows that this batch has paid")

// matchRows joins rows and attempts by content, so that neither the order nor
// the spelling of the file matters. Identical rows take one attempt each, in order.
func (b *Batch) matchRows() {
	if len(b.journal.attempts) == 0 {
		return
	}
	type group struct {
		rows     []*Row
		attempts []*attempt
	}
	groups := make([]group, 0, len(b.journal.attempts))
	groupIndexes := make(map[instruction]int, len(b.journal.attempts))
	for _, a := range b.journal.attempts {
		index, isFound := groupIndexes[a.instruction]
		if !isFound {
			index, groups = len(groups), append(groups, group{})
			groupIndexes[a.instruction] = index
		}
		groups[index].attempts = append(groups[index].attempts, a)
	}
	for rowIndex := range b.rows {
		if index, isFound := groupIndexes[b.rows[rowIndex].instruction]; isFound {
			groups[index].rows = append(groups[index].rows, &b.rows[rowIndex])
		}
	}
	for _, g := range groups {
		if len(g.attempts) > len(g.rows) {
			// Removing one of several identical rows removes an unpaid one first.
			slices.SortStableFunc(g.attempts, func(x, y *attempt) int { return cmp.Compare(x.status, y.status) })
			b.unmatched = append(b.unmatched, g.attempts[len(g.rows):]...)
		}
		for index := range min(len(g.rows), len(g.attempts)) {
			g.rows[index].attempt = g.attempts[index]
		}
	}
}

// checkUnmatched stops a file in which a paid row is missing. Its edited form
// cannot be distinguished from a new row, and would be a second payment.
func (b *Batch) checkUnmatched() error {
	var missing errorList
	for _, a := range b.unmatched {
		if a.status <= StatusUnknown {
			missing.addError(fmt.Errorf("%s to %s, reference %q: %s", b.formatAmount(a.transfer.Asset, a.transfer.Amount), a.transfer.To, a.reference, a.status))
		}
	}
	if missing.count == 0 {
		return nil
	}
	return fmt.Errorf("%w:\n%w\nnothing was sent: restore these rows, or save new payments under a new file name", ErrEdited, missing.joinErrors())
}
