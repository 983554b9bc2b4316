//go:build release1 || release2 || release3

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
)

// paymentFileFlags refuses --file in an earlier release that is built from the
// working tree, which has no way to pay a file without idempotency keys.
type paymentFileFlags struct{}

func addPaymentFileFlags(command *cobra.Command) *paymentFileFlags {
	command.Flags().String("file", "", "CSV `file` of payments; needs release 4")
	return &paymentFileFlags{}
}

func (*paymentFileFlags) payFile(*cobra.Command, *client.Client, []string, string) error {
	return errors.New("--file needs release 4, or an earlier release that is built from its pinned commit")
}
