package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// PaymentMode is how an account pays IDs.
type PaymentMode uint8

// The modes, in the order in which an account passes through them.
const (
	// PaymentModeKeys means that protocol version 6 is not active, so an ID is paid with an idempotency key.
	PaymentModeKeys PaymentMode = iota
	// PaymentModeUnmigrated means that the account needs MigrateAccount before it pays a new ID.
	PaymentModeUnmigrated
	// PaymentModeRecords means that the account accepts only the keyed formats of version 6.
	PaymentModeRecords
)

// ErrRelease4IDsRequired means that a migration was not submitted, because its list of IDs is nil.
var ErrRelease4IDsRequired = errors.New("release4IDs is nil: list the payment IDs that release 4 has paid from the account, " +
	"which only the payer's own records have, or pass []string{} if it has paid none")

// migrations lets the concurrent payments of an account share one migration.
type migrations struct {
	running singleflight.Group
	// migrated has a key of type protocol.Address for each account that is known to have migrated.
	migrated sync.Map
}

// hasVerifiedActivation reports whether a verified header has activated protocol version 6.
func (c *Client) hasVerifiedActivation() bool {
	_, active := c.verifier.history.getVersions()
	return active >= record.Version
}

// knowsActivation is hasVerifiedActivation after the header that signing needs anyway.
func (c *Client) knowsActivation(ctx context.Context) bool {
	if c.hasVerifiedActivation() {
		return true
	}
	c.EstimateBlockTime(ctx)
	return c.hasVerifiedActivation()
}

// hasOnlyRecords reports whether the network is known to have begun at version 6, so that no earlier format has paid an ID.
func (c *Client) hasOnlyRecords() bool {
	genesis, _ := c.verifier.history.getVersions()
	return genesis >= record.Version
}

// HasPaymentRecords reports whether protocol version 6 is active. Once it is, the call reads nothing.
func (c *Client) HasPaymentRecords(ctx context.Context) (_ bool, err error) {
	if !c.hasVerifiedActivation() {
		_, _, err = c.GetState(ctx, protocol.Hash{}) // Any proof has the latest header.
	}
	return c.hasVerifiedActivation(), err
}

// GetAccountFlags returns the proven flags of an address. On a network that began at protocol version 6, no account needs record.FlagMigrated.
func (c *Client) GetAccountFlags(ctx context.Context, address protocol.Address, options ...Option) (record.AccountFlags, error) {
	value, _, err := c.GetState(ctx, record.ComputeFlagsKey(address), options...)
	if err != nil {
		return 0, err
	}
	return record.DecodeAccountFlags(value)
}

// GetPaymentMode returns the proven mode of account. Once that is PaymentModeRecords, the call reads nothing.
func (c *Client) GetPaymentMode(ctx context.Context, account protocol.Address) (PaymentMode, error) {
	if isActive, err := c.HasPaymentRecords(ctx); err != nil || !isActive {
		return PaymentModeKeys, err
	}
	if _, isMigrated := c.migrations.migrated.Load(account); isMigrated || c.hasOnlyRecords() {
		return PaymentModeRecords, nil
	}
	flags, err := c.GetAccountFlags(ctx, account)
	var policy protocol.PaymentPolicy
	if err == nil && flags&record.FlagMigrated == 0 {
		// A client with a checkpoint may lack the genesis.
		policy, _, err = c.GetPaymentPolicy(ctx)
	}
	if err != nil || flags&record.FlagMigrated == 0 && !policy.HasOnlyRecords {
		return PaymentModeUnmigrated, err
	}
	c.migrations.migrated.Store(account, true)
	return PaymentModeRecords, nil
}

// CheckRelease4IDs returns ErrRelease4IDsRequired if release4IDs is nil and account still needs its migration.
//
// An ID of release 4 that the list omits can be paid again with other contents, and nil is also the value of a list that was
// never loaded. The state cannot prove that there is no such ID: the keys are hashes, release 4 can pay until the migration,
// and even an account without a balance may have minted as a former issuer.
func (c *Client) CheckRelease4IDs(ctx context.Context, account protocol.Address, release4IDs []string) error {
	if release4IDs != nil {
		return nil
	}
	if mode, err := c.GetPaymentMode(ctx, account); err != nil {
		return fmt.Errorf("%w (read the account's payment mode: %w)", ErrRelease4IDsRequired, err)
	} else if mode != PaymentModeRecords {
		return ErrRelease4IDsRequired
	}
	return nil
}

