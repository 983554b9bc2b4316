package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
)

const (
	statementLoadRate = 3000
	// statementBlockCount exceeds a memtable, so most entries come from a table.
	statementBlockCount = 100
)

func getCustomerAddress(index int) (address protocol.Address) {
	binary.LittleEndian.PutUint32(address[:], uint32(index+1))
	return address
}

// measureStatements pays each customer once a second, so that every entry of a statement is in another block.
func (b *benchmark) measureStatements() {
	ctx, stopLoad := context.WithCancel(b.ctx)
	defer stopLoad()
	go periodic.RunTask(ctx, time.Second, func() {
		for _, transaction := range b.signTransactions(statementLoadRate, func(index int) (*protocol.Transaction, error) {
			return b.ledger.Sign(protocol.Transfer{To: getCustomerAddress(index), Amount: protocol.NewAmount(1)}, b.keys[index%accountCount])
		}) {
			b.ledger.SubmitAsync(ctx, transaction, func(_ *protocol.Receipt, err error) {
				if err != nil && ctx.Err() == nil {
					b.fail(err)
				}
			})
		}
	})
	select {
	case <-time.After((statementBlockCount + 10) * time.Second):
	case <-ctx.Done():
	}
	b.measureCalls("100 entries of 100 blocks", "SDK", schedule{callCount: 300}, func(index int) error { return b.readSparseStatement(7 * index) })
	b.measureCalls("10,000 entries, 4 pages at once", "SDK", schedule{callCount: 10}, func(callIndex int) error {
		var group errgroup.Group
		group.SetLimit(4)
		for index := range 100 {
			group.Go(func() error { return b.readSparseStatement(100*callIndex + index) })
		}
		return group.Wait()
	})
	for _, customerCount := range []int{1, 1_000_000} {
		b.measureCredits(customerCount)
	}
}

// readSparseStatement continues a page that a slow disk has ended early.
func (b *benchmark) readSparseStatement(customerIndex int) error {
	query := client.StatementQuery{Address: getCustomerAddress(customerIndex), PageSize: statementBlockCount}
	for hasMore := true; hasMore && query.PageSize > 0; {
		page, err := b.ledger.GetStatement(b.ctx, query)
		if err != nil {
			return err
		}
		query.From, query.PageSize, hasMore = page.Next, query.PageSize-uint32(len(page.Entries)), page.HasMore
	}
	return requireEqual("missing entry count", 0, query.PageSize)
}

func (b *benchmark) measureCredits(customerCount int) {
	query := client.CreditQuery{Accounts: map[protocol.Address]bool{}}
	for index := range customerCount {
		query.Accounts[getCustomerAddress(index)] = true
	}
	b.measureCalls(fmt.Sprintf("credits of %d in 100 blocks", customerCount), "SDK", schedule{callCount: 3}, func(int) error {
		remainingCount := statementBlockCount * min(customerCount, statementLoadRate)
		for batch, err := range b.ledger.StreamCredits(b.ctx, query) {
			if remainingCount -= len(batch.Credits); err != nil || remainingCount <= 0 {
				return err
			}
		}
		return requireEqual("remaining credit count", 0, remainingCount)
	})
}
