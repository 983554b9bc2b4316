package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// paymentReport is a payment in its assets' codes and decimals.
type paymentReport struct {
	Kind          string                  `json:"kind"`
	Legs          []legReport             `json:"legs"`
	Reference     string                  `json:"reference"`
	Key           protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
	PaymentID     string                  `json:"payment_id,omitempty"`
	CreatedMs     uint64                  `json:"created_ms,omitempty"`
	MessageDigest protocol.Hash           `json:"message_digest,omitzero"`
	holdDetailsReport
	controlReport
}

// controlReport describes an operation without legs, such as a change of signers. It is zero for a payment.
type controlReport struct {
	Account     protocol.Address   `json:"account,omitzero"`
	NewSigners  *signerSetReport   `json:"new_signers,omitempty"`
	Restriction *restrictionReport `json:"restriction,omitempty"`
	Migration   *migrationReport   `json:"migration,omitempty"`
}

type migrationReport struct {
	IsPartial bool `json:"is_partial"`
	// ClosedKeys has the idempotency key of each payment ID that release 4 has paid.
	ClosedKeys []protocol.IdempotencyKey `json:"closed_keys"`
}

type restrictionReport struct {
	Holder  *protocol.Address `json:"holder"`
	Asset   string            `json:"asset,omitempty"`
	AssetID protocol.AssetID  `json:"asset_id"`
}

func (r restrictionReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Asset:\t%s (ID %d)\n", cmp.Or(r.Asset, "code not proven"), r.AssetID)
	if r.Holder != nil {
		fmt.Fprintf(w, "Holder:\t%s\n", r.Holder)
	}
}

// legReport always has AssetID and Units.
type legReport struct {
	From    *protocol.Address `json:"from"`
	To      *protocol.Address `json:"to"`
	Asset   string            `json:"asset,omitempty"`
	Amount  string            `json:"amount,omitempty"`
	AssetID protocol.AssetID  `json:"asset_id"`
	Units   protocol.Amount   `json:"units"`
}

// describePayment leaves the Asset and Amount of a leg empty unless assets defines its asset.
func describePayment(decoded payment.Payment, assets map[protocol.AssetID]protocol.Asset) paymentReport {
	report := paymentReport{Kind: decoded.Kind, Legs: []legReport{}, Reference: decoded.Reference, Key: decoded.Key}
	report.PaymentID, report.CreatedMs, report.MessageDigest = decoded.ID, decoded.CreatedMs, decoded.MessageDigest
	report.holdDetailsReport = describeHoldDetails(decoded, assets)
	if migration := decoded.Migration; migration != nil {
		report.Migration = &migrationReport{IsPartial: migration.IsPartial, ClosedKeys: []protocol.IdempotencyKey{}}
		for _, series := range migration.PaidSeries {
			report.Migration.ClosedKeys = append(report.Migration.ClosedKeys, protocol.IdempotencyKey{Series: series})
		}
	}
	if decoded.NewSigners != nil {
		report.NewSigners = new(describeSignerSet(*decoded.NewSigners))
	}
	if restriction := decoded.Restriction; restriction != nil {
		report.Restriction = &restrictionReport{Holder: restriction.Holder, Asset: assets[restriction.Asset].Code, AssetID: restriction.Asset}
	}
	if len(decoded.Legs) == 0 || decoded.EndsHold() {
		report.Account = decoded.Account
	}
	for _, leg := range decoded.Legs {
		described := legReport{From: leg.From, To: leg.To, AssetID: leg.Asset, Units: leg.Amount}
		if asset, isDefined := assets[leg.Asset]; isDefined {
			described.Asset, described.Amount = asset.Code, leg.Amount.FormatDecimal(asset.Scale)
		}
		report.Legs = append(report.Legs, described)
	}
	return report
}

func (r paymentReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Operation:\t%s\n", r.Kind)
	for _, leg := range r.Legs {
		if leg.Asset == "" {
			fmt.Fprintf(w, "Amount:\t%s smallest units of asset %d, whose code and decimals the file does not prove\n", leg.Units, leg.AssetID)
		} else {
			fmt.Fprintf(w, "Amount:\t%s %s\n", leg.Amount, leg.Asset)
		}
		if leg.From != nil {
			fmt.Fprintf(w, "  from\t%s\n", leg.From)
		}
		if leg.To != nil {
			fmt.Fprintf(w, "  to\t%s\n", leg.To)
		}
	}
	r.holdDetailsReport.writeText(w)
	if r.Reference != "" {
		// Unquoted, a line break in the reference could forge an "Amount:" line.
		fmt.Fprintf(w, "Reference:\t%q\n", r.Reference)
	}
	writePaymentName(w, r.PaymentID, r.Key)
	if r.CreatedMs != 0 {
		fmt.Fprintf(w, "Created:\t%s\n", formatUnixMs(r.CreatedMs))
	}
	if r.MessageDigest != (protocol.Hash{}) {
		fmt.Fprintf(w, "Message digest:\t%s\n", r.MessageDigest)
	}
	r.controlReport.writeText(w)
}

