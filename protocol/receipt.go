package protocol

import (
	"fmt"

	"nerova.example/ledger/protocol/codec"
)

// EffectsDigest is a truncated hash of the state changes of one transaction.
// It locates the transaction on which two executions differ; the state root,
// not this digest, secures the state.
type EffectsDigest [8]byte

// ResultSize is the length of an encoded Result in bytes.
const ResultSize = TransactionIDSize + 1 + len(EffectsDigest{})

// Result is the final outcome of one committed transaction.
type Result struct {
	ID      TransactionID
	Code    ResultCode
	Effects EffectsDigest
}

// EncodeTo implements codec.Encoder.
func (r Result) EncodeTo(w *codec.Writer) {
	r.ID.EncodeTo(w)
	w.Uint8(uint8(r.Code))
	w.Fixed(r.Effects[:])
}

// ReadResult decodes a Result. It accepts codes that later versions define.
func ReadResult(r *codec.Reader) Result {
	result := Result{ID: ReadTransactionID(r), Code: ResultCode(r.Uint8())}
	r.Fill(result.Effects[:])
	return result
}

// ReadResults decodes the list of a block's results.
func ReadResults(r *codec.Reader) []Result {
	return codec.ReadList(r, MaxBlockTransactions, ResultSize, ReadResult)
}

// ComputeHash returns the result's leaf in the receipts tree.
func (r Result) ComputeHash() Hash {
	var encoded [ResultSize]byte
	r.encodeInto(&encoded)
	return ComputeHash(DomainResult, encoded[:])
}

func (r *Result) encodeInto(encoded *[ResultSize]byte) {
	*(*TransactionID)(encoded[:]) = r.ID
	encoded[TransactionIDSize] = byte(r.Code)
	*(*EffectsDigest)(encoded[TransactionIDSize+1:]) = r.Effects
}

// NewReceiptsTree returns the tree whose root is Header.ReceiptsRoot.
func NewReceiptsTree(results []Result) *MerkleTree {
	leaves := make([]Hash, len(results))
	var encoded [hashGroupSize * ResultSize]byte
	for start := 0; start < len(results); start += hashGroupSize {
		count := min(hashGroupSize, len(results)-start)
		for index := range count {
			results[start+index].encodeInto((*[ResultSize]byte)(encoded[index*ResultSize:]))
		}
		ComputeFixedHashes(DomainResult, encoded[:count*ResultSize], leaves[start:start+count])
	}
	return NewMerkleTree(leaves)
}

// Receipt proves that a transaction is committed with a given result.
type Receipt struct {
	Result Result
	// Index is the position of the transaction in its block.
	Index uint32
	Path  []Hash
	// Block is shared by the receipts of one block and must not be modified.
	Block *CertifiedHeader
}

// EncodeTo implements codec.Encoder.
func (r *Receipt) EncodeTo(w *codec.Writer) {
	r.Result.EncodeTo(w)
	w.Uint32(r.Index)
	codec.WriteList(w, r.Path)
	r.Block.EncodeTo(w)
}

// ReadReceipt decodes a Receipt.
func ReadReceipt(r *codec.Reader) *Receipt {
	return &Receipt{
		Result: ReadResult(r), Index: r.Uint32(),
		Path:  codec.ReadList(r, MaxMerklePathLength, HashSize, ReadHash),
		Block: new(ReadCertifiedHeader(r)),
	}
}

// VerifyInclusion checks that the header commits to the result. The receipt is
// final once Block.Verify also succeeds, which is needed once per block.
func (r *Receipt) VerifyInclusion() error { return r.VerifyInclusionWithCache(nil) }

// VerifyInclusionWithCache is VerifyInclusion, but faster for receipts in the order of their block.
func (r *Receipt) VerifyInclusionWithCache(cache *PathCache) error {
	header := &r.Block.Header
	if !cache.verifyPath(header.ReceiptsRoot, r.Result.ComputeHash(), int(r.Index), int(header.TransactionCount), r.Path) {
		return fmt.Errorf("result of transaction %s is not at index %d of height %d", r.Result.ID, r.Index, header.Height)
	}
	return nil
}
