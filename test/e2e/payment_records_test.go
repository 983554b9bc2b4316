package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

func deriveAddress(accountIndex uint64) protocol.Address {
	return loadgen.DeriveKey(accountIndex).PublicKey().Address()
}

func newIDPayment(id string, recipient protocol.Address, units uint64) client.Payment {
	return client.Payment{ID: id, Operation: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(units)}}
}

func (p *payer) newClient(settings client.Config) *client.Client {
	settings.Endpoints, settings.Genesis = p.network.ListEndpoints(), p.ledger.GetGenesisHash()
	ledger, err := client.New(settings)
	require.NoError(p.t, err)
	p.t.Cleanup(ledger.Close)
	return ledger
}

// activateVersion6 restarts both validators with SIGKILL, so calls in flight also meet a halt.
func (p *payer) activateVersion6() {
	p.setMaxSignalVersion(record.Version)
	require.NoError(p.t, p.network.ApplyEvent(newEvent(0, scenario.Kill, 0, 1)))
	require.NoError(p.t, p.network.ApplyEvent(newEvent(0, scenario.Start, 0, 1)))
	waitUntil(p.t, func() bool {
		isActive, _ := p.ledger.HasPaymentRecords(p.t.Context())
		return isActive
	})
}

func requireStatus(t *testing.T, ledger *client.Client, expected client.PaymentStatus, call client.Payment) {
	t.Helper()
	resolution, err := ledger.GetPaymentStatus(t.Context(), call)
	require.NoError(t, err)
	require.Equal(t, expected, resolution.Status, call.ID)
}

func TestSDKPaysThroughRecords(t *testing.T) {
	t.Parallel()
	p, ctx, treasury, recipient := startPayer(t, latestRelease), t.Context(), loadgen.DeriveKey(0), protocol.Address{1}
	rent := newIDPayment("007abcDEF", recipient, 10)
	rent.From, rent.Reference, rent.MessageDigest, rent.CreatedAt = deriveAddress(0), "May", protocol.Hash{7}, time.Now().Add(-time.Hour)
	requireStatus(t, p.ledger, client.PaymentOpen, rent)
	for _, expected := range []protocol.ResultCode{protocol.ResultSucceeded, protocol.ResultAlreadyPaid} {
		result, err := p.newClient(client.Config{}).PayOnce(ctx, rent, treasury)
		require.NoError(t, err)
		require.True(t, result.IsPaid)
		require.Equal(t, expected, result.Receipt.Result.Code)
		require.NoError(t, p.ledger.WaitForHeight(ctx, result.Block.Header.Height))
	}
	respelled := rent
	respelled.ID = "007ABCdef"
	result, err := p.ledger.PayOnce(ctx, respelled, treasury)
	require.ErrorIs(t, err, client.ErrPaymentConflict)
	require.ErrorContains(t, err, `in the spelling "007abcDEF"`)
	require.False(t, result.IsPaid)
	requireStatus(t, p.ledger, client.PaymentPaid, rent)
	requireStatus(t, p.ledger, client.PaymentConflict, respelled)
	requireStatus(t, p.ledger, client.PaymentPaid, client.Payment{ID: respelled.ID, From: rent.From})

	page, err := p.ledger.GetStatement(ctx, client.StatementQuery{Address: recipient, PaymentID: "007ABCDEF"})
	require.NoError(t, err)
	require.Len(t, page.Entries, 3, "each call is one transaction")
	require.Equal(t, rent.ID, page.Entries[0].Payment.ID)
	operation, err := rent.BuildOperation()
	require.NoError(t, err)
	resolutions, err := p.ledger.ResolvePayments(ctx, rent.From, []protocol.Operation{operation}, client.WithConsumers)
	require.NoError(t, err)
	require.Equal(t, page.Entries[0].Receipt.Result, resolutions[0].Consumer.Receipt.Result)

	service := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, p.network.ListEndpoints()[1], connect.WithProtoJSON())
	for amount, expected := range map[string]string{"10": "paid", "11": "conflict"} {
		response, err := service.GetPaymentStatus(ctx, &nerovav1.GetPaymentStatusRequest{
			Payer: rent.From.String(), PaymentId: rent.ID, Reference: "May", MessageDigest: rent.MessageDigest.String(), MinHeight: p.ledger.GetVerifiedHeight(),
			Legs: []*nerovav1.Leg{{From: rent.From.String(), To: recipient.String(), Amount: amount}},
		})
		require.NoError(t, err)
		require.Equal(t, expected, response.GetStatus())
		require.Equal(t, resolutions[0].RecordHeight, response.GetRecordHeight())
	}

	result, err = p.ledger.CancelPayment(ctx, rent, treasury)
	require.NoError(t, err)
	require.True(t, result.IsPaid)
	result, err = p.ledger.CancelPayment(ctx, client.Payment{ID: "fee"}, treasury)
	require.NoError(t, err)
	require.Equal(t, client.PaymentCanceled, result.Status)
	result, err = p.ledger.PayOnce(ctx, newIDPayment("FEE", recipient, 1), treasury)
	require.NoError(t, err)
	require.Equal(t, client.PaymentCanceled, result.Status)

	old := newIDPayment("old", recipient, 1)
	old.From, old.CreatedAt = rent.From, time.Now().AddDate(0, 0, -6)
	for _, call := range []func(context.Context, client.Payment, ...protocol.Signer) (client.PaymentResult, error){p.ledger.PayOnce, p.ledger.CancelPayment} {
		result, err = call(ctx, old, treasury)
		require.ErrorIs(t, err, client.ErrPaymentTooOld)
		require.Equal(t, client.PaymentUnknown, result.Status)
	}
	// Neither does a later payment or cancel of the ID show that the old payment is unpaid.
	for _, old.ID = range []string{old.ID, "fee", rent.ID} {
		requireStatus(t, p.ledger, client.PaymentUnknown, old)
	}
	require.Equal(t, "10", p.getUnits(recipient, 0))
}