func writePaymentName(w io.Writer, id string, key protocol.IdempotencyKey) {
	if id != "" {
		fmt.Fprintf(w, "Payment ID:\t%s\n", id)
	}
	if !key.IsZero() {
		fmt.Fprintf(w, "Idempotency key:\t%s\n", key)
	}
}

func (r controlReport) writeText(w io.Writer) {
	if r.Account != (protocol.Address{}) {
		fmt.Fprintf(w, "Account:\t%s\n", r.Account)
	}
	if r.Restriction != nil {
		r.Restriction.writeText(w)
	}
	if r.Migration != nil {
		fmt.Fprintf(w, "Closes:\t%d payment IDs of release 4\nCompletes the migration:\t%t\n", len(r.Migration.ClosedKeys), !r.Migration.IsPartial)
	}
	if r.NewSigners != nil {
		r.NewSigners.writeText(w, "New signers")
	}
}

// signerSetReport is a protocol.SignerSet with the keys in the form that set-signers accepts.
type signerSetReport struct {
	Threshold uint8                     `json:"threshold"`
	Keys      []protocol.ChecksummedKey `json:"keys"`
}

func describeSignerSet(signers protocol.SignerSet) signerSetReport {
	return signerSetReport{Threshold: signers.Threshold, Keys: signers.ListChecksummedKeys()}
}

func (r signerSetReport) writeText(w io.Writer, heading string) {
	if len(r.Keys) == 0 {
		fmt.Fprintf(w, "%s:\t%s\n", heading, protocol.SignerSet{})
		return
	}
	fmt.Fprintf(w, "%s:\t%d of %d\n", heading, r.Threshold, len(r.Keys))
	for _, key := range r.Keys {
		fmt.Fprintf(w, "  key\t%s\n", key)
	}
}

// outcomeReport is the readable part of a receipt.
type outcomeReport struct {
	ID         protocol.TransactionID `json:"transaction_id"`
	ResultCode string                 `json:"result_code"`
	Height     uint64                 `json:"height"`
	Index      uint32                 `json:"index"`
	BlockHash  protocol.Hash          `json:"block_hash"`
	TimeMs     uint64                 `json:"block_time_ms"`
}

func describeOutcome(receipt *protocol.Receipt) outcomeReport {
	return outcomeReport{
		ID: receipt.Result.ID, ResultCode: receipt.Result.Code.String(), Height: receipt.Block.Header.Height, Index: receipt.Index,
		BlockHash: receipt.Block.Certificate.BlockHash, TimeMs: receipt.Block.Header.TimeMs,
	}
}

func (r outcomeReport) writeText(w io.Writer) {
	explanation := ""
	if r.ResultCode == protocol.ResultKeyConsumed.String() {
		explanation = " (an earlier payment with this idempotency key succeeded, or a hold has used the ID)"
	} else if r.ResultCode == protocol.ResultAlreadyPaid.String() {
		explanation = " (an earlier payment with this ID and these contents succeeded)"
	}
	fmt.Fprintf(w, "Result:\t%s%s\nTransaction:\t%s\n", r.ResultCode, explanation, r.ID)
	fmt.Fprintf(w, "Block:\theight %d, index %d, %s\n", r.Height, r.Index, formatUnixMs(r.TimeMs))
}

// committedReport is a payment with its outcome.
type committedReport struct {
	outcomeReport
	paymentReport
}

func (r committedReport) writeText(w io.Writer) {
	r.outcomeReport.writeText(w)
	r.paymentReport.writeText(w)
}

func fetchAssetsByID(ctx context.Context, ledger *client.Client, options ...client.Option) (map[protocol.AssetID]protocol.Asset, error) {
	assetList, err := ledger.GetAssets(ctx, options...)
	assets := map[protocol.AssetID]protocol.Asset{}
	for id, asset := range assetList {
		assets[protocol.AssetID(id)] = asset
	}
	return assets, err
}