// MigrateAccount closes release4IDs, which must be every payment ID that clients of release 4 have paid from account, and
// then ends the account's use of the keyed formats of version 4. account is as Payment.From. It returns the receipt of the
// last transaction, and an error unless all have succeeded. The call is safe to repeat, also to close more IDs.
// An empty list states that there is no such ID, whereas nil must pass CheckRelease4IDs.
func (c *Client) MigrateAccount(ctx context.Context, account protocol.Address, release4IDs []string, signers ...protocol.Signer) (*protocol.Receipt, error) {
	account = selectAccount(account, signers)
	return c.migrateAccount(ctx, account, c.SelectCancelAsset(ctx, account, 0), release4IDs, signers)
}

func (c *Client) migrateAccount(
	ctx context.Context, account protocol.Address, asset protocol.AssetID, release4IDs []string, signers []protocol.Signer,
) (*protocol.Receipt, error) {
	if err := c.CheckRelease4IDs(ctx, account, release4IDs); err != nil {
		return nil, fmt.Errorf("migrate account %s: %w", account, err)
	}
	// This keeps the new state entries of a block near those of ordinary load.
	const maxConcurrentCount = 32
	submit := func(ctx context.Context, migration record.Migrate) (*protocol.Receipt, error) {
		committed, err := c.signAndSubmit(ctx, account, migration, signers)
		if err == nil && committed.Receipt.Result.Code != protocol.ResultSucceeded {
			err = fmt.Errorf("the result is %s", committed.Receipt.Result.Code)
		}
		if err != nil {
			err = fmt.Errorf("migrate account %s: %w", account, err)
		}
		return committed.Receipt, err
	}
	operations := record.NewMigrations(asset, release4IDs)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCount)
	for _, partial := range operations[:len(operations)-1] {
		group.Go(func() error {
			_, err := submit(groupContext, partial)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	receipt, err := submit(ctx, operations[len(operations)-1])
	if err == nil {
		c.migrations.migrated.Store(account, true)
	}
	return receipt, err
}

// migrateAsPlanned migrates those accounts of contents that Config.PlanMigration permits, and reports whether there were any.
func (c *Client) migrateAsPlanned(ctx context.Context, contents payment.Payment, isCancel bool, signers []protocol.Signer) (hasMigrated bool, _ error) {
	if c.config.PlanMigration == nil {
		return false, nil
	}
	accounts := contents.ListAuthorizingAccounts()
	if isCancel {
		accounts = []protocol.Address{contents.Account}
	}
	for _, account := range accounts {
		// The migration outlives ctx, because other calls may wait for it.
		done := c.migrations.running.DoChan(string(account[:]), func() (any, error) { return c.runPlannedMigration(account, contents, signers) })
		select {
		case result := <-done:
			if result.Err != nil {
				return false, result.Err
			}
			hasMigrated = hasMigrated || result.Val == true
		case <-ctx.Done():
			return false, fmt.Errorf("%w: wait for the migration of account %s: %w", ErrOutcomeUnknown, account, ctx.Err())
		}
	}
	return hasMigrated, nil
}

func (c *Client) runPlannedMigration(account protocol.Address, contents payment.Payment, signers []protocol.Signer) (isMigrated bool, err error) {
	if _, isMigrated := c.migrations.migrated.Load(account); isMigrated {
		return true, nil
	}
	release4IDs, mayMigrate := c.config.PlanMigration(account)
	if !mayMigrate {
		return false, nil
	}
	var asset protocol.AssetID
	if contents.Kind == "settlement" || len(contents.Legs) == 0 {
		// The keys of the other accounts would be marked as delegates.
		if signers, err = c.selectSigners(c.ctx, account, signers); err != nil || signers == nil {
			return false, err
		}
		asset = c.SelectCancelAsset(c.ctx, account, 0)
	} else {
		asset = contents.Legs[0].Asset
	}
	_, err = c.migrateAccount(c.ctx, account, asset, release4IDs, signers)
	return err == nil, err
}
