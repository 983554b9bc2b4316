package v6

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// migration closes the IDs that release 4 has paid, and sets record.FlagMigrated. Its keys are
// those of authority, the flags of the parties, and the key range of each ID.
type migration struct {
	authority rules.Instruction
	balance   rules.Account
	parties
	record.Migrate
}

func decodeMigration(r *codec.Reader, from origin) rules.Instruction {
	m := &migration{parties: from.listParties([]protocol.Address{from.sender}), Migrate: record.ReadMigrate(r)}
	m.authority, m.balance = from.requireAuthority(r, m.Asset)
	return m
}

func (m *migration) getFirstRangeIndex() int { return authorityKeyCount + len(m.addresses) }

func (m *migration) AddKeys(keys *protocol.KeyList) {
	m.authority.AddKeys(keys)
	m.addFlagsKeys(keys)
	for _, series := range m.PaidSeries {
		keyed.AddStateKey(keys, &m.balance.Address, protocol.IdempotencyKey{Series: series})
	}
}

func (m *migration) DescribeKey(keyIndex int) string {
	switch {
	case keyIndex < authorityKeyCount:
		return m.authority.DescribeKey(keyIndex)
	case keyIndex < m.getFirstRangeIndex():
		return m.describeFlags(keyIndex - authorityKeyCount)
	default:
		return fmt.Sprintf("idempotency key %s of %s", protocol.IdempotencyKey{Series: m.PaidSeries[keyIndex-m.getFirstRangeIndex()]}, m.balance.Address)
	}
}

// Admit lets an account that has never held funds migrate once, because a settlement
// can debit it what another leg credits. That counts as unfunded growth.
func (m *migration) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	if refusal := m.authority.Admit(system, values[:authorityKeyCount]); refusal != nil {
		return refusal
	}
	if flags, _ := record.DecodeAccountFlags(values[authorityKeyCount]); flags&record.FlagMigrated == 0 && len(m.PaidSeries) == 0 && !system.PaymentPolicy.HasOnlyRecords {
		return v1.AdmitAsset(system, m.Asset)
	}
	return v4.AdmitKnownAccount(system, m.balance, values[0])
}

func (m *migration) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	if keyIndex < authorityKeyCount {
		return rules.NoEntry
	}
	return v4.PredictAccountEntry(system, m.balance, keyIndex, values)
}

func (m *migration) Apply(context *rules.Context) protocol.ResultCode {
	if code := context.ApplyNested(m.authority, authorityKeyCount); code != protocol.ResultSucceeded {
		return code
	}
	if !m.IsPartial {
		setFlag(context, authorityKeyCount, record.FlagMigrated)
	}
	m.markDelegates(context, authorityKeyCount)
	for index := range m.PaidSeries {
		closeOpenKey(context, m.getFirstRangeIndex()+index, 0, keyed.StatusConsumed)
	}
	return protocol.ResultSucceeded
}
