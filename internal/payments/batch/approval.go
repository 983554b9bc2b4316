package batch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

const (
	// approvalMagic takes the format of the file.
	approvalMagic = "nerova-approval-%d\n"
	// maxSignatureCount bounds one signer's signatures of payments. With those of the cancels they take 256 MB.
	maxSignatureCount = 2_000_000
	// expiryStepMs separates the expiries of a row's transactions, so that their windows overlap by a minute.
	expiryStepMs = protocol.MaxValidityMs - 60_000
	// minValidityMs leaves 10 s of that overlap for an estimate of block time that is too late.
	minValidityMs = 50_000
)

// approvalFormat says which transactions an approval has besides its payments.
type approvalFormat int

const (
	// formatPayments has none.
	formatPayments approvalFormat = iota + 1
	// formatCancels has a cancel of each row's key of release 4.
	formatCancels
	// formatMarkers has those cancels, and the markers of election.go.
	formatMarkers
	// formatRecords has the markers, and its payments have the format of payment records.
	formatRecords
)

func (f approvalFormat) getMagic() []byte { return fmt.Appendf(nil, approvalMagic, f) }

// ApprovalTerms say who pays the rows of an approval, and when.
type ApprovalTerms struct {
	Genesis  protocol.Hash
	Account  protocol.Address
	Signers  []protocol.PublicKey
	Encoding Encoding
	// ValidFromMs and ExpiryMs are block times. The first window opens before ValidFromMs: see AlignWindows.
	ValidFromMs, ExpiryMs uint64
}

// AlignWindows returns terms whose first transaction becomes valid exactly at t.ValidFromMs. The
// windows are counted back from the expiry, so it makes the expiry earlier by less than expiryStepMs.
func (t ApprovalTerms) AlignWindows() (ApprovalTerms, error) {
	firstExpiryMs := t.ValidFromMs + protocol.MaxValidityMs
	if t.ExpiryMs < firstExpiryMs {
		return t, fmt.Errorf("the expiry %s is less than %d minutes after the start %s, and no transaction is valid for a shorter time",
			formatTime(t.ExpiryMs), protocol.MaxValidityMs/60_000, formatTime(t.ValidFromMs))
	}
	t.ValidFromMs, t.ExpiryMs = firstExpiryMs-expiryStepMs, t.ExpiryMs-(t.ExpiryMs-firstExpiryMs)%expiryStepMs
	return t, nil
}

// Approval carries the rows of a payment file between signers on different machines. A
// transaction is valid for only five minutes, so a signer signs each row for every window
// until the expiry. The row's idempotency key lets at most one of those transactions succeed.
type Approval struct {
	ApprovalTerms
	nonce   uint64
	rows    []Row
	indexes map[protocol.IdempotencyKey]int
	proof   *client.ChainProof
	assets  map[protocol.AssetID]protocol.Asset
	sums    assetSums
	format  approvalFormat
	// signatures has, for each signer, one for each index of buildBody, and last one of the digest.
	signatures map[protocol.PublicKey][]protocol.Signature
}

// ListAssets returns the assets that the proof of NewApproval must cover.
func ListAssets(rows []Row) []protocol.AssetID {
	sums := assetSums{}
	for index := range rows {
		sums.addTransfer(rows[index].transfer)
	}
	return slices.Sorted(maps.Keys(sums))
}

// NewApproval returns an unsigned approval of the result of ReadRows, which must have passed CheckOpenIDs.
func NewApproval(terms ApprovalTerms, rows []Row, proof *client.ChainProof) (*Approval, error) {
	a := &Approval{ApprovalTerms: terms, nonce: rand.Uint64(), rows: rows, proof: proof, format: formatMarkers, signatures: map[protocol.PublicKey][]protocol.Signature{}}
	if terms.Encoding.IsRecorded {
		a.format = formatRecords
	} else {
		a.Encoding = Encoding{}
	}
	return a, a.verifyContents()
}

