package client_test

import (
	"context"
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func ExampleClient_Submit() {
	payInvoice := func(ctx context.Context, ledger *client.Client, key *protocol.PrivateKey, recipient protocol.Address) error {
		transaction, err := ledger.Sign(protocol.Transfer{To: recipient, Asset: 0, Amount: protocol.NewAmount(1250)}, key)
		if err != nil {
			return err
		}
		// Store transaction.Bytes() here, and submit the same bytes after a crash.
		receipt, err := ledger.Submit(ctx, transaction)
		if err != nil {
			return err
		}
		if receipt.Result.Code != protocol.ResultSucceeded {
			return fmt.Errorf("payment failed at height %d: %s", receipt.Block.Header.Height, receipt.Result.Code)
		}
		return nil
	}
	_ = payInvoice
}
