package dashboard

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/monitoring"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// A search result lists no more than these, and says so.
const (
	maxListedTransactions = 25
	maxListedAssets       = 256
)

// searchResult has exactly one of its pointers set.
type searchResult struct {
	PageVersion string             `json:"page_version"`
	Block       *blockDetail       `json:"block,omitempty"`
	Transaction *transactionDetail `json:"transaction,omitempty"`
	Account     *accountDetail     `json:"account,omitempty"`
}

type blockDetail struct {
	blockSummary
	timelineDetail
	StateRoot protocol.Hash `json:"state_root"`
	// Transactions is a page of at most PageSize, from index FirstIndex.
	FirstIndex   int                  `json:"first_index"`
	PageSize     int                  `json:"page_size"`
	Transactions []*transactionDetail `json:"transactions"`
}

type transactionDetail struct {
	ID protocol.TransactionID `json:"id"`
	// Status is a result code, "pending", "not_found" or "unknown".
	Status  string `json:"status"`
	Message string `json:"message,omitempty"`
	// The remaining fields are set for a committed transaction.
	Height    uint64                  `json:"height,omitzero"`
	Index     int                     `json:"index"`
	TimeMs    uint64                  `json:"time_ms,omitzero"`
	Kind      string                  `json:"kind,omitempty"`
	Reference string                  `json:"reference,omitempty"`
	Key       protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
	PaymentID string                  `json:"payment_id,omitempty"`
	Legs      []legDetail             `json:"legs,omitempty"`
	// Account is set for an operation of an account that has no legs.
	Account     protocol.Address   `json:"account,omitzero"`
	Restriction *restrictionDetail `json:"restriction,omitempty"`
	NewSigners  *signersDetail     `json:"new_signers,omitempty"`
	Hold        *holdDetail        `json:"hold,omitempty"`
	Reason      string             `json:"reason,omitempty"`
	Preimage    string             `json:"preimage,omitempty"`
	OriginalID  string             `json:"original_payment_id,omitempty"`
}

type holdDetail struct {
	assetAmount
	Payer      protocol.Address `json:"payer"`
	Payee      protocol.Address `json:"payee"`
	Resolver   protocol.Address `json:"resolver,omitzero"`
	HashLock   protocol.Hash    `json:"hash_lock,omitzero"`
	DeadlineMs uint64           `json:"deadline_ms"`
}

type restrictionDetail struct {
	Asset  string            `json:"asset"`
	Holder *protocol.Address `json:"holder,omitempty"`
}

// signersDetail has no keys for an account that its original key controls.
type signersDetail struct {
	Threshold uint8                     `json:"threshold"`
	Keys      []protocol.ChecksummedKey `json:"keys"`
}

func describeSigners(signers protocol.SignerSet) *signersDetail {
	return &signersDetail{Threshold: signers.Threshold, Keys: signers.ListChecksummedKeys()}
}

// assetAmount holds decimal text, because a JavaScript number has only 53 bits.
type assetAmount struct {
	Asset  string `json:"asset"`
	Amount string `json:"amount"`
}

type legDetail struct {
	From *protocol.Address `json:"from"`
	To   *protocol.Address `json:"to"`
	assetAmount
}

type accountDetail struct {
	Address    protocol.Address `json:"address"`
	Balances   []balanceDetail  `json:"balances"`
	AssetCount int              `json:"asset_count"`
	Signers    *signersDetail   `json:"signers"`
}

type balanceDetail struct {
	assetAmount
	// Held is nil unless holds reserve an amount in addition.
	Held     *assetAmount `json:"held,omitempty"`
	Height   uint64       `json:"height"`
	IsFrozen bool         `json:"is_frozen"`
	IsPaused bool         `json:"is_paused"`
}

