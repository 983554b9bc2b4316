package loadgen

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

// repeatedID describes a line whose payer and payment ID occur in another line too.
type repeatedID struct {
	// firstLine is the first of those lines, and firstNode its Operation.Node.
	firstLine uint64
	firstNode int
}

// paymentIDIndex finds the repeated IDs of a trace, in 16 bytes for each line with an ID. It
// compares 64-bit hashes: among 10 million IDs, two collide in about one of 400,000 runs.
type paymentIDIndex struct {
	seed maphash.Seed
	// entries is in order of line until listRepeats.
	entries []paymentIDEntry
}

type paymentIDEntry struct {
	hash uint64
	line uint32
	node int32
}

// addPayment requires an operation with a PaymentID.
func (x *paymentIDIndex) addPayment(operation Operation) {
	type name struct {
		owner uint64
		id    string
	}
	hash := maphash.Comparable(x.seed, name{operation.findIDOwner(), strings.ToLower(operation.PaymentID)})
	x.entries = append(x.entries, paymentIDEntry{hash, uint32(operation.Line), int32(operation.Node)})
}

// addRepeat adds operation if its TargetLine has a payment ID, and reports whether it has.
func (x *paymentIDIndex) addRepeat(operation Operation) bool {
	index, found := slices.BinarySearchFunc(x.entries, operation.TargetLine, func(entry paymentIDEntry, line uint64) int {
		return cmp.Compare(uint64(entry.line), line)
	})
	if found {
		x.entries = append(x.entries, paymentIDEntry{x.entries[index].hash, uint32(operation.Line), int32(operation.Node)})
	}
	return found
}

// listRepeats is indexed by line.
func (x *paymentIDIndex) listRepeats() map[uint64]repeatedID {
	slices.SortFunc(x.entries, func(a, b paymentIDEntry) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.line, b.line)) })
	repeats := map[uint64]repeatedID{}
	var first paymentIDEntry
	for index, entry := range x.entries {
		if index == 0 || entry.hash != first.hash {
			first = entry
			continue
		}
		repeat := repeatedID{uint64(first.line), int(first.node)}
		repeats[uint64(first.line)], repeats[uint64(entry.line)] = repeat, repeat
	}
	return repeats
}

// findIDOwner returns the account to which the payment's ID belongs: that with the lowest debited address.
func (o Operation) findIDOwner() uint64 {
	accounts := o.listSigners()
	if len(accounts) == 1 {
		return accounts[0]
	}
	addresses := make(map[uint64]protocol.Address, len(accounts))
	for _, account := range accounts {
		addresses[account] = DeriveKey(account).PublicKey().Address()
	}
	return slices.MinFunc(accounts, func(a, b uint64) int {
		first, second := addresses[a], addresses[b]
		return slices.Compare(first[:], second[:])
	})
}
