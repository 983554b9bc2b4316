package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

const (
	// accountCount makes the state several pages.
	accountCount = 200
	// batchCount is the number of batches that each process commits under the last version.
	batchCount = 12
	// validityMs is short, so that the block log stores index runs of expired IDs.
	validityMs = 3000
)

// writeHome runs one validator from protocol version 1 to the last of release, and kills it.
func writeHome(ctx context.Context, directory, binaryPath string, release int) error {
	if err := runValidator(ctx, directory, release); err != nil {
		return err
	}
	home := devnet.GetHomeDirectory(directory, 0)
	for _, command := range []string{"version", "verify"} {
		output, err := runRelease(ctx, home, binaryPath, command, "--json")
		if err := errors.Join(err, os.WriteFile(filepath.Join(home, command+".json"), output, 0o600)); err != nil {
			return err
		}
	}
	return makeRelocatable(home)
}

func makeRelocatable(home string) error {
	settings, err := config.Load(home)
	if err != nil {
		return err
	}
	source := settings.GenesisBalances
	settings.GenesisBalances = "balances"
	return errors.Join(
		os.Rename(source, filepath.Join(home, settings.GenesisBalances)), settings.Save(home),
		os.Remove(filepath.Join(home, "admin.sock")), os.Remove(filepath.Join(home, devnet.LogFileName)),
	)
}

// runValidator leaves a checkpoint from a graceful stop, and later blocks that only the log holds.
func runValidator(ctx context.Context, directory string, release int) (err error) {
	plan := scenario.New(1, 1)
	plan.BlockIntervalMs, plan.ActivationDelay, plan.InitialBinaries = 250, 5, map[int]string{0: plan.GetBinary(release)}
	accounts := loadgen.TraceHeader{Accounts: accountCount, Assets: 2, InitialBalance: protocol.NewAmount(1000)}
	network, err := devnet.CreateNetwork(ctx, devnet.Specification{Scenario: plan, Accounts: accounts},
		devnet.Options{Directory: directory, ReleaseDirectory: "bin"})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	// The working tree imported this state. Without it, the release imports its own.
	if err := errors.Join(os.RemoveAll(config.StateDirectory(devnet.GetHomeDirectory(directory, 0))), network.Start()); err != nil {
		return err
	}
	target := scenario.Target{Validators: []int{0}}
	for _, event := range []scenario.Event{{Action: scenario.Upgrade, Release: release, Target: target}, {Action: scenario.Kill, Target: target}} {
		if err := commitBatches(ctx, network, protocol.Version(release)); err != nil {
			return err
		}
		if err := network.ApplyEvent(event); err != nil {
			return err
		}
	}
	return nil
}

func commitBatches(ctx context.Context, network *devnet.Network, lastVersion protocol.Version) error {
	connection, err := network.NewClient()
	if err := errors.Join(err, network.WaitUntilVoting(ctx, time.Now().Add(timeout))); err != nil {
		return err
	}
	for remainingCount := batchCount; remainingCount > 0; {
		status, err := connection.GetStatus(ctx, 0)
		if err != nil {
			return err
		}
		version := protocol.Version(status.GetProtocolVersion())
		if err := commitBatch(ctx, connection, version, status.GetHeight()); err != nil {
			return fmt.Errorf("submit at height %d: %w", status.GetHeight(), err)
		}
		if version == lastVersion {
			remainingCount--
		}
	}
	if lastVersion < record.Version {
		return nil
	}
	return commitRecords(ctx, connection)
}