// runExclusively keeps the expensive requests of all viewers on one core.
func (s *server) runExclusively(ctx context.Context, work func() (any, error)) (any, error) {
	select {
	case s.workSlot <- struct{}{}:
		defer func() { <-s.workSlot }()
		return work()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *server) searchLedger(request *http.Request, sample *monitoring.Sample) (any, error) {
	if s.Ledger == nil {
		return nil, errors.New("the node is loading a snapshot")
	}
	query := strings.ToLower(strings.TrimSpace(request.FormValue("query")))
	return s.runExclusively(request.Context(), func() (any, error) { return s.runQuery(request.Context(), query, sample) })
}

func (s *server) runQuery(ctx context.Context, query string, sample *monitoring.Sample) (result searchResult, err error) {
	result.PageVersion = s.pageVersion
	var id protocol.TransactionID
	// The page prints heights with commas.
	heightText, indexText, _ := strings.Cut(strings.ReplaceAll(query, ",", ""), ":")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	firstIndex, indexErr := strconv.ParseUint(cmp.Or(indexText, "0"), 10, 30)
	switch {
	case id.UnmarshalText([]byte(query)) == nil:
		result.Transaction, err = s.findTransaction(id, sample.System)
	case heightErr == nil && indexErr == nil:
		result.Block, err = s.findBlock(height, int(firstIndex), sample.System)
	case strings.HasPrefix(query, "nrv"):
		result.Account, err = s.findAccount(ctx, query, sample.System)
	default:
		err = newInputError("%.100q is not a height, an address or a transaction ID of %d hexadecimal digits", query, 2*len(id))
	}
	return result, err
}

func (s *server) findBlock(height uint64, firstIndex int, system *rules.System) (*blockDetail, error) {
	if height == 0 {
		return nil, newInputError("height 0 is the genesis, %s, and has no block", system.Genesis)
	}
	record, err := s.Ledger.ReadRecord(height)
	if errors.Is(err, blocklog.ErrNotCommitted) {
		return nil, newInputError("this node has not committed height %d", height)
	} else if err != nil {
		return nil, err
	}
	if firstIndex >= max(len(record.Transactions), 1) {
		return nil, newInputError("block %d has %d transactions, and no index %d", height, len(record.Transactions), firstIndex)
	}
	block := &blockDetail{
		blockSummary: summarizeBlock(record.CertifiedHeader, system.Validators), StateRoot: record.Header.StateRoot,
		FirstIndex: firstIndex, PageSize: maxListedTransactions, timelineDetail: s.describeTimeline(height),
	}
	for index := firstIndex; index < min(len(record.Transactions), firstIndex+maxListedTransactions); index++ {
		transaction, err := describeTransaction(record, index, system)
		if err != nil {
			return nil, err
		}
		block.Transactions = append(block.Transactions, transaction)
	}
	return block, nil
}

func (s *server) findTransaction(id protocol.TransactionID, system *rules.System) (*transactionDetail, error) {
	state := s.Ledger.FindTransaction(id)
	switch {
	case state.Refusal != nil:
		return describeRefusal(id, state.Refusal), nil
	case state.IsPending:
		return &transactionDetail{ID: id, Status: "pending", Message: "this node has admitted the transaction, and no block holds it yet"}, nil
	case state.Receipt == nil:
		return &transactionDetail{ID: id, Status: "not_found", Message: "no committed transaction has this ID yet; it may be pending at another node until it expires"}, nil
	}
	record, err := s.Ledger.ReadRecord(state.Receipt.Block.Header.Height)
	if err != nil {
		return nil, err
	}
	return describeTransaction(record, int(state.Receipt.Index), system)
}

// describeRefusal never reports a refusal code as a result: the code derives
// from the ID alone, which may be a mistyped ID of a paid transaction.
func describeRefusal(id protocol.TransactionID, refusal *protocol.Refusal) *transactionDetail {
	const notFoundMessage = "no transaction has this ID; check that each digit is correct"
	switch refusal.Code {
	case protocol.RefusalExpired:
		return &transactionDetail{ID: id, Status: "not_found", Message: notFoundMessage + ". If it is, the transaction can no longer commit"}
	case protocol.RefusalExpiryTooFar:
		return &transactionDetail{ID: id, Status: "not_found", Message: notFoundMessage}
	default:
		return &transactionDetail{ID: id, Status: "unknown", Message: "the transaction may have been paid, so ask another node: " + refusal.Message}
	}
}

// failureMessages has the failures that do not mean that the payment is simply unpaid.
var failureMessages = map[protocol.ResultCode]string{
	protocol.ResultHoldReserved:    "an earlier transaction has reserved this hold, so this duplicate moved nothing",
	protocol.ResultHoldSettled:     "an earlier transaction has settled this hold, so this one moved nothing; do not pay it again",
	protocol.ResultKeyConsumed:     "an earlier payment with this idempotency key succeeded, or a hold has used the ID, so this duplicate moved nothing; do not pay it again",
	protocol.ResultAlreadyPaid:     "an earlier payment with this payment ID and these contents succeeded, so this duplicate moved nothing; do not pay it again",
	protocol.ResultPaymentConflict: "an earlier payment with this payment ID and other contents succeeded, or a hold has used the ID, so this one moved nothing",
	protocol.ResultTooOld:          "this transaction moved nothing, but an earlier payment with this payment ID may have succeeded: see the account's statement",
}

func describeTransaction(record *blocklog.Record, index int, system *rules.System) (*transactionDetail, error) {
	decoded, err := payment.Decode(record.Transactions[index].Body())
	if err != nil {
		return nil, err
	}
	result := record.Results[index]
	transaction := &transactionDetail{
		ID: result.ID, Status: result.Code.String(), Height: record.Header.Height, Index: index, TimeMs: record.Header.TimeMs,
		Kind: decoded.Kind, Reference: decoded.Reference, Key: decoded.Key, PaymentID: decoded.ID, Reason: decoded.Reason, Preimage: hex.EncodeToString(decoded.Preimage),
	}
	if held := decoded.Hold; held != nil {
		transaction.Hold = &holdDetail{
			assetAmount: formatAnyAmount(held.Amount, held.Asset, system), Payer: held.Payer, Payee: held.Payee, Resolver: held.Resolver, HashLock: held.HashLock, DeadlineMs: held.DeadlineMs,
		}
	}
	if decoded.Original != nil {
		transaction.OriginalID = decoded.Original.ID
	}
	if result.Code != protocol.ResultSucceeded {
		transaction.Message = cmp.Or(failureMessages[result.Code], "the transaction failed and changed nothing")
	}
	if len(decoded.Legs) == 0 {
		transaction.Account = decoded.Account
	}
	if decoded.NewSigners != nil {
		transaction.NewSigners = describeSigners(*decoded.NewSigners)
	}
	if restriction := decoded.Restriction; restriction != nil {
		transaction.Restriction = &restrictionDetail{Asset: "undefined asset " + strconv.Itoa(int(restriction.Asset)), Holder: restriction.Holder}
		if system.HasAsset(restriction.Asset) {
			transaction.Restriction.Asset = system.Assets[restriction.Asset].Code
		}
	}
	for _, leg := range decoded.Legs {
		transaction.Legs = append(transaction.Legs, legDetail{From: leg.From, To: leg.To, assetAmount: formatAnyAmount(leg.Amount, leg.Asset, system)})
	}
	return transaction, nil
}

func (s *server) findAccount(ctx context.Context, text string, system *rules.System) (*accountDetail, error) {
	address, err := protocol.ParseAddress(text)
	if err != nil {
		return nil, newInputError("%v", err)
	}
	value, _, _, err := s.readValue(ctx, protocol.ComputeSignersKey(address))
	signers, decodeErr := protocol.DecodeSignerSet(value)
	if err := cmp.Or(err, decodeErr); err != nil {
		return nil, err
	}
	account := &accountDetail{Address: address, AssetCount: len(system.Assets), Signers: describeSigners(signers)}
	for assetID := range protocol.AssetID(min(len(system.Assets), maxListedAssets)) {
		key := protocol.ComputeBalanceKey(address, assetID)
		value, heldValue, height, err := s.readValue(ctx, key)
		amount, decodeErr := protocol.DecodeBalance(value)
		held, heldErr := protocol.DecodeBalance(heldValue)
		if err := cmp.Or(err, decodeErr, heldErr); err != nil {
			return nil, err
		}
		balance := balanceDetail{
			assetAmount: formatAmount(amount, system.Assets[assetID]), Height: height,
			IsFrozen: protocol.IsBalanceFrozen(value), IsPaused: system.PausedAssets.Contains(assetID),
		}
		if !held.IsZero() {
			balance.Held = new(formatAmount(held, system.Assets[assetID]))
		}
		account.Balances = append(account.Balances, balance)
	}
	return account, nil
}

// readValue takes the value from a verified proof, so that damaged state gives an error. Only a balance has a heldValue.
func (s *server) readValue(ctx context.Context, key protocol.Hash) (value, heldValue []byte, height uint64, err error) {
	proof, block, err := s.Ledger.ProveKey(ctx, key, 0)
	if err != nil {
		return nil, nil, 0, err
	}
	value, err = proof.Verify(block.Header.StateRoot, key)
	return value, proof.Leaf.FindValue(new(protocol.FindHeldKey(key))), block.Header.Height, err
}

func formatAmount(amount protocol.Amount, asset protocol.Asset) assetAmount {
	return assetAmount{Asset: asset.Code, Amount: amount.FormatDecimal(asset.Scale)}
}

// formatAnyAmount also accepts an asset that does not exist, which a failed transaction can name.
func formatAnyAmount(amount protocol.Amount, assetID protocol.AssetID, system *rules.System) assetAmount {
	if system.HasAsset(assetID) {
		return formatAmount(amount, system.Assets[assetID])
	}
	return formatAmount(amount, protocol.Asset{Code: "base units of asset " + strconv.Itoa(int(assetID))})
}