func TestFundedCosignerWhoOmitsTheAccountPaysOnce(t *testing.T) {
	t.Parallel()
	p, ctx, cosigner, recipient := startPayer(t, latestRelease), t.Context(), loadgen.DeriveKey(2), protocol.Address{1}
	signers, err := protocol.NewSignerSet(1, cosigner.PublicKey())
	require.NoError(t, err)
	transaction, err := p.ledger.Sign(account.SetSigners{Signers: signers}, loadgen.DeriveKey(1))
	require.NoError(t, err)
	_, err = p.ledger.Submit(ctx, transaction)
	require.NoError(t, err)
	rent := newIDPayment("rent", recipient, 10)
	rent.From = deriveAddress(1)
	result, err := p.ledger.PayOnce(ctx, rent, cosigner)
	require.NoError(t, err)
	require.True(t, result.IsPaid)

	_, err = p.newClient(client.Config{}).PayOnce(ctx, newIDPayment("rent", recipient, 10), cosigner)
	require.ErrorIs(t, err, client.ErrAccountRequired)
	own := newIDPayment("own", recipient, 1)
	own.From = deriveAddress(2)
	_, err = p.ledger.PayOnce(ctx, own, cosigner)
	require.NoError(t, err)
	require.Equal(t, "11", p.getUnits(recipient, 0))
}

