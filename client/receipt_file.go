package client

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// A receipt file is receiptFileMagic with the proof's FormatVersion, then frames,
// each with a 32-bit length: a ChainProof, any number of ReceiptGroups, and an
// empty frame that distinguishes the end from a truncation.
const (
	receiptFileMagic = "nerova-receipts-%d\n"
	maxFrameSize     = 256 << 20
)

// CommittedTransaction is a receipt together with what was signed. It omits the
// signatures, to which a receipt does not commit.
type CommittedTransaction struct {
	Body    protocol.Body
	Receipt *protocol.Receipt
}

// checkBody binds the body to the receipt.
func (t CommittedTransaction) checkBody() error {
	if id := t.Body.ComputeID(); id != t.Receipt.Result.ID {
		return fmt.Errorf("receipt is for transaction %s, expected %s", t.Receipt.Result.ID, id)
	}
	return nil
}

// ReceiptGroup is a non-empty list of transactions of one block. Its encoding
// omits the end of each Merkle path that repeats the previous path, so it is
// smallest in order of index.
type ReceiptGroup []CommittedTransaction

// EncodeTo implements codec.Encoder.
func (g ReceiptGroup) EncodeTo(w *codec.Writer) {
	g[0].Receipt.Block.EncodeTo(w)
	w.Uint32(uint32(len(g)))
	var previousPath []protocol.Hash
	for _, entry := range g {
		receipt, path := entry.Receipt, entry.Receipt.Path
		for len(path) > 0 && len(previousPath) > 0 && path[len(path)-1] == previousPath[len(previousPath)-1] {
			path, previousPath = path[:len(path)-1], previousPath[:len(previousPath)-1]
		}
		entry.Body.EncodeTo(w)
		receipt.Result.EncodeTo(w)
		w.Uint32(receipt.Index)
		codec.WriteList(w, path)
		w.Uint8(uint8(len(receipt.Path) - len(path)))
		previousPath = receipt.Path
	}
}

// ReadReceiptGroup decodes a ReceiptGroup without verifying it.
func ReadReceiptGroup(r *codec.Reader) ReceiptGroup {
	block := protocol.ReadCertifiedHeader(r)
	var previousPath []protocol.Hash
	group := codec.ReadList(r, protocol.MaxBlockTransactions, protocol.ResultSize, func(r *codec.Reader) CommittedTransaction {
		body, receipt := protocol.ReadBody(r), &protocol.Receipt{Result: protocol.ReadResult(r), Index: r.Uint32(), Block: &block}
		path, sharedLength := codec.ReadList(r, protocol.MaxMerklePathLength, protocol.HashSize, protocol.ReadHash), int(r.Uint8())
		if sharedLength > min(len(previousPath), protocol.MaxMerklePathLength-len(path)) {
			r.Failf("path of %d hashes repeats %d of %d previous hashes", len(path), sharedLength, len(previousPath))
			return CommittedTransaction{}
		}
		receipt.Path = slices.Concat(path, previousPath[len(previousPath)-sharedLength:])
		previousPath = receipt.Path
		return CommittedTransaction{Body: body, Receipt: receipt}
	})
	if len(group) == 0 {
		r.Failf("receipt group is empty")
	}
	return group
}

// WriteReceiptFile writes receipts that OpenReceiptFile can verify offline. A
// receipt file is shown to third parties, so it omits asset proofs that reveal balances.
func WriteReceiptFile(output io.Writer, proof *ChainProof, groups iter.Seq2[ReceiptGroup, error]) error {
	stored := *proof
	stored.Assets = slices.DeleteFunc(slices.Clone(proof.Assets), AssetProof.revealsBalances)
	w := codec.Writer(fmt.Sprintf(receiptFileMagic, stored.FormatVersion()))
	w.Bytes(codec.Encode(&stored))
	var frame codec.Writer
	for group, err := range groups {
		if err != nil {
			return err
		}
		frame = frame[:0]
		group.EncodeTo(&frame)
		w.Bytes(frame)
		if _, err := output.Write(w); err != nil {
			return err
		}
		w = w[:0]
	}
	w.Bytes(nil)
	_, err := output.Write(w)
	return err
}

