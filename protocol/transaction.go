package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync/atomic"

	"nerova.example/ledger/protocol/codec"
)

// Limits of a transaction, the same in every protocol version.
const (
	MaxTransactionSize = 128 << 10
	MaxSigners         = 16
	// MaxValidityMs is how far the expiry may lie after the block time.
	MaxValidityMs = 5 * 60 * 1000
)

const (
	// TransactionIDSize is the length of a TransactionID in bytes.
	TransactionIDSize = 8 + HashSize

	genesisOffset      = 3
	signersOffset      = genesisOffset + HashSize + 8 + 8 + 1
	signerSize         = 1 + PublicKeySize
	minTransactionSize = signersOffset + signerSize + 4 + SignatureSize
)

// TransactionID is the expiry followed by the hash of the unsigned body, so IDs
// sort by expiry. It omits signatures. Its text form is hexadecimal.
type TransactionID [TransactionIDSize]byte

// ExpiryMs returns the last block time at which the transaction can execute.
func (id TransactionID) ExpiryMs() uint64 { return binary.BigEndian.Uint64(id[:]) }

// Digest returns the hash of the body, which every signer signs.
func (id TransactionID) Digest() Hash { return Hash(id[8:]) }

// EncodeTo implements codec.Encoder.
func (id TransactionID) EncodeTo(w *codec.Writer) { w.Fixed(id[:]) }

// ReadTransactionID decodes a TransactionID.
func ReadTransactionID(r *codec.Reader) (id TransactionID) {
	r.Fill(id[:])
	return id
}

func (id TransactionID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id TransactionID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransactionID) UnmarshalText(text []byte) error {
	return decodeHex("transaction ID", id[:], text)
}

// Kind identifies an operation, such as a transfer.
type Kind uint8

// The kinds of protocol version 1. Values are frozen.
const (
	KindTransfer Kind = 1
	KindMint     Kind = 2
	KindBurn     Kind = 3
	KindSignal   Kind = 4
	KindPropose  Kind = 5
	KindApprove  Kind = 6
	KindWithdraw Kind = 7
)

// Format identifies the layout of a payload.
type Format struct {
	// Version is the protocol version that introduced the layout.
	Version Version
	Kind    Kind
}

// Operation is a value that can be the payload of a transaction.
type Operation interface {
	codec.Encoder
	Format() Format
}

// Body is the signed part of a transaction.
type Body struct {
	Format   Format
	Genesis  Hash
	ExpiryMs uint64
	// Nonce distinguishes transactions whose other fields are equal.
	Nonce   uint64
	Signers []PublicKey
	Payload []byte
}

// NewBody returns the body that carries operation.
func NewBody(genesis Hash, expiryMs, nonce uint64, operation Operation, signers ...PublicKey) Body {
	return Body{
		Format: operation.Format(), Genesis: genesis, ExpiryMs: expiryMs, Nonce: nonce,
		Signers: signers, Payload: EncodeOperation(operation),
	}
}

// EncodeOperation returns the payload of operation.
func EncodeOperation(operation Operation) []byte {
	const typicalSize = 128 // A transfer with a payment ID and a reference.
	return codec.EncodeSized(operation, typicalSize)
}

func (b Body) computeSize() int {
	return signersOffset + len(b.Signers)*signerSize + 4 + len(b.Payload)
}

// EncodeTo implements codec.Encoder.
func (b Body) EncodeTo(w *codec.Writer) {
	w.Uint16(uint16(b.Format.Version))
	w.Uint8(uint8(b.Format.Kind))
	b.Genesis.EncodeTo(w)
	w.Uint64(b.ExpiryMs)
	w.Uint64(b.Nonce)
	writeSigners(w, b.Signers)
	w.Bytes(b.Payload)
}

func writeSigners(w *codec.Writer, signers []PublicKey) {
	w.Uint8(uint8(len(signers)))
	for _, signer := range signers {
		w.Uint8(KeyTypeEd25519)
		signer.EncodeTo(w)
	}
}

