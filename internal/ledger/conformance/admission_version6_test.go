package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

func TestAdmissionOfRecordOperations(t *testing.T) {
	chain, err := NewChain(release.NewRegistry(), record.Version, []uint64{1}, 40)
	require.NoError(t, err)
	chain.removePaymentPolicy(t)
	payer, payee, stranger := DeriveAccountKey(recordPayer), DeriveAccountKey(recordPayee), DeriveAccountKey(unfundedAccount)
	dated, prune := newDatedTransfer("a", chain.Header.TimeMs), record.Prune{Records: []record.Locator{{1}}}
	circle := record.Payment{Operation: newSettlement(newLeg(recordPayer, recordPayee, 0, 1), newLeg(recordPayee, recordPayer, 0, 1)), Details: dated.Details}
	for name, test := range map[string]struct {
		transaction *protocol.Transaction
		expected    rules.Growth
		isRefused   bool
	}{
		"permanent record":            {transaction: chain.SignOperation(newIDTransfer("a", 1), payer), expected: rules.Growth{FundedCount: 1}},
		"dated record":                {transaction: chain.SignOperation(dated, payer)},
		"mark of a delegate":          {transaction: chain.SignOperation(delegateOperation(recordPayer, dated), payer, stranger), expected: rules.Growth{FundedCount: 1}},
		"settlement without funds":    {transaction: chain.SignOperation(circle, payer, payee), expected: rules.Growth{UnfundedCount: 1}},
		"cancel":                      {transaction: chain.SignOperation(newIDCancel("a"), payer), expected: rules.Growth{FundedCount: 1}},
		"migration":                   {transaction: chain.SignOperation(record.Migrate{PaidSeries: listSeries("a", "b")}, payer), expected: rules.Growth{FundedCount: 3}},
		"migration of a new account":  {transaction: chain.SignOperation(record.Migrate{}, stranger), expected: rules.Growth{UnfundedCount: 1}},
		"prune":                       {transaction: chain.SignOperation(prune, DeriveValidatorKey(0))},
		"payment of a new account":    {transaction: chain.SignOperation(newIDTransfer("a", 1), stranger), isRefused: true},
		"cancel of a new account":     {transaction: chain.SignOperation(newIDCancel("a"), stranger), isRefused: true},
		"list of a new account":       {transaction: chain.SignOperation(record.Migrate{PaidSeries: listSeries("a")}, stranger), isRefused: true},
		"migration without authority": {transaction: chain.SignOperation(delegateOperation(recordPayer, record.Migrate{}), stranger), isRefused: true},
		"prune by an account":         {transaction: chain.SignOperation(prune, payer), isRefused: true},
	} {
		admissions, err := chain.Registry.Admit(chain.System, chain.State, protocol.Transactions{test.transaction})
		require.NoError(t, err)
		require.Equal(t, test.isRefused, admissions[0].Refusal != nil, name)
		require.Equal(t, test.expected, admissions[0].Growth, name)
	}
}
