// Package record defines the formats that protocol version 6 adds: payments that carry
// their ID, the records that make an ID pay once, and the migration of an account to them.
package record

import (
	"bytes"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/settlement"
)

// Version is the protocol version that introduced this package's formats.
const Version protocol.Version = 6

// The kinds that version 6 adds. A Payment has the kind of its operation, and a Cancel keyed.KindCancel.
const (
	KindMigrate protocol.Kind = 18
	KindPrune   protocol.Kind = 19
)

// MaxListSize bounds Migrate.PaidSeries and Prune.Records.
const MaxListSize = 256

func getPermittedFlags(kind protocol.Kind) uint8 {
	switch kind {
	case keyed.KindCancel:
		return hasID | hasKey | hasCreationTime | hasExplicitAccount
	case settlement.Kind:
		return (flagsEnd - 1) &^ hasExplicitAccount
	default:
		return flagsEnd - 1
	}
}

// Payment is a payment that succeeds at most once, however often it is signed.
type Payment struct {
	// Operation is a protocol.Transfer, Mint or Burn, or a settlement.Settlement.
	Operation protocol.Operation
	Details
}

// Format implements protocol.Operation.
func (p Payment) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: p.Operation.Format().Kind}
}

// EncodeTo implements codec.Encoder.
func (p Payment) EncodeTo(w *codec.Writer) {
	p.Operation.EncodeTo(w)
	p.Details.EncodeTo(w)
}

// ListSigners returns the debited accounts of a settlement, and nil for another operation.
func (p Payment) ListSigners() []protocol.Address {
	if operation, isSettlement := p.Operation.(settlement.Settlement); isSettlement {
		return operation.ListSigners()
	}
	return nil
}

// FindOwner returns the account to which the ID of a payment belongs: the lowest of its authorizing accounts.
func FindOwner(accounts []protocol.Address) protocol.Address {
	owner := accounts[0]
	for _, account := range accounts[1:] {
		if bytes.Compare(account[:], owner[:]) < 0 {
			owner = account
		}
	}
	return owner
}

// Cancel permanently closes a payment ID or a numbered key of its account. It fails if a payment has succeeded with it.
type Cancel struct {
	// Details has neither a reference nor a message digest. Its creation time is that of the
	// payment, without which the cancel cannot notice that the payment's record has been pruned.
	Details
	// Asset is as in keyed.Cancel.
	Asset protocol.AssetID `json:"asset"`
}

// Format implements protocol.Operation.
func (Cancel) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: keyed.KindCancel}
}

// EncodeTo implements codec.Encoder.
func (c Cancel) EncodeTo(w *codec.Writer) {
	c.Details.EncodeTo(w)
	w.Uint32(uint32(c.Asset))
}

// ReadCancel decodes a Cancel.
func ReadCancel(r *codec.Reader) Cancel {
	return Cancel{Details: ReadDetails(r, keyed.KindCancel), Asset: protocol.AssetID(r.Uint32())}
}

// Migrate closes payment IDs that release 4 has paid, and then ends the account's use of the keyed formats of version 4.
type Migrate struct {
	// Asset is as in keyed.Cancel.
	Asset protocol.AssetID `json:"asset"`
	// IsPartial only closes the IDs, because a later transaction lists more.
	IsPartial bool `json:"is_partial,omitzero"`
	// PaidSeries has the series of DeriveKey of each ID, in strictly ascending order.
	PaidSeries []protocol.Series `json:"-"`
}

// NewMigrations returns the operations that migrate an account of which release 4 has paid
// ids. All but the last are partial, and must succeed before the last is submitted.
func NewMigrations(asset protocol.AssetID, ids []string) (migrations []Migrate) {
	series := make([]protocol.Series, len(ids))
	for index, id := range ids {
		series[index] = DeriveKey(id).Series
	}
	slices.SortFunc(series, func(a, b protocol.Series) int { return bytes.Compare(a[:], b[:]) })
	for series = slices.Compact(series); len(series) > MaxListSize; series = series[MaxListSize:] {
		migrations = append(migrations, Migrate{Asset: asset, IsPartial: true, PaidSeries: series[:MaxListSize]})
	}
	return append(migrations, Migrate{Asset: asset, PaidSeries: series})
}

// Format implements protocol.Operation.
func (Migrate) Format() protocol.Format { return protocol.Format{Version: Version, Kind: KindMigrate} }

// EncodeTo implements codec.Encoder.
func (m Migrate) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(m.Asset))
	w.Bool(m.IsPartial)
	writeSortedList(w, m.PaidSeries)
}

// ReadMigrate decodes a Migrate.
func ReadMigrate(r *codec.Reader) Migrate {
	migrate := Migrate{Asset: protocol.AssetID(r.Uint32()), IsPartial: r.Bool(), PaidSeries: readSortedList[protocol.Series](r)}
	if migrate.IsPartial && len(migrate.PaidSeries) == 0 {
		r.Failf("partial migration lists no series")
	}
	return migrate
}

// Prune deletes those of the listed records whose retention has ended. A validator signs it with its voting key.
type Prune struct {
	// Records is not empty, and in strictly ascending order.
	Records []Locator
}

// Format implements protocol.Operation.
func (Prune) Format() protocol.Format { return protocol.Format{Version: Version, Kind: KindPrune} }

// EncodeTo implements codec.Encoder.
func (p Prune) EncodeTo(w *codec.Writer) { writeSortedList(w, p.Records) }

// ReadPrune decodes a Prune.
func ReadPrune(r *codec.Reader) Prune {
	prune := Prune{Records: readSortedList[Locator](r)}
	if len(prune.Records) == 0 {
		r.Failf("prune lists no record")
	}
	return prune
}

func writeSortedList[T ~[16]byte](w *codec.Writer, elements []T) {
	w.Uint32(uint32(len(elements)))
	for _, element := range elements {
		w.Fixed(element[:])
	}
}

func readSortedList[T ~[16]byte](r *codec.Reader) []T {
	var previous T
	return codec.ReadList(r, MaxListSize, len(previous), func(r *codec.Reader) (element T) {
		if r.Fill(element[:]); bytes.Compare(element[:], previous[:]) <= 0 {
			r.Failf("element %x is zero, repeated or not in ascending order", element)
		}
		previous = element
		return element
	})
}
