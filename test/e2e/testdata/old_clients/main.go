// This program is built in the source tree of a pinned release. Its arguments are an endpoint, the
// genesis hash, the hexadecimal seed of a funded key, and an address whose statement it reads.
package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"log"
	"os"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	ctx, genesis := context.Background(), protocol.Hash(requireValue(hex.DecodeString(os.Args[2])))
	key := protocol.NewKeyFromSeed([protocol.SeedSize]byte(requireValue(hex.DecodeString(os.Args[3]))))
	ledger := requireValue(client.New(client.Config{Endpoints: []string{os.Args[1]}, Genesis: genesis}))
	defer ledger.Close()

	recipient := protocol.GenerateKey().PublicKey().Address()
	transaction := requireValue(ledger.Sign(protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1250)}, key))
	requireValue(ledger.Submit(ctx, transaction))
	receipt := requireValue(ledger.WaitForReceipt(ctx, transaction.ID()))
	fmt.Println("transfer:", receipt.Result.Code, requireValue(ledger.GetBalance(ctx, recipient, 0)).Amount)

	requireValue(requireValue(ledger.GetChainProof(ctx, []protocol.AssetID{0})).Verify(genesis))
	requireValue(ledger.ListProposals(ctx))
	fmt.Println("network:", requireValue(ledger.GetAssets(ctx))[0].Code, requireValue(ledger.GetValidators(ctx)).Len(),
		requireValue(ledger.GetParameters(ctx)).BlockIntervalMs)

	var highestVersion protocol.Version
	for block, err := range ledger.StreamBlocks(ctx, client.BlockRange{From: 1, To: receipt.Block.Header.Height}) {
		for _, transaction := range requireValue(block, err).Transactions {
			highestVersion = max(highestVersion, transaction.Format().Version)
		}
	}
	fmt.Println("highest format version in blocks:", highestVersion)

	if page, err := ledger.GetStatement(ctx, client.StatementQuery{Address: requireValue(protocol.ParseAddress(os.Args[4]))}); err != nil {
		fmt.Println("statement:", err)
	} else {
		fmt.Println("statement:", page.Entries[0].Receipt.Result.Code)
	}
}
