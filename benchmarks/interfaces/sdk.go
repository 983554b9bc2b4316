package main

import (
	"cmp"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// sdkDriver leaves the verification of proofs to the SDK.
type sdkDriver struct{ *benchmark }

func (d sdkDriver) readStatus() error {
	status, err := d.ledger.GetStatus(d.ctx, 0)
	return cmp.Or(err, requireEqual("mode", "voting", status.GetMode()))
}

func (d sdkDriver) readBalance(address protocol.Address, expected protocol.Amount) error {
	balance, err := d.ledger.GetBalance(d.ctx, address, 0)
	if err != nil {
		return err
	}
	return requireEqual("balance", expected, balance.Amount)
}

func (d sdkDriver) submitOne(transaction *protocol.Transaction) error {
	return d.submitMany(protocol.Transactions{transaction})
}

func (d sdkDriver) submitMany(transactions protocol.Transactions) (err error) {
	outcomes := make(chan error, len(transactions))
	for _, transaction := range transactions {
		d.ledger.SubmitAsync(d.ctx, transaction, func(receipt *protocol.Receipt, err error) {
			if err == nil {
				err = requireSuccess(transaction, receipt)
			}
			outcomes <- err
		})
	}
	for range transactions {
		err = cmp.Or(err, <-outcomes)
	}
	return err
}

func (d sdkDriver) readBlocks(fromHeight, toHeight uint64) (transactionCount int, err error) {
	for block, err := range d.ledger.StreamBlocks(d.ctx, client.BlockRange{From: fromHeight, To: toHeight}) {
		if err != nil {
			return 0, err
		}
		transactionCount += len(block.Transactions)
	}
	return transactionCount, nil
}

func (d sdkDriver) readStatement(address protocol.Address, pageSize int) (entryCount int, err error) {
	page, err := d.ledger.GetStatement(d.ctx, client.StatementQuery{Address: address, PageSize: uint32(pageSize)})
	if err != nil {
		return 0, err
	}
	return len(page.Entries), nil
}