func TestSimultaneousOrdersOfASettlementsLegsPayOnce(t *testing.T) {
	t.Parallel()
	p, recipient, key := startPayer(t, latestRelease), protocol.Address{1}, protocol.IdempotencyKey{Series: client.GenerateSeries(), Index: 3}
	var group errgroup.Group
	for _, order := range [][]uint64{{1, 2}, {2, 1}} {
		var operation settlement.Settlement
		var signers []protocol.Signer
		for _, index := range order {
			operation.Legs = append(operation.Legs, settlement.Leg{From: deriveAddress(index), To: recipient, Amount: protocol.NewAmount(1)})
			signers = append(signers, loadgen.DeriveKey(index))
		}
		keyed, err := p.ledger.AttachKey(t.Context(), protocol.Address{}, operation, key, "")
		require.NoError(t, err)
		transaction, err := p.ledger.SignFor(protocol.Address{}, keyed, signers...)
		require.NoError(t, err)
		group.Go(func() error {
			receipt, err := p.ledger.Submit(t.Context(), transaction)
			if err != nil {
				return err
			}
			result, err := p.ledger.ResolveReceipt(t.Context(), transaction.Body(), receipt)
			if err == nil && !result.IsPaid {
				err = fmt.Errorf("status is %s, expected paid", result.Status)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Equal(t, "2", p.getUnits(recipient, 0))
}

func TestLimitedTokensReadAPaymentsStatus(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	node, ctx, recipient := founders[0], t.Context(), protocol.Address{1}
	newLimitedClient := func(name string, address protocol.Address, trustsNodeState bool) *client.Client {
		path := filepath.Join(t.TempDir(), "token")
		node.captureStreams(0, "token", "create", name, "--account", address.String(), "--output", path)
		token, err := os.ReadFile(path)
		require.NoError(t, err)
		ledger, err := client.New(client.Config{
			Endpoints: []string{node.apiAddress}, Genesis: node.genesis.Hash(), Token: strings.TrimSpace(string(token)), TrustsNodeState: trustsNodeState,
		})
		require.NoError(t, err)
		t.Cleanup(ledger.Close)
		return ledger
	}
	rent, fee := newIDPayment("rent", recipient, 10), newIDPayment("fee", protocol.Address{2}, 10)
	rent.From, fee.From = deriveAddress(0), deriveAddress(0)
	// Without TrustsNodeState, every read of such a token fails.
	payer := newLimitedClient("gateway", rent.From, false)
	var height uint64
	for _, call := range []client.Payment{rent, rent, fee} {
		result, err := payer.PayOnce(ctx, call, loadgen.DeriveKey(0))
		require.NoError(t, err)
		require.True(t, result.IsPaid)
		height = result.Block.Header.Height
	}
	payer, payee := newLimitedClient("payer", rent.From, true), newLimitedClient("payee", recipient, true)
	for _, ledger := range []*client.Client{payer, payee} {
		require.NoError(t, ledger.WaitForHeight(ctx, height))
		requireStatus(t, ledger, client.PaymentPaid, rent)
	}
	_, err := payee.GetPaymentStatus(ctx, fee)
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	// The payee cannot tell an ID that paid another account from an open one.
	for id, expected := range map[string]client.PaymentStatus{"fee": client.PaymentConflict, "open": client.PaymentOpen} {
		rent.ID = id
		requireStatus(t, payer, expected, rent)
		requireStatus(t, payee, client.PaymentUnknown, rent)
	}
}

func TestPreparedProgramPaysOnceAcrossActivation(t *testing.T) {
	t.Parallel()
	const workerCount = 8
	p, ctx, signer, recipient := startKeyedPayer(t), t.Context(), loadgen.DeriveKey(1), protocol.Address{1}
	prepared := client.Config{PlanMigration: func(address protocol.Address) ([]string, bool) { return []string{}, address == deriveAddress(1) }}

	// This call signs in the format of version 4, and submits after the migration.
	isWaiting, release, lateResults := make(chan struct{}), make(chan struct{}), make(chan client.PaymentResult, 1)
	late := &delayedSigner{Signer: signer, beforeSigning: sync.OnceFunc(func() {
		close(isWaiting)
		<-release
	})}
	var group errgroup.Group
	group.Go(func() error {
		result, err := p.newClient(client.Config{}).PayOnce(ctx, newIDPayment("late", recipient, 1), late)
		lateResults <- result
		return err
	})
	<-isWaiting

	// Two programs pay the same IDs, until each ID has been paid through a record.
	paidIDs := sync.Map{}
	for _, ledger := range []*client.Client{p.newClient(prepared), p.newClient(prepared)} {
		for worker := range workerCount {
			group.Go(func() error {
				for sequence := 0; ; {
					call := newIDPayment(fmt.Sprintf("inv-%d-%d", worker, sequence), recipient, 1)
					result, err := ledger.PayOnce(ctx, call, signer)
					if errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
						continue
					} else if err != nil || !result.IsPaid {
						return fmt.Errorf("ID %s has status %s: %w", call.ID, result.Status, err)
					}
					paidIDs.Store(call.ID, true)
					if sequence++; result.Receipt.Result.Code == protocol.ResultAlreadyPaid || result.Consumer.Body.Format.Version == record.Version {
						return nil
					}
				}
			})
		}
	}
	waitUntil(t, func() bool {
		_, isPaid := paidIDs.Load("inv-0-1")
		return isPaid
	})
	p.activateVersion6()
	waitUntil(t, func() bool {
		mode, _ := p.ledger.GetPaymentMode(ctx, deriveAddress(1))
		return mode == client.PaymentModeRecords
	})
	close(release)
	require.NoError(t, group.Wait())
	require.Equal(t, record.Version, (<-lateResults).Consumer.Body.Format.Version)
	expectedUnits := 1
	for range paidIDs.Range {
		expectedUnits++
	}
	require.Equal(t, fmt.Sprint(expectedUnits), p.getUnits(recipient, 0))
}

func TestValidatorsPruneDatedRecords(t *testing.T) {
	t.Parallel()
	const paymentCount = 40
	c, founders := foundConsortium(t, 2, latestRelease)
	enactProposal(founders, "--set-parameter", fmt.Sprint("payment_retention_ms=", protocol.MinPaymentRetentionMs))
	require.Regexp(t, `payment_retention_ms +10000\n`, founders[1].runCommand(0, "governance", "state"))
	ledger, recipient, createdAt := c.newClient(nil, founders...), protocol.Address{1}, time.Now()
	calls, operations := make([]client.Payment, paymentCount), make([]protocol.Operation, paymentCount)
	var group errgroup.Group
	for index := range calls {
		// The first record is permanent.
		if calls[index] = newIDPayment(fmt.Sprint("inv-", index), recipient, 1); index > 0 {
			calls[index].CreatedAt = createdAt
		}
		group.Go(func() (err error) {
			if operations[index], err = calls[index].BuildOperation(); err == nil {
				_, err = ledger.PayOnce(t.Context(), calls[index], loadgen.DeriveKey(0))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	waitUntil(t, func() bool {
		resolutions, err := ledger.ResolvePayments(t.Context(), deriveAddress(0), operations)
		return err == nil && !slices.ContainsFunc(resolutions[1:], func(resolution client.Resolution) bool { return resolution.Status != client.PaymentUnknown })
	})

	// A longer retention does not bring the pruned times back.
	enactProposal(founders, "--set-parameter", fmt.Sprint("payment_retention_ms=", protocol.DefaultPaymentRetentionMs))
	_, err := ledger.PayOnce(t.Context(), calls[1], loadgen.DeriveKey(0))
	require.ErrorIs(t, err, client.ErrPaymentTooOld)
	result, err := ledger.PayOnce(t.Context(), calls[0], loadgen.DeriveKey(0))
	require.NoError(t, err)
	require.Equal(t, protocol.ResultAlreadyPaid, result.Receipt.Result.Code)
	balance, err := ledger.GetBalance(t.Context(), recipient, 0)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(paymentCount), balance.Amount)

	// A new node replays the creation and the deletion of the records together.
	follower := c.newClient(nil, founders[0].startFollower("late"))
	waitUntil(t, func() bool { return follower.WaitForHeight(t.Context(), balance.Block.Header.Height) == nil })
}
