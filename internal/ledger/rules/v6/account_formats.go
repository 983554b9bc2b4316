package v6

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// origin is the account for which a transaction claims to act.
type origin struct {
	transaction *protocol.Transaction
	sender      protocol.Address
	isDelegated bool
}

// accountFormat is an operation of an account, which a transaction carries directly or in an account.Delegated.
type accountFormat struct {
	format protocol.Format
	decode func(*codec.Reader, origin) rules.Instruction
}

var accountFormats = []accountFormat{
	newPaymentFormat(protocol.Transfer{}), newPaymentFormat(protocol.Mint{}), newPaymentFormat(protocol.Burn{}), newPaymentFormat(settlement.Settlement{}),
	{record.Cancel{}.Format(), decodeCancel},
	{record.Migrate{}.Format(), decodeMigration},
	{hold.Reserve{}.Format(), decodeReservation},
	{hold.Settle{}.Format(), decodeSettle},
	{hold.Reject{}.Format(), decodeReject},
	{hold.Return{}.Format(), decodeReturn},
}

func addAccountFormats(definition *rules.Definition) {
	for _, entry := range accountFormats {
		definition.SetOperation(entry.format, func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
			return entry.decode(r, origin{transaction: transaction, sender: signer})
		})
	}
	definition.SetOperation(protocol.Format{Version: record.Version, Kind: account.KindDelegated}, decodeDelegated)
}

func decodeDelegated(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
	sender, format := account.ReadDelegatedPrefix(r)
	index := slices.IndexFunc(accountFormats, func(entry accountFormat) bool { return entry.format == format })
	if index < 0 {
		r.Failf("format version %d cannot delegate kind %d of protocol version %d", record.Version, format.Kind, format.Version)
		return nil
	}
	return accountFormats[index].decode(r, origin{transaction: transaction, sender: sender, isDelegated: true})
}

// parties are the addresses whose flags an instruction accesses, with one key each.
type parties struct {
	// addresses has the accounts whose authority the instruction needs, and then the other signers.
	addresses    []protocol.Address
	accountCount int
}

func (o origin) listParties(accounts []protocol.Address) parties {
	listed := parties{addresses: accounts, accountCount: len(accounts)}
	if o.isDelegated {
		listed.addresses = slices.Concat(accounts, record.ListDelegates(o.transaction, accounts))
	}
	return listed
}

func (p *parties) listAccounts() []protocol.Address { return p.addresses[:p.accountCount] }

func (p *parties) addFlagsKeys(keys *protocol.KeyList) {
	for index := range p.addresses {
		record.AddFlagsKey(keys, &p.addresses[index])
	}
}

func (p *parties) describeFlags(index int) string {
	return fmt.Sprintf("flags of %s", p.addresses[index])
}

// markDelegates keeps a signer from repeating this account's payment from its own account by omitting the account.
func (p *parties) markDelegates(context *rules.Context, firstKeyIndex int) {
	for index := p.accountCount; index < len(p.addresses); index++ {
		setFlag(context, firstKeyIndex+index, record.FlagDelegate)
	}
}

// countMigrated returns how many of the accounts have migrated by a transaction.
func (p *parties) countMigrated(context *rules.Context, firstKeyIndex int) (count int) {
	for index := range p.accountCount {
		if hasFlag(context, firstKeyIndex+index, record.FlagMigrated) {
			count++
		}
	}
	return count
}

func hasFlag(context *rules.Context, keyIndex int, flag record.AccountFlags) bool {
	return rules.DecodeValue(context, keyIndex, record.DecodeAccountFlags)&flag != 0
}

func setFlag(context *rules.Context, keyIndex int, flag record.AccountFlags) {
	if flags := rules.DecodeValue(context, keyIndex, record.DecodeAccountFlags); flags&flag == 0 {
		context.SetValue(keyIndex, []byte{byte(flags | flag)})
	}
}

// The keys of requireAuthority are a balance and the signers.
const authorityKeyCount = 2

// requireAuthority returns an instruction that only checks the signers of the sender. Its first
// key is the sender's balance of asset, on which admission depends.
func (o origin) requireAuthority(r *codec.Reader, asset protocol.AssetID) (rules.Instruction, rules.Account) {
	balance := rules.Account{Address: o.sender, Asset: asset}
	return o.authorize(r, &balanceRead{balance}), balance
}

// authorize returns an instruction that executes instruction only with the authority of the sender.
func (o origin) authorize(r *codec.Reader, instruction rules.Instruction) rules.Instruction {
	if !o.isDelegated {
		v1.CheckSingleSigner(r, o.transaction)
	}
	return v4.RequireAuthority(instruction, o.transaction, o.sender)
}

// balanceRead declares the key of a balance, and does nothing else.
type balanceRead struct{ balance rules.Account }

func (b *balanceRead) AddKeys(keys *protocol.KeyList)                         { b.balance.AddKey(keys) }
func (b *balanceRead) DescribeKey(int) string                                 { return b.balance.String() }
func (*balanceRead) Admit(*rules.System, [][]byte) *protocol.Refusal          { return nil }
func (*balanceRead) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry { return rules.NoEntry }
func (*balanceRead) Apply(*rules.Context) protocol.ResultCode                 { return protocol.ResultSucceeded }
