package api

import "sync"

// budget is a resource of the node that its clients share: bytes of memory, or
// connections. A client may hold only a fraction of what the others leave, so the
// total is bounded, a new client always finds capacity, and competing clients
// converge on equal amounts. Nothing waits for a budget: the excess is refused.
// journal/client-budgets.md has the alternatives and the measurements.
type budget struct {
	getCapacity func() int

	// mutex also guards the accounts.
	mutex sync.Mutex
	used  int
}

// share is the fraction of what other clients leave, in quarters, that a client may hold.
type share int

const (
	fullShare share = 3
	// bulkShare leaves memory for the client's own small calls, and for the replies to admitted work.
	bulkShare share = 2
)

func (b *budget) getUsed() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used
}

// account is one client's use of a budget.
type account struct {
	budget *budget
	used   int
}

// acquire takes all of amount or nothing.
func (a *account) acquire(amount int, quarters share) (isGranted bool) {
	capacity := a.budget.getCapacity()
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if usedByOthers := a.budget.used - a.used; a.used+amount > (capacity-usedByOthers)*int(quarters)/4 {
		return false
	}
	a.used += amount
	a.budget.used += amount
	return true
}

func (a *account) release(amount int) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.used -= amount
	a.budget.used -= amount
}

func (a *account) getUsed() int {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.used
}
