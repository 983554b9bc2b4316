package gateway

import (
	"context"
	"iter"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
)

// ledgerClient is the part of client.Client that a Service calls. Tests replace it to choose the order of concurrent calls.
type ledgerClient interface {
	Connect(ctx context.Context) error
	EstimateBlockTime(ctx context.Context) time.Time
	GetVerifiedHeight() uint64
	WaitForHeight(ctx context.Context, height uint64, options ...client.Option) error
	HasPaymentRecords(ctx context.Context) (bool, error)

	GetState(ctx context.Context, key protocol.Hash, options ...client.Option) ([]byte, *protocol.CertifiedHeader, error)
	GetAssets(ctx context.Context, options ...client.Option) ([]protocol.Asset, error)
	GetBalance(ctx context.Context, address protocol.Address, asset protocol.AssetID, options ...client.Option) (*client.Balance, error)
	GetBalances(ctx context.Context, address protocol.Address, firstAsset protocol.AssetID, count int, options ...client.Option) ([]*client.Balance, error)
	GetHold(ctx context.Context, payer protocol.Address, id string, options ...client.Option) (client.HoldState, error)
	GetKeyStatuses(ctx context.Context, account protocol.Address, keys []protocol.IdempotencyKey, options ...client.Option) ([]client.KeyStatus, error)
	GetKeyStatus(ctx context.Context, account protocol.Address, key protocol.IdempotencyKey, options ...client.Option) (client.KeyStatus, error)
	GetPaymentMode(ctx context.Context, account protocol.Address) (client.PaymentMode, error)
	GetPaymentStatus(ctx context.Context, p client.Payment) (client.Resolution, error)
	ResolvePayments(ctx context.Context, account protocol.Address, operations []protocol.Operation, options ...client.ResolveOption) ([]client.Resolution, error)
	VisitPayments(
		ctx context.Context, account protocol.Address, count int, getOperation func(int) protocol.Operation, visit func(int, client.Resolution), options ...client.ResolveOption,
	) error
	SelectCancelAsset(ctx context.Context, account protocol.Address, asset protocol.AssetID) protocol.AssetID

	FindCredit(ctx context.Context, payee, payer protocol.Address, id string) (*client.CommittedTransaction, error)
	FindOriginal(ctx context.Context, payee protocol.Address, r client.Return) (*client.OriginalPayment, error)
	ReadPeriod(ctx context.Context, query client.PeriodQuery, visit func(*client.StatementEntry) error) (client.Period, error)
	StreamBlocks(ctx context.Context, blockRange client.BlockRange, options ...client.Option) iter.Seq2[*client.Block, error]
	StreamEntries(ctx context.Context, query client.EntryQuery, options ...client.Option) iter.Seq2[client.EntryBatch, error]

	PayOnce(ctx context.Context, p client.Payment, signers ...protocol.Signer) (client.PaymentResult, error)
	CancelPayment(ctx context.Context, p client.Payment, signers ...protocol.Signer) (client.PaymentResult, error)
	CancelKeyFor(ctx context.Context, account protocol.Address, cancel keyed.Cancel, signers ...protocol.Signer) (keyed.Status, error)
	Reserve(ctx context.Context, r client.Reservation, signers ...protocol.Signer) (client.HoldResult, error)
	SettleHold(ctx context.Context, account protocol.Address, settle hold.Settle, signers ...protocol.Signer) (client.HoldResult, error)
	RejectHold(ctx context.Context, account protocol.Address, reject hold.Reject, signers ...protocol.Signer) (client.HoldResult, error)
	ReturnPayment(ctx context.Context, r client.Return, signers ...protocol.Signer) (client.PaymentResult, error)
}