// verifyContents checks all that a signer is shown, and sets the derived fields.
func (a *Approval) verifyContents() error {
	if a.ValidFromMs >= a.ExpiryMs || a.ExpiryMs > math.MaxInt64 || len(a.rows) == 0 || len(a.Signers) == 0 {
		return errors.New("an approval needs a row, a signer, and an expiry after its start")
	} else if maxCount := uint64(maxSignatureCount / max(len(a.rows), markerCount)); a.countWindows() > maxCount {
		return fmt.Errorf("an approval of %d rows can be valid for at most %d minutes: split the file, or set --valid-from and --expires closer together",
			len(a.rows), maxCount*expiryStepMs/60_000)
	}
	chain, err := a.proof.Verify(a.Genesis)
	if err != nil {
		return err
	}
	a.assets, a.indexes = chain.Assets, make(map[protocol.IdempotencyKey]int, len(a.rows))
	a.sums = assetSums{}
	assignKey := newIDParser()
	for index := range a.rows {
		row := &a.rows[index]
		if err := cmp.Or(assignKey(row), row.transfer.To.Validate(), validateRow(*row, nil, a.Account)); err != nil {
			return fmt.Errorf("line %d: %w", row.line, err)
		} else if _, isProven := a.assets[row.transfer.Asset]; !isProven {
			return fmt.Errorf("the chain proof lacks asset %d", row.transfer.Asset)
		} else if _, isInRange := a.sums[row.transfer.Asset].Add(row.transfer.Amount); !isInRange {
			return fmt.Errorf("the sum of asset %d exceeds 128 bits", row.transfer.Asset)
		}
		a.sums.addTransfer(row.transfer)
		a.indexes[row.key] = index
	}
	return nil
}

func (a *Approval) countWindows() uint64 { return (a.ExpiryMs-a.ValidFromMs-1)/expiryStepMs + 1 }

func (a *Approval) countPayments() int { return int(a.countWindows()) * len(a.rows) }

func (a *Approval) hasCancels() bool { return a.format == formatCancels || a.format == formatMarkers }

func (a *Approval) hasMarkers() bool { return a.format >= formatMarkers }

// countRowTransactions returns the index of the first marker.
func (a *Approval) countRowTransactions() int {
	if a.hasCancels() {
		return 2 * a.countPayments()
	}
	return a.countPayments()
}

func (a *Approval) countTransactions() int {
	if a.hasMarkers() {
		return a.countRowTransactions() + int(a.countWindows())*markerCount
	}
	return a.countRowTransactions()
}

func (a *Approval) encodeContents() codec.Writer {
	w := codec.Writer(a.format.getMagic())
	if a.Encoding.IsRecorded {
		w.Bool(a.Encoding.IsAccountExplicit)
	}
	a.Genesis.EncodeTo(&w)
	a.Account.EncodeTo(&w)
	codec.WriteList(&w, a.Signers)
	w.Uint64(a.ValidFromMs)
	w.Uint64(a.ExpiryMs)
	w.Uint64(a.nonce)
	w.Bytes(codec.Encode(a.proof))
	w.Uint32(uint32(len(a.rows)))
	for _, row := range a.rows {
		w.Uint32(uint32(row.line))
		a.Encoding.writeName(&w, row.paymentName)
		row.writeContents(&w)
	}
	return w
}

func (a *Approval) computeDigest() protocol.Hash { return sha256.Sum256(a.encodeContents()) }

// Encode returns the contents of the approval file.
func (a *Approval) Encode() []byte {
	w := a.encodeContents()
	for _, signer := range a.Signers {
		w.Uint32(uint32(len(a.signatures[signer])))
		for _, signature := range a.signatures[signer] {
			w.Fixed(signature[:])
		}
	}
	return checksum.Append(w)
}

// DecodeApproval verifies the output of Encode for the network of genesis. Of each signer it
// verifies only the signature of the digest, and leaves those of the transactions to the nodes.
func DecodeApproval(encoded []byte, genesis protocol.Hash) (*Approval, error) {
	contents, isValid := checksum.Strip(encoded)
	format := formatRecords
	for format >= formatPayments && !bytes.HasPrefix(contents, format.getMagic()) {
		format--
	}
	if !isValid || format < formatPayments {
		return nil, errors.New("not an approval file, a damaged one, or one of a later release")
	}
	r, a := codec.NewReader(contents[len(format.getMagic()):]), &Approval{format: format, signatures: map[protocol.PublicKey][]protocol.Signature{}}
	encoding := Encoding{IsRecorded: format == formatRecords, IsAccountExplicit: format == formatRecords && r.Bool()}
	a.ApprovalTerms = ApprovalTerms{Encoding: encoding, Genesis: protocol.ReadHash(r), Account: protocol.ReadAddress(r), Signers: readSigners(r), ValidFromMs: r.Uint64(), ExpiryMs: r.Uint64()}
	a.nonce = r.Uint64()
	proof, err := codec.Decode(r.Bytes(len(contents)), client.ReadChainProof)
	a.proof, a.rows = proof, codec.ReadList(r, maxSignatureCount, protocol.HashSize, func(r *codec.Reader) Row {
		return Row{line: int(r.Uint32()), paymentName: encoding.readName(r), instruction: readContents(r)}
	})
	for _, signer := range a.Signers {
		a.signatures[signer] = codec.ReadList(r, 3*maxSignatureCount+1, protocol.SignatureSize, func(r *codec.Reader) (signature protocol.Signature) {
			r.Fill(signature[:])
			return signature
		})
	}
	if err := cmp.Or(r.Finish(), err); err != nil {
		return nil, err
	} else if a.Genesis != genesis {
		return nil, fmt.Errorf("it belongs to the network with genesis %s, expected %s", a.Genesis, genesis)
	} else if err := a.verifyContents(); err != nil {
		return nil, err
	}
	digest, count := a.computeDigest(), a.countTransactions()
	for signer, signatures := range a.signatures {
		if len(signatures) > 0 && (len(signatures) != count+1 || !signer.Verify(digest, signatures[count])) {
			return nil, fmt.Errorf("the signatures of %s do not match the contents", signer.Address())
		}
	}
	return a, nil
}