// ReceiptFile is a receipt file whose ChainProof is verified.
type ReceiptFile struct {
	*VerifiedChain
	input *bufio.Reader
}

// OpenReceiptFile starts to read a receipt file. It trusts only genesis.
func OpenReceiptFile(input io.Reader, genesis protocol.Hash) (*ReceiptFile, error) {
	file := &ReceiptFile{input: bufio.NewReader(input)}
	magics := []string{fmt.Sprintf(receiptFileMagic, 1), fmt.Sprintf(receiptFileMagic, 2)}
	if magic, err := io.ReadAll(io.LimitReader(file.input, int64(len(magics[0])))); err != nil {
		return nil, err
	} else if !slices.Contains(magics, string(magic)) {
		return nil, fmt.Errorf("not a receipt file: it does not start with one of %q", magics)
	}
	frame, err := file.readFrame()
	if err != nil {
		return nil, err
	}
	proof, err := codec.Decode(frame, ReadChainProof)
	if err == nil {
		file.VerifiedChain, err = proof.Verify(genesis)
	}
	if err != nil {
		return nil, fmt.Errorf("chain proof: %w", err)
	}
	return file, nil
}

// VerifyReceipts yields each transaction after verifying it. An error ends the
// sequence, which can be iterated once.
func (f *ReceiptFile) VerifyReceipts() iter.Seq2[CommittedTransaction, error] {
	return func(yield func(CommittedTransaction, error) bool) {
		// A repeated receipt would present one payment as two.
		visited := map[Position]bool{}
		for {
			group, err := f.verifyGroup(visited)
			if err != nil {
				yield(CommittedTransaction{}, err)
			}
			if len(group) == 0 || slices.ContainsFunc(group, func(entry CommittedTransaction) bool { return !yield(entry, nil) }) {
				return
			}
		}
	}
}

// verifyGroup returns the next group, or nil at the end of the file.
func (f *ReceiptFile) verifyGroup(visited map[Position]bool) (ReceiptGroup, error) {
	frame, err := f.readFrame()
	if err != nil {
		return nil, err
	} else if len(frame) == 0 {
		if _, err := f.input.ReadByte(); !errors.Is(err, io.EOF) {
			return nil, errors.Join(errors.New("receipt file continues after its last frame"), err)
		}
		return nil, nil
	}
	group, err := codec.Decode(frame, ReadReceiptGroup)
	if err == nil {
		err = f.verifyBlock(group[0].Receipt.Block)
	}
	if err != nil {
		return nil, err
	}
	var cache protocol.PathCache
	for _, entry := range group {
		if err := errors.Join(entry.checkBody(), checkReceipt(entry.Receipt, &cache)); err != nil {
			return nil, err
		}
		if visited[getPosition(entry.Receipt)] {
			return nil, fmt.Errorf("receipt file repeats transaction %s", entry.Receipt.Result.ID)
		}
		visited[getPosition(entry.Receipt)] = true
	}
	return group, nil
}

func (f *ReceiptFile) readFrame() ([]byte, error) {
	var size uint32
	if err := binary.Read(f.input, binary.BigEndian, &size); err != nil {
		return nil, fmt.Errorf("receipt file is truncated: %w", err)
	} else if size > maxFrameSize {
		return nil, fmt.Errorf("receipt file has a frame of %d bytes, maximum is %d", size, maxFrameSize)
	}
	frame, err := io.ReadAll(io.LimitReader(f.input, int64(size)))
	if err == nil && len(frame) < int(size) {
		err = fmt.Errorf("receipt file is truncated: frame has %d of %d bytes", len(frame), size)
	}
	return frame, err
}
