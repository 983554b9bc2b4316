package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

const (
	release4IDsFlag   = "release-4-ids"
	noRelease4IDsFlag = "no-release-4-ids"
	migrationHelp     = "Once protocol version 6 is active, an account of an older network needs this before it pays or\n" +
		"cancels a payment ID. Afterwards, clients of releases 4 and 5 can pay no ID or idempotency key\n" +
		"of the account, nor can the transaction files and approvals that were created before activation.\n" +
		"Finish those first, and with release 5.1 the payment files that release 4 began.\n\n" +
		"IDs that release 5 paid stay closed. An ID that release 4 paid could be paid again with other\n" +
		"contents, so --release-4-ids must list those IDs, or --no-release-4-ids must state that there\n" +
		"is none. The command may be repeated to list more.\n\n" + release4IDsHelp
	release4IDsHelp = "The ledger has only hashes of those IDs. Export them from the system that passed them to\n" +
		"--payment-id or to an SDK, including those of settlements that debited the account. If you\n" +
		"cannot tell which release paid an ID, list it. List no ID that is still to be paid."
)

func addRelease4IDsFlags(command *cobra.Command) {
	command.Flags().String(release4IDsFlag, "", "`file` of the payment IDs that release 4 has paid: one on each line, or CSV with the column payment_id")
	command.Flags().Bool(noRelease4IDsFlag, false, "state that release 4 has paid no payment ID from the account")
}

// loadRelease4IDs returns an empty list for --no-release-4-ids, and nil without either flag. It rejects
// an empty file, which a failed export also leaves.
func loadRelease4IDs(command *cobra.Command) ([]string, error) {
	flag := command.Flag(release4IDsFlag)
	hasNoIDs, err := command.Flags().GetBool(noRelease4IDsFlag)
	switch {
	case err != nil:
		return nil, err
	case hasNoIDs && flag.Changed:
		return nil, newUsageError("--%s contradicts --%s", noRelease4IDsFlag, release4IDsFlag)
	case hasNoIDs:
		return []string{}, nil
	case !flag.Changed:
		return nil, nil
	}
	input, err := os.Open(flag.Value.String())
	if err != nil {
		return nil, newUsageError("--%s: %w", release4IDsFlag, err)
	}
	defer input.Close()
	ids, err := csvfile.ReadIDs(input, "payment_id", record.ValidateID)
	if err == nil && len(ids) == 0 {
		err = errors.New("it has no payment ID; pass --no-release-4-ids instead if release 4 has paid none")
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was submitted, because %s is invalid: %w", flag.Value, err)
	}
	return ids, nil
}

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "migrate --key FILE (--release-4-ids FILE | --no-release-4-ids)",
		Short:   "Migrate an account to the payment records of protocol version 6",
		Long:    "Migrate an account to payment records.\n\n" + migrationHelp,
		Example: "  nerova account migrate --key bank.key --release-4-ids paid-ids.csv",
		Args:    cobra.NoArgs,
	}
	keyFiles := addSigningFlags(command)
	addRelease4IDsFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		ids, err := loadRelease4IDs(command)
		if err != nil {
			return err
		}
		sender, signers, err := loadSender(command, ledger, *keyFiles)
		if err != nil {
			return err
		} else if err := checkMigration(command, ledger, sender, ids); err != nil {
			return err
		} else if err := checkReceiptFlag(command); err != nil {
			return err
		}
		receipt, err := ledger.MigrateAccount(command.Context(), sender, ids, signers...)
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return &exitError{code: exitNoAnswer, cause: fmt.Errorf("%w; run this command again", err)}
		} else if receipt == nil {
			return err
		}
		if getReceiptPath(command) != "" {
			if err := fetchAndSaveReceipt(command, ledger, receipt); err != nil {
				printWarning(command, "the transaction is committed, but --receipt was not written: "+err.Error())
			}
		}
		if err == nil {
			printNotice(command, fmt.Sprintf("Closed %d payment IDs of release 4", len(ids)))
		}
		return errors.Join(reportReceipt(command, receipt, payment.Payment{Kind: "migrate", Account: sender}), err)
	})
	return command
}

// checkMigration rejects a co-signer without --from, who would close the listed IDs for the wrong account.
// It also rejects a result of loadRelease4IDs that could leave an ID of release 4 open.
func checkMigration(command *cobra.Command, ledger *client.Client, account protocol.Address, ids []string) error {
	if hasRecords, err := hasPaymentRecords(command, ledger); err != nil {
		return err
	} else if !hasRecords {
		return protocol.NewRefusal(protocol.RefusalFeatureNotActive, "a migration needs protocol version %d: see 'nerova upgrade status'", record.Version)
	}
	if err := checkDelegateFlag(command, ledger, account); err != nil {
		return err
	}
	if ledger.CheckRelease4IDs(command.Context(), account, ids) != nil {
		return newUsageError("release 4 may have paid IDs from account %s, which could be paid again after its migration: "+
			"list them with --%s FILE, or pass --%s if it has paid none.\n%s", account, release4IDsFlag, noRelease4IDsFlag, release4IDsHelp)
	}
	return nil
}

func newMigrateDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "migrate --signer PUBLIC_KEY (--release-4-ids FILE | --no-release-4-ids) --output FILE",
		Short:   "Write an unsigned migration of an account to payment records",
		Long:    "Write an unsigned migration of an account to payment records.\n\n" + migrationHelp,
		Example: "  nerova transaction create migrate --signer nrvpub3b6a... --release-4-ids paid-ids.csv --output migrate.json",
	}
	addRelease4IDsFlags(command)
	isPartial := command.Flags().Bool("partial", false, fmt.Sprintf("only close the listed IDs, of which one transaction holds %d", record.MaxListSize))
	return setAccountDraftAction(command, func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		ids, err := loadRelease4IDs(command)
		if err != nil {
			return nil, err
		} else if err := checkMigration(command, ledger, sender, ids); err != nil {
			return nil, err
		}
		asset, err := findHeldAsset(command, ledger, sender)
		migrations := record.NewMigrations(asset, ids)
		if len(migrations) > 1 {
			return nil, newUsageError("--%s has %d IDs, and a transaction holds %d: split the list, and submit all parts but the last first, each with --partial",
				release4IDsFlag, len(ids), record.MaxListSize)
		} else if migrations[0].IsPartial = *isPartial; *isPartial && len(ids) == 0 {
			return nil, newUsageError("--partial requires --%s", release4IDsFlag)
		}
		return migrations[0], err
	})
}

// errNotMigrated is client.ErrNotMigrated with the command that ends it.
var errNotMigrated = errors.New("a paying account has not migrated to payment records: stop its clients of releases 4 and 5, " +
	"run 'nerova account migrate' with --release-4-ids or --no-release-4-ids, and repeat this command")

// checkMigrated returns errNotMigrated, which the ledger would otherwise report only after the signing.
func checkMigrated(command *cobra.Command, ledger *client.Client, accounts ...protocol.Address) error {
	for _, account := range accounts {
		mode, err := ledger.GetPaymentMode(command.Context(), account)
		if err == nil && mode == client.PaymentModeUnmigrated {
			err = errNotMigrated
		}
		if err != nil {
			return fmt.Errorf("account %s: %w", account, err)
		}
	}
	return nil
}