// buildBody returns the transaction at index. The cancels follow the payments, in the same order,
// and the markers come last. The first window is the one that expires last.
func (a *Approval) buildBody(index int) protocol.Body {
	row, window := &a.rows[index%len(a.rows)], index%a.countPayments()/len(a.rows)
	operation := a.Encoding.buildPayment(row.instruction, row.paymentName)
	if markerIndex := index - a.countRowTransactions(); markerIndex >= 0 {
		operation, window = a.Encoding.buildCancel(a.deriveMarkerKey(markerIndex%markerCount), a.rows[0].transfer.Asset), markerIndex/markerCount
	} else if index >= a.countPayments() {
		operation = keyed.Cancel{Key: row.deriveRelease4Key(), Asset: row.transfer.Asset}
	}
	return protocol.NewBody(a.Genesis, a.ExpiryMs-uint64(window)*expiryStepMs, a.nonce, payment.AttachAccount(operation, a.Account, a.Signers), a.Signers...)
}

// Sign adds the signatures of key.
func (a *Approval) Sign(key protocol.Signer) error {
	if !slices.Contains(a.Signers, key.PublicKey()) {
		return fmt.Errorf("account %s is not a signer of the approval", key.PublicKey().Address())
	}
	approvalSignature, err := key.SignDigest(a.computeDigest())
	if err != nil {
		return err
	}
	signatures, err := signConcurrently(a.countTransactions(), func(index int) (protocol.Signature, error) {
		return key.SignDigest(a.buildBody(index).ComputeID().Digest())
	})
	if err == nil {
		a.signatures[key.PublicKey()] = append(signatures, approvalSignature)
	}
	return err
}

// MergeSignatures adds the signatures of another copy of the approval.
func (a *Approval) MergeSignatures(other *Approval) error {
	if actual, expected := other.computeDigest(), a.computeDigest(); actual != expected {
		return fmt.Errorf("digest is %s, expected a copy of approval %s", actual, expected)
	}
	for signer, signatures := range other.signatures {
		if len(signatures) > 0 {
			a.signatures[signer] = signatures
		}
	}
	return nil
}

// HasSignature reports whether signer has signed.
func (a *Approval) HasSignature(signer protocol.PublicKey) bool { return len(a.signatures[signer]) > 0 }

// selectExpiry returns the expiry of the window in which transactions are sent at nowMs.
func (a *Approval) selectExpiry(nowMs uint64) (uint64, error) {
	if nowMs >= a.ExpiryMs || nowMs <= a.getStartMs() {
		return 0, fmt.Errorf("the approval is valid from %s to %s, and the block time is %s", formatTime(a.getStartMs()), formatTime(a.ExpiryMs), formatTime(nowMs))
	}
	window := (a.ExpiryMs - min(nowMs+minValidityMs, a.ExpiryMs)) / expiryStepMs
	return max(a.ExpiryMs-window*expiryStepMs, a.getFirstExpiry()), nil
}

func (a *Approval) getFirstExpiry() uint64 { return a.ExpiryMs - (a.countWindows()-1)*expiryStepMs }

// getStartMs returns the earliest block time of any of the transactions.
func (a *Approval) getStartMs() uint64 {
	return a.getFirstExpiry() - min(a.getFirstExpiry(), protocol.MaxValidityMs)
}

func (a *Approval) checkSignatures() (err error) {
	for _, signer := range a.Signers {
		if !a.HasSignature(signer) {
			err = errors.Join(err, fmt.Errorf("account %s has not signed the approval", signer.Address()))
		}
	}
	return err
}