// ReadBody decodes a Body. Its payload aliases the input.
func ReadBody(r *codec.Reader) Body {
	return Body{
		Format:  Format{Version: Version(r.Uint16()), Kind: Kind(r.Uint8())},
		Genesis: ReadHash(r), ExpiryMs: r.Uint64(), Nonce: r.Uint64(),
		Signers: readSigners(r), Payload: r.Bytes(MaxTransactionSize),
	}
}

func readSigners(r *codec.Reader) (signers []PublicKey) {
	for range readSignerCount(r) {
		signers = append(signers, readSigner(r))
	}
	return signers
}

func readSignerCount(r *codec.Reader) int {
	signerCount := int(r.Uint8())
	if signerCount == 0 || signerCount > MaxSigners {
		r.Failf("signer count is %d, expected 1 to %d", signerCount, MaxSigners)
	}
	return signerCount
}

func readSigner(r *codec.Reader) PublicKey {
	if keyType := r.Uint8(); keyType != KeyTypeEd25519 {
		r.Failf("unknown key type %d", keyType)
	}
	return ReadPublicKey(r)
}

// ComputeID returns the ID of every transaction with this body.
func (b Body) ComputeID() (id TransactionID) {
	digest := ComputeHash(DomainTransaction, codec.EncodeSized(b, b.computeSize()))
	binary.BigEndian.PutUint64(id[:], b.ExpiryMs)
	copy(id[8:], digest[:])
	return id
}

// Sign returns the transaction signed by keys, given in the order of Signers.
func (b Body) Sign(keys ...*PrivateKey) (*Transaction, error) { return SignBody(b, keys) }

// AttachSignatures returns the transaction with signatures, given in the order
// of Signers. It does not verify them.
func (b Body) AttachSignatures(signatures ...Signature) (*Transaction, error) {
	if len(signatures) != len(b.Signers) || len(signatures) > MaxSigners {
		return nil, fmt.Errorf("transaction has %d signers and %d signatures, expected equal counts of at most %d",
			len(b.Signers), len(signatures), MaxSigners)
	}
	w := make(codec.Writer, 0, b.computeSize()+len(signatures)*SignatureSize)
	b.EncodeTo(&w)
	for _, signature := range signatures {
		w.Fixed(signature[:])
	}
	return DecodeTransaction(w)
}

// Transaction is an immutable, decoded envelope. The envelope is the same in
// every protocol version; only the rules interpret the payload. Decoding does
// not verify signatures.
type Transaction struct {
	encoded    []byte
	id         TransactionID
	attachment atomic.Value
}

// PeekVersion returns the protocol version that encoded requires, so that a
// release can refuse a newer format without parsing it.
func PeekVersion(encoded []byte) Version { return Version(codec.NewReader(encoded).Uint16()) }

// DecodeTransaction decodes an envelope and retains encoded. Its error is a *Refusal.
func DecodeTransaction(encoded []byte) (*Transaction, error) {
	transaction := new(Transaction)
	if err := transaction.decodeEnvelope(encoded); err != nil {
		return nil, err
	}
	transaction.setDigest(ComputeHash(DomainTransaction, transaction.getBodyBytes()))
	return transaction, nil
}

// DecodeEachTransaction is a faster DecodeTransaction for many inputs. For each, either
// the transaction or the error is nil. The transactions share no allocation.
func DecodeEachTransaction(encoded [][]byte) (Transactions, []error) {
	list, decodeErrors := make(Transactions, len(encoded)), make([]error, len(encoded))
	for index := range encoded {
		transaction := new(Transaction)
		if decodeErrors[index] = transaction.decodeEnvelope(encoded[index]); decodeErrors[index] == nil {
			list[index] = transaction
		}
	}
	list.completeIDs()
	return list, decodeErrors
}

