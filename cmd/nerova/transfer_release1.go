//go:build release1

package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/protocol"
)

// addReferenceFlag adds no flag: release 1 has no code of protocol version 2.
func addReferenceFlag(*cobra.Command) buildOperationFunc {
	return func(transfer protocol.Transfer) (protocol.Operation, error) { return transfer, nil }
}
