package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// submitPayment is signAndSubmit for a build that pays or cancels contents. Under
// --payment-id, it first stops the clients of release 4 from paying those contents.
func submitPayment(command *cobra.Command, ledger *client.Client, keyFiles []string, contents *paymentFlags, build buildOperationFunc) error {
	if !command.Flags().Changed(paymentIDFlag) {
		return signAndSubmit(command, ledger, keyFiles, build)
	}
	sender, signers, err := loadSender(command, ledger, keyFiles)
	if err != nil {
		return err
	}
	// Nothing is signed unless every flag is valid.
	if _, err := build(command, ledger, sender); err != nil {
		return err
	} else if err := checkReceiptFlag(command); err != nil {
		return err
	} else if err := contents.supersedeRelease4Keys(command, ledger, sender, signers); err != nil {
		return err
	}
	// A client of release 4 may have paid in the meantime, which changes the operation's key.
	operation, err := build(command, ledger, sender)
	if err != nil {
		return err
	}
	transaction, err := ledger.SignFor(sender, operation, signers...)
	if err != nil {
		return err
	}
	return submitTransaction(command, ledger, transaction)
}

func (f *paymentFlags) supersedeRelease4Keys(command *cobra.Command, ledger *client.Client, sender protocol.Address, signers []protocol.Signer) error {
	id := command.Flag(paymentIDFlag).Value.String()
	key, err := parsePaymentID(id)
	if err != nil {
		return err
	}
	operations, err := f.listOperations(command, ledger, sender)
	if err != nil {
		return err
	}
	for _, operation := range operations {
		old := client.Payment{ID: id, From: sender, Operation: operation, Reference: f.details.reference}
		if err := ledger.SupersedeRelease4Key(command.Context(), old, signers...); err != nil {
			return explainMissingReceipt(protocol.TransactionID{}, key, err)
		}
	}
	return nil
}