// completeIDs sets the digests after decodeEnvelope. It skips nil elements.
func (list Transactions) completeIDs() {
	var bodies [hashGroupSize][]byte
	var digests [hashGroupSize]Hash
	for group := range slices.Chunk(list, hashGroupSize) {
		for index, transaction := range group {
			if bodies[index] = nil; transaction != nil {
				bodies[index] = transaction.getBodyBytes()
			}
		}
		ComputeHashes(DomainTransaction, bodies[:len(group)], digests[:])
		for index, transaction := range group {
			if transaction != nil {
				transaction.setDigest(digests[index])
			}
		}
	}
}

func (t *Transaction) getBodyBytes() []byte {
	return t.encoded[:len(t.encoded)-t.SignerCount()*SignatureSize]
}

func (t *Transaction) setDigest(digest Hash) { *(*Hash)(t.id[8:]) = digest }

// decodeEnvelope leaves the digest of the ID zero.
func (t *Transaction) decodeEnvelope(encoded []byte) error {
	if len(encoded) > MaxTransactionSize {
		return NewRefusal(RefusalOversized, "transaction has %d bytes, maximum is %d", len(encoded), MaxTransactionSize)
	}
	r := codec.NewReader(encoded)
	r.Fixed(genesisOffset + HashSize)
	expiryMs := r.Uint64()
	r.Uint64()
	signerCount := readSignerCount(r)
	for range signerCount {
		readSigner(r)
	}
	r.Bytes(MaxTransactionSize)
	r.Fixed(signerCount * SignatureSize)
	if err := r.Finish(); err != nil {
		return NewRefusal(RefusalMalformed, "transaction envelope: %v", err)
	}
	t.encoded = encoded
	binary.BigEndian.PutUint64(t.id[:], expiryMs)
	return nil
}

// Bytes returns the canonical encoding. The caller must not modify it.
func (t *Transaction) Bytes() []byte { return t.encoded }

// Attachment returns the slot in which a node's rules cache the decoded payload.
// It is not part of the transaction's value, and clients have no use for it.
func (t *Transaction) Attachment() *atomic.Value { return &t.attachment }

// Body returns the signed part. The caller must not modify its payload.
func (t *Transaction) Body() Body { return ReadBody(codec.NewReader(t.encoded)) }

// ID returns the transaction ID.
func (t *Transaction) ID() TransactionID { return t.id }

// Format returns the layout of the payload.
func (t *Transaction) Format() Format {
	return Format{Version: PeekVersion(t.encoded), Kind: Kind(t.encoded[2])}
}

// Genesis returns the hash of the network for which the transaction is signed.
func (t *Transaction) Genesis() Hash { return Hash(t.encoded[genesisOffset:]) }

// Nonce returns the nonce.
func (t *Transaction) Nonce() uint64 { return binary.BigEndian.Uint64(t.encoded[signersOffset-9:]) }

// SignerCount returns the number of signers, which is at least 1.
func (t *Transaction) SignerCount() int { return int(t.encoded[signersOffset-1]) }

// Signer returns the key of the signer at index.
func (t *Transaction) Signer(index int) PublicKey {
	return PublicKey(t.encoded[signersOffset+index*signerSize+1:])
}

// Signature returns the signature of the signer at index.
func (t *Transaction) Signature(index int) Signature {
	return Signature(t.encoded[len(t.encoded)-(t.SignerCount()-index)*SignatureSize:])
}

// Payload returns the encoded operation. The caller must not modify it.
func (t *Transaction) Payload() []byte {
	count := t.SignerCount()
	return t.encoded[signersOffset+count*signerSize+4 : len(t.encoded)-count*SignatureSize]
}

// VerifySignatures reports whether every signature is valid.
func (t *Transaction) VerifySignatures() bool {
	for index := range t.SignerCount() {
		if !t.Signer(index).Verify(t.id.Digest(), t.Signature(index)) {
			return false
		}
	}
	return true
}
