package api

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// limitedPaths are the only paths that a token with an account limit may call. Add
// one only if its handler applies the limit or discloses nothing about accounts.
var limitedPaths = []string{
	nerovav1connect.LedgerServiceSubmitProcedure, nerovav1connect.LedgerServiceSubmitBatchProcedure, nerovav1connect.LedgerServiceSettleProcedure,
	nerovav1connect.LedgerServiceWaitForReceiptsProcedure, nerovav1connect.LedgerServiceGetHeartbeatProcedure,
	nerovav1connect.LedgerServiceGetBalanceProcedure, nerovav1connect.LedgerServiceGetAssetsProcedure, nerovav1connect.LedgerServiceGetStateProcedure,
	nerovav1connect.LedgerServiceGetKeyStatusesProcedure, nerovav1connect.LedgerServiceGetStatementProcedure, nerovav1connect.LedgerServiceStreamBlocksProcedure,
	nerovav1connect.LedgerServiceGetBalancesProcedure, nerovav1connect.LedgerServiceGetGenesisProcedure, nerovav1connect.LedgerServiceGetTransitionsProcedure,
	nerovav1connect.LedgerServiceGetStatusProcedure, nerovav1connect.LedgerServiceGetUpgradeStatusProcedure, nerovav1connect.LedgerServiceGetPaymentStatusProcedure,
	nerovav1connect.LedgerServiceGetHoldProcedure,
}

// getPublicStateKeys includes the zero key, which clients read to obtain the latest header.
var getPublicStateKeys = sync.OnceValue(func() map[protocol.Hash]bool {
	keys := map[protocol.Hash]bool{{}: true}
	for _, kind := range []protocol.KeyKind{
		protocol.KeyRules, protocol.KeySchedule, protocol.KeyParameters, protocol.KeyValidators, protocol.KeyNextValidators, protocol.KeyAssetCount, protocol.KeyPausedAssets,
		protocol.KeyGovernanceAccounts, protocol.KeyPaymentPolicy, protocol.KeyRegions, protocol.KeyActivationTime,
	} {
		keys[protocol.ComputeSystemKey(kind)] = true
	}
	for asset := range protocol.AssetID(protocol.MaxAssets) {
		keys[protocol.ComputeAssetKey(asset)] = true
	}
	return keys
})

var errDeniedTransaction = &protocol.Refusal{Code: protocol.RefusalPermissionDenied, Message: errExcludedTransaction.Message}

func (c *credential) isLimited() bool { return !c.Accounts.IsZero() }

func newLimitError(subject string) error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("token is limited to its accounts, which excludes %s", subject))
}

func (c *credential) checkPath(path string) error {
	if c.isLimited() && !slices.Contains(limitedPaths, path) {
		return newLimitError("this call")
	}
	return nil
}

func (c *credential) checkAccount(address protocol.Address) error {
	if !c.Accounts.Permits(address) {
		return newLimitError("account " + address.String())
	}
	return nil
}

// checkTransactions precedes admission, whose refusals disclose the signers and the balances of each debited account.
// For a limited token it returns a bound on the state entries that the transactions create, which is charged
// instead of their number. Otherwise the rate limit would disclose whether a recipient's balance exists.
func (c *credential) checkTransactions(transactions [][]byte) (maxEntryCount int, refusals entryRefusals) {
	if !c.isLimited() {
		return 0, nil
	}
	isExcluded := func(leg payment.Leg) bool { return leg.From != nil && !c.Accounts.Permits(*leg.From) }
	for index, encoded := range transactions {
		transaction, err := protocol.DecodeTransaction(encoded)
		if err != nil {
			continue // Admission refuses it without reading the state.
		}
		decoded, err := payment.Decode(transaction.Body())
		if err != nil {
			continue // Admission refuses this one too, and knows whether its format is inactive or malformed.
		} else if decoded.Account == (protocol.Address{}) || !c.Accounts.Permits(decoded.Account) || !decoded.EndsHold() && slices.ContainsFunc(decoded.Legs, isExcluded) {
			refusals = append(refusals, nodeinfo.Outcome{Index: index, Refusal: errDeniedTransaction})
			continue
		}
		maxEntryCount += countMaxEntries(transaction, &decoded)
	}
	return maxEntryCount, refusals
}

// countMaxEntries bounds the permanent state entries that a transaction creates.
func countMaxEntries(transaction *protocol.Transaction, decoded *payment.Payment) int {
	count := len(decoded.Legs)
	switch {
	case decoded.Migration != nil:
		count = 1 + len(decoded.Migration.PaidSeries)
	case decoded.EndsHold():
		return count
	case decoded.Hold != nil:
		count = 2
	case len(decoded.Legs) == 0:
		count = 1
	case decoded.HasRecordFormat && decoded.ID == "":
		count *= 2
	case !decoded.Key.IsZero() && decoded.CreatedMs == 0:
		count++
	}
	if transaction.Format().Version >= record.Version {
		count += len(record.ListDelegates(transaction, decoded.ListAuthorizingAccounts()))
	}
	return count
}

// checkStateKey derives each key of the token's accounts, because a key does not reveal its account.
// That can take seconds, so it holds a slot like a page.
func (s *service) checkStateKey(ctx context.Context, key protocol.Hash) error {
	c := getCall(ctx)
	if !c.isLimited() || getPublicStateKeys()[key] {
		return nil
	}
	waitContext, cancel := limitCPUWait(ctx)
	defer cancel()
	release, err := c.beginPage(waitContext, c.getReadShare().pageSlots)
	if err != nil {
		return s.convertError(ctx, err)
	}
	defer release()
	defer func(startTime time.Time) { c.getReadShare().cpu.chargeRead(time.Since(startTime)) }(time.Now())
	assetCount := protocol.AssetID(len(s.backend.GetSystem().Assets))
	for _, address := range c.Accounts.ListAddresses() {
		if key == protocol.ComputeSignersKey(address) || key == record.ComputeFlagsKey(address) {
			return nil
		}
		for asset := range assetCount {
			if balanceKey := protocol.ComputeBalanceKey(address, asset); key == balanceKey || key == protocol.FindHeldKey(balanceKey) {
				return nil
			}
		}
	}
	return newLimitError("state key " + key.String())
}

// encodeProof gives a limited token only the entry of key and the payment record or held amount beside it, which proves nothing.
// A leaf holds other accounts' balances, and the hash of a sibling lets anyone test a guess of them.
func (c *credential) encodeProof(proof *trie.Proof, key protocol.Hash) []byte {
	if !c.isLimited() {
		return codec.Encode(proof)
	}
	var redacted trie.Proof
	recordKey, heldKey := record.FindStateKey(key), protocol.FindHeldKey(key)
	for entry := range proof.Leaf.All() {
		if entry.Key == key || entry.Key == recordKey || entry.Key == heldKey {
			redacted.Leaf = redacted.Leaf.Append(entry)
		}
	}
	return codec.Encode(&redacted)
}
