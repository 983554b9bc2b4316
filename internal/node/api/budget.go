package api

import "sync"

// budget is a resource of the node that its clients share: bytes of memory, or
// connections. A client may hold only a fraction of what the others leave, or its
// part of a reserve, so the total is bounded, a new client always finds capacity, and
// competing clients converge on equal amounts. Nothing waits for a budget: the excess is refused.
// journal/client-budgets.md has the alternatives and the measurements.
type budget struct {
	getCapacity func() int

	// mutex also guards the accounts.
	mutex             sync.Mutex
	used, clientCount int
}

const (
	// 1/reserveDivisor of a budget is divided among the clients, because k greedy ones leave only 1/4^k of the rest.
	reserveDivisor = 16
	// maxReservePartCount keeps a part large enough for a call. Only that many greedy clients can exhaust the reserve.
	maxReservePartCount = 256
)

func (b *budget) addClient() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.clientCount++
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
	reserve, usedByOthers := capacity/reserveDivisor, a.budget.used-a.used
	shareLimit := min((capacity-usedByOthers)*int(quarters)/4, capacity-reserve-usedByOthers)
	reserveLimit := min(max(1, reserve/min(max(1, a.budget.clientCount), maxReservePartCount)), capacity-usedByOthers)
	if a.used+amount > max(shareLimit, reserveLimit) {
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
