// Package offline defines the file in which a transaction travels between its
// signers. A signer verifies all that the file states without a node.
package offline

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

const (
	// fileFormat takes the FormatVersion of the chain proof.
	fileFormat  = "nerova-transaction-%d"
	maxFileSize = 64 << 20
)

// document has no readable copy of the payment, which could differ from the
// bytes that are signed.
type document struct {
	Format string `json:"format"`
	// Earlier builds reject unknown names, but ignore letter case. They read this field
	// as Body and then overwrite it, so it must come first.
	Release4Cancels []byte                                    `json:"BODY,omitempty"`
	Body            []byte                                    `json:"body"`
	Signatures      map[protocol.PublicKey]protocol.Signature `json:"signatures"`
	ChainProof      []byte                                    `json:"chain_proof"`
}

// Draft is an operation of an account with the verified signatures that it has so far.
type Draft struct {
	Body    protocol.Body
	Payment payment.Payment
	// Assets holds the proven definition of every asset of Payment.
	Assets map[protocol.AssetID]protocol.Asset
	// Release4Cancels stop release 4 from paying the payment ID of Body, and are signed with it.
	Release4Cancels []Release4Cancel

	proof      *client.ChainProof
	signatures map[protocol.PublicKey]protocol.Signature
}

// NewDraft returns an unsigned draft. proof must cover the assets of body.
func NewDraft(body protocol.Body, proof *client.ChainProof) (*Draft, error) {
	decoded, err := payment.Decode(body)
	if err != nil {
		return nil, err
	} else if decoded.Account == (protocol.Address{}) {
		return nil, fmt.Errorf("operation %q is not a payment or another operation of an account", decoded.Kind)
	} else if err := decoded.ValidateRecipients(); err != nil {
		return nil, err
	}
	for _, signer := range body.Signers {
		if err := signer.Validate(); err != nil {
			return nil, err
		}
	}
	// A signature is valid only on the network of body.Genesis.
	chain, err := proof.Verify(body.Genesis)
	if err != nil {
		return nil, err
	}
	for _, asset := range decoded.ListAssets() {
		if _, isProven := chain.Assets[asset]; !isProven {
			return nil, fmt.Errorf("chain_proof lacks asset %d", asset)
		}
	}
	return &Draft{Body: body, Payment: decoded, Assets: chain.Assets, proof: proof, signatures: map[protocol.PublicKey]protocol.Signature{}}, nil
}

// ReadDraft decodes and verifies the output of Encode.
func ReadDraft(input io.Reader) (*Draft, error) {
	var stored document
	decoder := json.NewDecoder(io.LimitReader(input, maxFileSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&stored); err != nil {
		return nil, fmt.Errorf("not a transaction file of at most %d bytes: %w", maxFileSize, err)
	} else if formats := []string{fmt.Sprintf(fileFormat, 1), fmt.Sprintf(fileFormat, 2)}; !slices.Contains(formats, stored.Format) {
		return nil, fmt.Errorf("format is %.40q, expected one of %q", stored.Format, formats)
	}
	body, bodyError := codec.Decode(stored.Body, protocol.ReadBody)
	proof, proofError := codec.Decode(stored.ChainProof, client.ReadChainProof)
	if err := errors.Join(bodyError, proofError); err != nil {
		return nil, err
	}
	draft, err := NewDraft(body, proof)
	if err != nil {
		return nil, err
	}
	if err := draft.restoreSignatures(stored.Signatures); err != nil {
		return nil, err
	} else if err := draft.decodeRelease4Cancels(stored.Release4Cancels); err != nil {
		return nil, fmt.Errorf("cancels for release 4: %w", err)
	}
	return draft, nil
}

func (d *Draft) restoreSignatures(signatures map[protocol.PublicKey]protocol.Signature) error {
	for signer, signature := range signatures {
		if !slices.Contains(d.Body.Signers, signer) || !signer.Verify(d.Body.ComputeID().Digest(), signature) {
			return fmt.Errorf("signature of %s does not match the transaction", signer)
		}
		d.signatures[signer] = signature
	}
	return nil
}

// Encode returns the contents of the transaction file.
func (d *Draft) Encode() ([]byte, error) {
	cancels, err := d.encodeRelease4Cancels()
	if err != nil {
		return nil, err
	}
	stored := document{
		Format: fmt.Sprintf(fileFormat, d.proof.FormatVersion()), Release4Cancels: cancels,
		Body: codec.Encode(d.Body), Signatures: d.signatures, ChainProof: codec.Encode(d.proof),
	}
	encoded, err := json.MarshalIndent(stored, "", "  ")
	return append(encoded, '\n'), err
}

// Sign adds the signatures of key to the transaction and to its cancels.
func (d *Draft) Sign(key protocol.Signer) error {
	if !slices.Contains(d.Body.Signers, key.PublicKey()) {
		return fmt.Errorf("account %s is not a signer of the transaction", key.PublicKey().Address())
	}
	for _, draft := range d.listDrafts() {
		if !slices.Contains(draft.Body.Signers, key.PublicKey()) {
			continue
		}
		signature, err := key.SignDigest(draft.Body.ComputeID().Digest())
		if err != nil {
			return err
		}
		draft.signatures[key.PublicKey()] = signature
	}
	return nil
}

// AddSignature adds a signer's signature of the digest of the transaction or of one of its cancels.
// It ignores their signature of another payer's cancel, because the list of digests names no signers.
func (d *Draft) AddSignature(signature protocol.Signature) error {
	for _, draft := range d.listDrafts() {
		for _, signer := range d.Body.Signers {
			if signer.Verify(draft.Body.ComputeID().Digest(), signature) {
				if slices.Contains(draft.Body.Signers, signer) {
					draft.signatures[signer] = signature
				}
				return nil
			}
		}
	}
	return fmt.Errorf("signature is not that of a signer over digest %s", d.Body.ComputeID().Digest())
}

// MergeSignatures adds the signatures of another copy of the transaction.
func (d *Draft) MergeSignatures(other *Draft) error {
	if actual, expected := other.Body.ComputeID(), d.Body.ComputeID(); actual != expected {
		return fmt.Errorf("transaction is %s, expected %s", actual, expected)
	}
	if len(d.Release4Cancels) == 0 {
		// An earlier build drops the cancels when it signs.
		d.Release4Cancels = other.Release4Cancels
	}
	for _, draft := range d.listDrafts() {
		for _, source := range other.listDrafts() {
			if source.Body.ComputeID() == draft.Body.ComputeID() {
				maps.Copy(draft.signatures, source.signatures)
			}
		}
	}
	return nil
}

// HasSignature reports whether signer has signed.
func (d *Draft) HasSignature(signer protocol.PublicKey) bool {
	_, isSigned := d.signatures[signer]
	return isSigned
}

// BuildTransaction returns the transaction, or names the accounts that have not signed.
func (d *Draft) BuildTransaction() (*protocol.Transaction, error) {
	var signatures []protocol.Signature
	var missing []error
	for _, signer := range d.Body.Signers {
		if signatures = append(signatures, d.signatures[signer]); !d.HasSignature(signer) {
			missing = append(missing, fmt.Errorf("account %s has not signed", signer.Address()))
		}
	}
	if len(missing) > 0 {
		return nil, errors.Join(missing...)
	}
	return d.Body.AttachSignatures(signatures...)
}

// GetValidFromMs returns the earliest block time at which the transaction can commit.
func (d *Draft) GetValidFromMs() uint64 {
	return d.Body.ExpiryMs - min(d.Body.ExpiryMs, protocol.MaxValidityMs)
}
