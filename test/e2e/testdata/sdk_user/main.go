// This program is built as a separate module. Its arguments are an endpoint, the
// genesis hash and the hexadecimal seed of a funded key.
package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"os"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func main() {
	if err := settleTransfer(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func settleTransfer(endpoint, genesisText, seedText string) error {
	var genesis protocol.Hash
	var seed [protocol.SeedSize]byte
	_, err := hex.Decode(seed[:], []byte(seedText))
	if err := errors.Join(err, genesis.UnmarshalText([]byte(genesisText))); err != nil {
		return err
	}
	ledger, err := client.New(client.Config{Endpoints: []string{endpoint}, Genesis: genesis})
	if err != nil {
		return err
	}
	defer ledger.Close()
	recipient := protocol.GenerateKey().PublicKey().Address()
	transaction, err := ledger.Sign(protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1250)}, protocol.NewKeyFromSeed(seed))
	if err != nil {
		return err
	}
	receipt, err := ledger.Submit(context.Background(), transaction)
	if err != nil {
		return err
	}
	balance, err := ledger.GetBalance(context.Background(), recipient, 0)
	if err != nil {
		return err
	}
	fmt.Println(receipt.Result.Code, balance.Amount)
	return nil
}
