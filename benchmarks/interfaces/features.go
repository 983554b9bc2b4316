package main

import (
	"cmp"
	"fmt"
	"time"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

const batchSize = 10_000

// recipient receives one unit from every transfer.
var recipient = protocol.Address{0xff}

// driver performs and checks each feature through one interface.
type driver interface {
	readStatus() error
	readBalance(address protocol.Address, expected protocol.Amount) error
	readStatement(address protocol.Address, pageSize int) (entryCount int, err error)
	submitOne(transaction *protocol.Transaction) error
}

// bulkDriver adds the features that the command line lacks.
type bulkDriver interface {
	submitMany(transactions protocol.Transactions) error
	readBlocks(fromHeight, toHeight uint64) (transactionCount int, err error)
}

type namedDriver struct {
	driver
	name      string
	readCount int
}

func (b *benchmark) measureFeatures() {
	proof, err := b.ledger.GetChainProof(b.ctx, []protocol.AssetID{0})
	if err != nil {
		b.fail(err)
	}
	drivers := []namedDriver{
		{b.newJSONDriver(measuredClient), "JSON", 2000}, {b.newGRPCDriver(measuredClient), "gRPC", 2000},
		{sdkDriver{b}, "SDK", 2000}, {cliDriver{b, proof}, "CLI", 40},
	}
	transferCount := 0
	for _, d := range drivers {
		transferCount += b.measureSubmissions(d)
	}
	lastHeight := b.ledger.GetVerifiedHeight()
	transactionCount, err := sdkDriver{b}.readBlocks(1, lastHeight)
	if err != nil {
		b.fail(err)
	}
	for _, d := range drivers {
		b.measureReads(d, protocol.NewAmount(uint64(transferCount)))
		if bulk, isBulk := d.driver.(bulkDriver); isBulk {
			b.measureCalls(fmt.Sprintf("blocks, %d tx", transactionCount), d.name, schedule{callCount: 5}, func(int) error {
				actual, err := bulk.readBlocks(1, lastHeight)
				return cmp.Or(err, requireEqual("transaction count", transactionCount, actual))
			})
		}
	}
}

// measureSubmissions spreads calls evenly over the block interval.
func (b *benchmark) measureSubmissions(d namedDriver) (transferCount int) {
	plan := schedule{callCount: min(d.readCount, 200), duration: time.Second}
	transfers, settlements := b.signTransfers(plan.callCount), b.signSettlements(plan.callCount)
	b.measureCalls("transfer", d.name, plan, func(index int) error { return d.submitOne(transfers[index]) })
	b.measureCalls("16 legs", d.name, plan, func(index int) error { return d.submitOne(settlements[index]) })
	bulk, isBulk := d.driver.(bulkDriver)
	if !isBulk {
		return len(transfers)
	}
	batchPlan := schedule{callCount: 4, duration: 5 * time.Second}
	batches := b.signTransfers(batchPlan.callCount * batchSize)
	b.measureCalls(fmt.Sprintf("batch of %d", batchSize), d.name, batchPlan, func(index int) error {
		return bulk.submitMany(batches[index*batchSize:][:batchSize])
	})
	return len(transfers) + len(batches)
}

func (b *benchmark) measureReads(d namedDriver, expectedBalance protocol.Amount) {
	plan := schedule{callCount: d.readCount}
	b.measureCalls("status", d.name, plan, func(int) error { return d.readStatus() })
	b.measureCalls("balance", d.name, plan, func(int) error { return d.readBalance(recipient, expectedBalance) })
	for _, pageSize := range []int{10, 1000} {
		b.measureCalls(fmt.Sprintf("statement of %d", pageSize), d.name, schedule{callCount: min(d.readCount, 20_000/pageSize)}, func(int) error {
			entryCount, err := d.readStatement(recipient, pageSize)
			return cmp.Or(err, requireEqual("entry count", pageSize, entryCount))
		})
	}
}

func (b *benchmark) signTransfers(count int) protocol.Transactions {
	return b.signTransactions(count, func(index int) (*protocol.Transaction, error) {
		return b.ledger.Sign(protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}, b.keys[index%accountCount])
	})
}

func (b *benchmark) signSettlements(count int) protocol.Transactions {
	var operation settlement.Settlement
	keys := b.keys[:settlement.MaxLegs]
	for index, key := range keys {
		operation.Legs = append(operation.Legs, settlement.Leg{
			From: key.PublicKey().Address(), To: b.keys[index+1].PublicKey().Address(), Amount: protocol.NewAmount(1),
		})
	}
	return b.signTransactions(count, func(int) (*protocol.Transaction, error) { return b.ledger.Sign(operation, keys...) })
}

func (b *benchmark) signTransactions(count int, sign func(index int) (*protocol.Transaction, error)) protocol.Transactions {
	transactions := make(protocol.Transactions, count)
	err := parallel.ForEachRange(count, 64, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			transactions[index], err = sign(index)
		}
		return err
	})
	if err != nil {
		panic(err) // The operations are constants.
	}
	return transactions
}