// commitRecords commits each kind of payment record. Its accounts send none of the earlier keyed formats, which a migration ends.
func commitRecords(ctx context.Context, connection *client.Client) error {
	payer, payee, nowMs := loadgen.DeriveKey(2), loadgen.DeriveKey(3), uint64(time.Now().UnixMilli())
	payerAddress, amount := payer.PublicKey().Address(), protocol.NewAmount(2)
	transfer := protocol.Transfer{To: payee.PublicKey().Address(), Amount: amount}
	newDetails := func(name string) record.Details { return record.Details{ID: fmt.Sprint(name, nowMs)} }
	newReserve := func(name string) hold.Reserve {
		return hold.Reserve{Terms: hold.Terms{DeadlineMs: nowMs + 60_000, DurationMs: 60_000, Payee: transfer.To, Amount: amount}, Details: newDetails(name)}
	}
	dated, settled := newDetails("dated"), newReserve("settled").BuildHold(payerAddress)
	dated.CreatedMs = nowMs
	for _, step := range []struct {
		signer    *protocol.PrivateKey
		operation protocol.Operation
	}{
		{payer, record.Migrate{}},
		{payee, record.Migrate{}},
		{payer, record.Payment{Operation: transfer, Details: dated}},
		{payer, account.NewDelegated(payerAddress, record.Payment{Operation: transfer, Details: newDetails("delegated")})},
		{payer, record.Cancel{Details: newDetails("canceled")}},
		{payer, newReserve("reserved")},
		{payer, newReserve("settled")},
		{payer, newReserve("rejected")},
		{payee, hold.Settle{Hold: settled, Amount: amount}},
		{payee, hold.Reject{Hold: newReserve("rejected").BuildHold(payerAddress), Reason: "AC04"}},
		{payee, hold.Return{
			Transfer: protocol.Transfer{To: payerAddress, Amount: amount}, Original: hold.Original{Amount: amount, Label: settled.Label}, Details: newDetails("return"),
		}},
	} {
		receipt, err := submitOperation(ctx, connection, step.signer, step.operation, 0)
		if err != nil {
			return fmt.Errorf("submit %T: %w", step.operation, err)
		} else if code := receipt.Result.Code; code != protocol.ResultSucceeded {
			return fmt.Errorf("result of %T is %s, expected a success", step.operation, code)
		}
	}
	return nil
}

func submitOperation(ctx context.Context, connection *client.Client, signer *protocol.PrivateKey, operation protocol.Operation, nonce uint64) (*protocol.Receipt, error) {
	expiryMs := uint64(time.Now().UnixMilli()) + validityMs
	transaction, err := protocol.NewBody(connection.GetGenesisHash(), expiryMs, nonce, operation, signer.PublicKey()).Sign(signer)
	if err != nil {
		return nil, err
	}
	return connection.Submit(ctx, transaction)
}

// commitBatch commits every payment format of version up to 4, and an overdraft.
func commitBatch(ctx context.Context, connection *client.Client, version protocol.Version, height uint64) error {
	issuer := loadgen.DeriveKey(0)
	transfer := protocol.Transfer{To: loadgen.DeriveKey(10 * height).PublicKey().Address(), Amount: protocol.NewAmount(2)}
	leg := settlement.Leg{From: issuer.PublicKey().Address(), To: transfer.To, Asset: 1, Amount: transfer.Amount}
	newDetails := func(series byte) keyed.Details {
		return keyed.Details{Key: protocol.IdempotencyKey{Series: protocol.Series{series}, Index: height}, Reference: "INV-2"}
	}
	var group errgroup.Group
	for _, operation := range []protocol.Operation{
		transfer, protocol.Mint(transfer), protocol.Burn{Amount: transfer.Amount},
		protocol.Transfer{To: transfer.To, Amount: protocol.MaxAmount()},
		reference.Transfer{Transfer: transfer, Reference: "INV-1"},
		settlement.Settlement{Legs: []settlement.Leg{leg, leg}},
		keyed.Transfer{Transfer: transfer, Details: newDetails(1)},
		keyed.Mint{Mint: protocol.Mint(transfer), Details: newDetails(2)},
		keyed.Burn{Burn: protocol.Burn{Amount: transfer.Amount}, Details: newDetails(3)},
		keyed.Settlement{Settlement: settlement.Settlement{Legs: []settlement.Leg{leg, leg}}, Details: newDetails(4)},
		keyed.Cancel{Key: newDetails(5).Key},
		account.NewDelegated(leg.From, transfer),
		account.Freeze{Holder: loadgen.DeriveKey(1).PublicKey().Address(), IsFrozen: true},
	} {
		if operation.Format().Version > version {
			continue
		}
		group.Go(func() error {
			_, err := submitOperation(ctx, connection, issuer, operation, height)
			return err
		})
	}
	return group.Wait()
}