// checkRows is selectExpiry, and requires a new, fully signed transaction with that expiry for each of rows.
func (a *Approval) checkRows(rows []*Row, nowMs uint64) (expiryMs uint64, err error) {
	if expiryMs, err = a.selectExpiry(nowMs); err != nil {
		return 0, err
	}
	var errs errorList
	for _, row := range rows {
		if !a.hasPayment(row.instruction, row.paymentName) {
			errs.addError(fmt.Errorf("line %d: the approval does not have payment %s with these contents, letter case and creation time", row.line, row.id))
		} else if sent := row.attempt; sent != nil && sent.nonce == a.nonce && sent.expiryMs >= expiryMs {
			errs.addError(fmt.Errorf("line %d: the approval cannot send it again before %s", row.line, formatTime(sent.expiryMs)))
		}
	}
	return expiryMs, errors.Join(a.checkSignatures(), errs.joinErrors())
}

func (a *Approval) hasPayment(expected instruction, name paymentName) bool {
	index, isListed := a.indexes[expected.key]
	return isListed && a.rows[index].instruction == expected && (!a.Encoding.IsRecorded || a.rows[index].paymentName == name)
}

func (a *Approval) hasTransaction(sent *attempt) bool {
	hasExpiry := sent.expiryMs >= a.getFirstExpiry() && sent.expiryMs <= a.ExpiryMs && (a.ExpiryMs-sent.expiryMs)%expiryStepMs == 0
	return hasExpiry && sent.nonce == a.nonce && a.hasPayment(sent.instruction, sent.paymentName) && a.checkSignatures() == nil
}

// buildTransaction requires hasTransaction, which checkRows ensures for new attempts.
func (a *Approval) buildTransaction(sent *attempt) (*protocol.Transaction, error) {
	return a.attachSignatures(a.findPaymentIndex(sent.key, sent.expiryMs))
}

// buildCancel requires hasCancel and a result of selectExpiry.
func (a *Approval) buildCancel(row *Row, expiryMs uint64) (*protocol.Transaction, error) {
	return a.attachSignatures(a.countPayments() + a.findPaymentIndex(row.key, expiryMs))
}

// buildMarker requires hasMarkers, every signature and a result of selectExpiry.
func (a *Approval) buildMarker(index int, expiryMs uint64) (*protocol.Transaction, error) {
	return a.attachSignatures(a.countRowTransactions() + int((a.ExpiryMs-expiryMs)/expiryStepMs)*markerCount + index)
}

// hasCancel compares the spelling of the ID too, because release 4's key depends on its letter case.
func (a *Approval) hasCancel(row *Row) bool {
	return a.hasCancels() && a.hasPayment(row.instruction, row.paymentName) && a.rows[a.indexes[row.key]].id == row.id && a.checkSignatures() == nil
}

func (a *Approval) findPaymentIndex(key protocol.IdempotencyKey, expiryMs uint64) int {
	return int((a.ExpiryMs-expiryMs)/expiryStepMs)*len(a.rows) + a.indexes[key]
}

func (a *Approval) attachSignatures(index int) (*protocol.Transaction, error) {
	signatures := make([]protocol.Signature, len(a.Signers))
	for position, signer := range a.Signers {
		signatures[position] = a.signatures[signer][index]
	}
	return a.buildBody(index).AttachSignatures(signatures...)
}

// ApprovalReport is what a signer approves.
type ApprovalReport struct {
	Digest  protocol.Hash    `json:"digest"`
	Account protocol.Address `json:"account"`
	// ValidFromMs is the earliest block time of any of the transactions.
	ValidFromMs uint64      `json:"valid_from_ms"`
	ExpiryMs    uint64      `json:"expiry_ms"`
	Rows        []RowReport `json:"rows"`
	// Totals is keyed by asset code.
	Totals map[string]string `json:"totals"`
}

// Describe returns the verified contents.
func (a *Approval) Describe() ApprovalReport {
	report := ApprovalReport{Digest: a.computeDigest(), Account: a.Account, ValidFromMs: a.getStartMs(), ExpiryMs: a.ExpiryMs, Totals: map[string]string{}}
	for _, row := range a.rows {
		report.Rows = append(report.Rows, row.describeContents(a.assets[row.transfer.Asset]))
	}
	for id, sum := range a.sums {
		report.Totals[a.assets[id].Code] = sum.FormatDecimal(a.assets[id].Scale)
	}
	return report
}
