package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/setup"
)

func newCertificateCommand() *cobra.Command {
	renew := &cobra.Command{
		Use:   "renew",
		Short: "Sign the next self-signed API certificate",
		Long: "Sign a certificate with the same key and hosts, valid for five years, and write it beside the present one.\n" +
			"Clients add it to their CA file, and 'nerova certificate activate' then makes the node serve it.\n" +
			"An expired certificate is replaced at once.",
		Args: cobra.NoArgs,
	}
	addedHosts := renew.Flags().StringSlice("api-host", nil, "further `name or address` by which clients reach the API")
	setCertificateAction(renew, func(certificatePath, keyPath string) (credentials.Renewal, error) {
		return credentials.RenewCertificate(certificatePath, keyPath, *addedHosts)
	})

	activate := &cobra.Command{Use: "activate", Short: "Serve the certificate that 'renew' signed", Args: cobra.NoArgs}
	setCertificateAction(activate, credentials.ActivateCertificate)

	command := &cobra.Command{
		Use:   "certificate",
		Short: "Renew the TLS certificate of the API",
		Long:  "Renew the TLS certificate of the API. A running node applies a change within a second.",
	}
	command.AddCommand(renew, activate)
	return command
}

func setCertificateAction(command *cobra.Command, run func(certificatePath, keyPath string) (credentials.Renewal, error)) {
	home := addHomeFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		settings, err := config.Load(*home)
		if err != nil {
			return err
		}
		if settings.API.TLSCertificate == "" {
			return fmt.Errorf("%s does not set api.tls_certificate", config.FilePath(*home))
		}
		return setup.EditHome(*home, func() error {
			renewal, err := run(settings.API.TLSCertificate, settings.API.TLSKey)
			if err != nil {
				return err
			}
			return printResult(command, renewal, func(w io.Writer) { printRenewal(w, renewal) })
		})
	}
}

func printRenewal(w io.Writer, renewal credentials.Renewal) {
	state := "not served yet: have every client add it to its CA file, then run 'nerova certificate activate'"
	if renewal.IsActive {
		state = "served: clients need it in their CA file"
	}
	fmt.Fprintf(w, "Certificate:\t%s\nExpiry:\t%s\nState:\t%s\n", renewal.Path, renewal.Expiry.Format(time.RFC3339), state)
}
