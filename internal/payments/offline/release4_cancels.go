package offline

import (
	"encoding/json"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

// maxRelease4CancelCount covers the result of listOriginalOperations, and a cancel by an issuer, whose ID may name a transfer, a mint or a burn.
const maxRelease4CancelCount = settlement.MaxLegs

// Release4Payment is the operation with which release 4 would pay an ID. It proves
// to a signer that a cancel closes a key of that ID, and not that of another payment.
type Release4Payment struct {
	ID      string           `json:"payment_id"`
	Account protocol.Address `json:"account"`
	Format  protocol.Format  `json:"format"`
	Payload []byte           `json:"payload"`
}

// NewRelease4Payment takes an operation of sender without details.
func NewRelease4Payment(id string, sender protocol.Address, operation protocol.Operation, reference string) (Release4Payment, error) {
	detailed, err := payment.AttachDetails(operation, payment.DeriveRelease4Key(id, operation, reference), reference)
	if err != nil {
		return Release4Payment{}, err
	}
	return Release4Payment{id, payment.ListAuthorizingAccounts(operation, sender)[0], detailed.Format(), codec.Encode(detailed)}, nil
}

// Release4Cancel closes the key of Target. Submit it only after the key of the ID is closed.
type Release4Cancel struct {
	*Draft
	Target Release4Payment
	// TargetOperation is the operation of Target, without its details.
	TargetOperation protocol.Operation
	Operation       keyed.Cancel
	// IsInherited means that the cancel is another payer's, from the settlement file that the draft
	// cancels. It has the validity window and the signatures of that file, and gains no signatures.
	IsInherited bool
}

type storedCancel struct {
	Target     Release4Payment                           `json:"target"`
	Asset      protocol.AssetID                          `json:"asset"`
	Signers    []protocol.PublicKey                      `json:"signers"`
	Signatures map[protocol.PublicKey]protocol.Signature `json:"signatures"`
	// ExpiryMs and Nonce are set only for an inherited cancel.
	ExpiryMs uint64 `json:"expiry_ms,omitempty"`
	Nonce    uint64 `json:"nonce,omitempty"`
}

func (c Release4Cancel) convertToStored(isInherited bool) storedCancel {
	stored := storedCancel{Target: c.Target, Asset: c.Operation.Asset, Signers: c.Body.Signers, Signatures: c.signatures}
	if isInherited {
		stored.ExpiryMs, stored.Nonce = c.Body.ExpiryMs, c.Body.Nonce
	}
	return stored
}

// AddRelease4Cancel adds an unsigned cancel of target by signers, who must be signers of d.
// The account must have held asset.
func (d *Draft) AddRelease4Cancel(target Release4Payment, asset protocol.AssetID, signers []protocol.PublicKey) error {
	return d.addStoredCancel(storedCancel{Target: target, Asset: asset, Signers: signers})
}

// RestoreRelease4Cancels adds unsigned cancels for id to a payment that has none. Each is by all signers of d,
// because the file of a settlement does not say for which account a signer acts.
func (d *Draft) RestoreRelease4Cancels(id string) error {
	ordered := d.Payment.BuildOperation()
	if ordered == nil || len(d.Release4Cancels) > 0 {
		return nil
	}
	for _, operation := range listOriginalOperations(ordered) {
		target, err := NewRelease4Payment(id, d.Payment.Account, operation, d.Payment.Reference)
		if err != nil {
			return err
		}
		asset, _ := d.FindCancelAsset(target.Account)
		if err := d.AddRelease4Cancel(target, asset, d.Body.Signers); err != nil {
			return err
		}
	}
	return nil
}

// listOriginalOperations returns each operation for which payment.OrderLegs returns ordered.
func listOriginalOperations(ordered protocol.Operation) []protocol.Operation {
	operations := []protocol.Operation{ordered}
	if original, isSettlement := ordered.(settlement.Settlement); isSettlement {
		for index, legs := 1, original.Legs; index < len(legs) && legs[index].From != legs[0].From; index++ {
			operations = append(operations, settlement.Settlement{Legs: slices.Concat(legs[1:index+1], legs[:1], legs[index+1:])})
		}
	}
	return operations
}

// FindCancelAsset returns an asset of the legs of d that account has held or issues if d succeeds.
func (d *Draft) FindCancelAsset(account protocol.Address) (_ protocol.AssetID, isFound bool) {
	for _, leg := range d.Payment.Legs {
		if leg.From == nil || leg.Debits(account) {
			return leg.Asset, true
		}
	}
	return 0, false
}

// InheritRelease4Cancel adds another payer's cancel from the settlement file that d cancels.
func (d *Draft) InheritRelease4Cancel(cancel Release4Cancel) error {
	return d.addStoredCancel(cancel.convertToStored(true))
}

func (d *Draft) addStoredCancel(stored storedCancel) error {
	target, signers, isInherited := stored.Target, stored.Signers, stored.ExpiryMs != 0 && d.Payment.Kind == "cancel"
	id, err := payment.ParseID(target.ID)
	if err != nil {
		return err
	}
	old, err := new(payment.Decoder).DecodePayload(target.Format, target.Payload, target.Account)
	if err != nil {
		return err
	}
	isPayer := isInherited || old.Account == d.Payment.Account || slices.ContainsFunc(d.Payment.Legs, func(leg payment.Leg) bool { return leg.Debits(old.Account) })
	if id.Key() != d.Payment.Key || !isPayer || !old.HasRelease4ID(target.ID) || (d.Payment.Kind != "cancel" && !old.HasSameContents(d.Payment)) {
		return fmt.Errorf("idempotency key %s is not release 4's key of this payment", old.Key)
	}
	if !isInherited {
		stored.ExpiryMs, stored.Nonce = d.Body.ExpiryMs, d.Body.Nonce
		signers = slices.DeleteFunc(slices.Clone(d.Body.Signers), func(signer protocol.PublicKey) bool { return !slices.Contains(signers, signer) })
	}
	if len(signers) == 0 || len(d.Release4Cancels) == maxRelease4CancelCount {
		return fmt.Errorf("a transaction has at most %d cancels for release 4, each by some of its own signers", maxRelease4CancelCount)
	}
	operation := keyed.Cancel{Key: old.Key, Asset: stored.Asset}
	body := protocol.NewBody(d.Body.Genesis, stored.ExpiryMs, stored.Nonce, payment.AttachAccount(operation, old.Account, signers), signers...)
	draft, err := NewDraft(body, d.proof)
	if err != nil {
		return err
	}
	d.Release4Cancels = append(d.Release4Cancels, Release4Cancel{draft, target, old.BuildOperation(), operation, isInherited})
	return draft.restoreSignatures(stored.Signatures)
}

func (d *Draft) encodeRelease4Cancels() ([]byte, error) {
	if len(d.Release4Cancels) == 0 {
		return nil, nil
	}
	var stored []storedCancel
	for _, cancel := range d.Release4Cancels {
		stored = append(stored, cancel.convertToStored(cancel.IsInherited))
	}
	return json.Marshal(stored)
}

func (d *Draft) decodeRelease4Cancels(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var stored []storedCancel
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return err
	}
	for _, cancel := range stored {
		if err := d.addStoredCancel(cancel); err != nil {
			return err
		}
	}
	return nil
}

// listDrafts returns d and the cancels that its signers sign.
func (d *Draft) listDrafts() []*Draft {
	drafts := []*Draft{d}
	for _, cancel := range d.Release4Cancels {
		if !cancel.IsInherited {
			drafts = append(drafts, cancel.Draft)
		}
	}
	return drafts
}

// ListCancelDigests returns the digests of the cancels whose signatures AddSignature accepts.
func (d *Draft) ListCancelDigests() (digests []protocol.Hash) {
	for _, cancel := range d.listDrafts()[1:] {
		digests = append(digests, cancel.Body.ComputeID().Digest())
	}
	return digests
}
