//go:build !release1

package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
)

func addReferenceFlag(command *cobra.Command) buildOperationFunc {
	text := command.Flags().String("reference", "", "payment reference `text` of at most 140 bytes; needs protocol version 2")
	return func(transfer protocol.Transfer) (protocol.Operation, error) {
		if *text == "" {
			return transfer, nil
		}
		if err := reference.Validate(*text); err != nil {
			return nil, newUsageError("--reference: %w", err)
		}
		return reference.Transfer{Transfer: transfer, Reference: *text}, nil
	}
}
