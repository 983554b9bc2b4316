package batch

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// The first byte of a record.
const (
	recordRelease3Signed       = 1
	recordReceipts             = 2
	recordUnsuccessful         = 3
	recordRelease3Claim        = 4
	recordRelease3ClaimOutcome = 5
	recordSigned               = 6
)

const recordSuffix = ".record"

// attempt is one signed transaction.
type attempt struct {
	instruction
	// index is the attempt's position in the journal, and determines its nonce.
	// A retry keeps the index and has a later expiry.
	index    uint32
	expiryMs uint64
	signers  []protocol.PublicKey
	// absentHeight is a height up to which the transaction has not succeeded.
	absentHeight uint64
	key          protocol.IdempotencyKey
	// isFromRelease3 means that the transaction does not carry key.
	isFromRelease3 bool
	status         Status
	// cause explains StatusUnknown. It is not stored.
	cause error
	// isReceiptPruned means that key is consumed, and no node shows by which transaction.
	// It is not stored, so a later run can get the receipt from an archive.
	isReceiptPruned bool
	// The remaining fields are set by the receipt.
	code        protocol.ResultCode
	position    client.Position
	blockTimeMs uint64
}

func (a *attempt) mayHavePaid() bool { return a.status <= StatusUnknown }

// journal is the durable state of a batch. Each record is a file of its own,
// written atomically, so there is no torn tail to discard: any damage is
// corruption and stops the batch. Memory changes only by applying a record.
type journal struct {
	fs        vfs.FS
	directory string
	genesis   protocol.Hash
	account   protocol.Address
	// signers sign the attempts of this run.
	signers     []protocol.PublicKey
	firstNonce  uint64
	recordCount int
	attempts    []*attempt
	label       string
	release3    release3History
}

func newJournal(options Options) *journal {
	return &journal{
		fs: options.FS, directory: options.Paths.StateDirectory, genesis: options.Ledger.GetGenesisHash(),
		account: options.Account, signers: options.Signers, label: options.Label, firstNonce: rand.Uint64(),
	}
}

// loadRecords requires the lock on the directory.
func (j *journal) loadRecords() error {
	// A killed run may have renamed a record without syncing the directory.
	if err := j.fs.SyncDirectory(j.directory); err != nil {
		return err
	}
	names, err := j.fs.List(j.directory)
	if err != nil {
		return err
	}
	j.recordCount = len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, recordSuffix) }))
	for index := range j.recordCount {
		record, err := j.readRecord(index)
		if err == nil {
			err = j.applyRecord(record)
		}
		if err != nil {
			return fmt.Errorf("read the batch state in %s: %w", j.directory, err)
		}
	}
	return nil
}

func (j *journal) getRecordPath(index int) string {
	return filepath.Join(j.directory, fmt.Sprintf("%08d%s", index, recordSuffix))
}

func (j *journal) readRecord(index int) ([]byte, error) {
	encoded, err := vfs.ReadFile(j.fs, j.getRecordPath(index))
	record, isValid := checksum.Strip(encoded)
	if err == nil && !isValid {
		err = fmt.Errorf("%s has an invalid checksum", j.getRecordPath(index))
	}
	return record, err
}

func (j *journal) appendRecord(record []byte) error {
	if err := vfs.WriteFileAtomically(j.fs, j.getRecordPath(j.recordCount), checksum.Append(record)); err != nil {
		return err
	}
	j.recordCount++
	return j.applyRecord(record)
}

func (j *journal) applyRecord(record []byte) error {
	r := codec.NewReader(record)
	switch kind := r.Uint8(); kind {
	case recordSigned, recordRelease3Signed:
		genesis := protocol.ReadHash(r)
		account, signers := readSender(r, kind == recordRelease3Signed)
		if genesis != j.genesis || account != j.account {
			return fmt.Errorf("it belongs to account %s on network %s", account, genesis)
		}
		if kind == recordSigned {
			if label := string(r.ShortBytes()); label != j.label {
				return newLabelError(label)
			}
		}
		j.applySigned(r, signers, kind == recordRelease3Signed)
	case recordReceipts:
		group := client.ReadReceiptGroup(r)
		for index := 0; index < len(group) && r.Err() == nil; index++ {
			j.findAttempt(r, group[index].Body.Nonce-j.firstNonce).applyReceipt(group[index].Receipt)
		}
	case recordUnsuccessful:
		for range r.Count(MaxRowCount, 4) {
			a := j.findAttempt(r, uint64(r.Uint32()))
			a.status, a.cause = StatusNotSent, nil
		}
	case recordRelease3Claim:
		j.release3.pendingClaim = readClaim(r)
		if label, isKnown := j.release3.pendingClaim.findLabel(); isKnown && label != j.label {
			return newLabelError(label)
		}
	case recordRelease3ClaimOutcome:
		j.release3.applyClaimOutcome(r)
	default:
		r.Failf("unknown record kind %d", kind)
	}
	return r.Finish()
}

func readSender(r *codec.Reader, isFromRelease3 bool) (account protocol.Address, signers []protocol.PublicKey) {
	if isFromRelease3 {
		key := protocol.ReadPublicKey(r)
		return key.Address(), []protocol.PublicKey{key}
	}
	return protocol.ReadAddress(r), codec.ReadList(r, protocol.MaxSigners, protocol.PublicKeySize, protocol.ReadPublicKey)
}

func newLabelError(label string) error {
	owner := "without --label"
	if label != "" {
		owner = "with --label " + label
	}
	return fmt.Errorf("it belongs to the batch %s, and each label needs its own --state-directory", owner)
}

func (j *journal) applySigned(r *codec.Reader, signers []protocol.PublicKey, isFromRelease3 bool) {
	j.firstNonce = r.Uint64()
	expiryMs, absentHeight := r.Uint64(), r.Uint64()
	for range r.Count(MaxRowCount, protocol.HashSize) {
		index := r.Uint32()
		if int(index) == len(j.attempts) {
			j.attempts = append(j.attempts, &attempt{})
		}
		a := j.findAttempt(r, uint64(index))
		previousKey := a.key
		*a = attempt{instruction: readInstruction(r), index: index, expiryMs: expiryMs, signers: signers, absentHeight: absentHeight, status: StatusUnknown}
		if isFromRelease3 {
			j.release3.addAttempt(a, previousKey, j.label)
		} else {
			a.key = protocol.ReadIdempotencyKey(r)
		}
	}
}

// recordClaimOutcome completes the pending claim if owned holds all its markers.
func (j *journal) recordClaimOutcome(owned []marker) error {
	w := codec.Writer{recordRelease3ClaimOutcome}
	codec.WriteList(&w, owned)
	return j.appendRecord(w)
}

func (j *journal) findAttempt(r *codec.Reader, index uint64) *attempt {
	if index >= uint64(len(j.attempts)) {
		r.Failf("record names transaction %d of %d", index, len(j.attempts))
		return &attempt{}
	}
	return j.attempts[index]
}

func (a *attempt) applyReceipt(receipt *protocol.Receipt) {
	a.cause, a.code = nil, receipt.Result.Code
	switch a.code {
	case protocol.ResultSucceeded:
		a.status = StatusPaid
	case protocol.ResultKeyConsumed:
		a.status = StatusConsumed
	case protocol.ResultKeyCanceled:
		a.status = StatusCanceled
	default:
		a.status = StatusFailed
	}
	a.position, a.blockTimeMs = client.Position{Height: receipt.Block.Header.Height, Index: receipt.Index}, receipt.Block.Header.TimeMs
}

// recordAttempts durably gives each row a new transaction, before it is signed.
func (j *journal) recordAttempts(rows []*Row, expiryMs, absentHeight uint64) ([]*attempt, error) {
	indexes, nextIndex := make([]uint32, len(rows)), uint32(len(j.attempts))
	for position, row := range rows {
		if row.attempt != nil {
			indexes[position], expiryMs = row.attempt.index, max(expiryMs, row.attempt.expiryMs+1)
		} else {
			indexes[position] = nextIndex
			nextIndex++
		}
	}
	w := codec.Writer{recordSigned}
	j.genesis.EncodeTo(&w)
	j.account.EncodeTo(&w)
	codec.WriteList(&w, j.signers)
	w.ShortBytes([]byte(j.label))
	w.Uint64(j.firstNonce)
	w.Uint64(expiryMs)
	w.Uint64(absentHeight)
	w.Uint32(uint32(len(rows)))
	for position, row := range rows {
		w.Uint32(indexes[position])
		row.EncodeTo(&w)
		row.key.EncodeTo(&w)
	}
	if err := j.appendRecord(w); err != nil {
		return nil, err
	}
	attempts := make([]*attempt, len(rows))
	for position, row := range rows {
		row.attempt = j.attempts[indexes[position]]
		attempts[position] = row.attempt
	}
	return attempts, nil
}

// recordReceipts writes one record per block. It reorders entries.
func (j *journal) recordReceipts(entries []client.CommittedTransaction) error {
	slices.SortFunc(entries, func(a, b client.CommittedTransaction) int {
		return cmp.Or(cmp.Compare(a.Receipt.Block.Header.Height, b.Receipt.Block.Header.Height), cmp.Compare(a.Receipt.Index, b.Receipt.Index))
	})
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count].Receipt.Block.Header.Height == entries[0].Receipt.Block.Header.Height {
			count++
		}
		w := codec.Writer{recordReceipts}
		client.ReceiptGroup(entries[:count]).EncodeTo(&w)
		if err := j.appendRecord(w); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}

// recordUnsuccessful records the proof that the attempts have not succeeded and never will.
func (j *journal) recordUnsuccessful(attempts []*attempt) error {
	if len(attempts) == 0 {
		return nil
	}
	w := codec.Writer{recordUnsuccessful}
	w.Uint32(uint32(len(attempts)))
	for _, a := range attempts {
		w.Uint32(a.index)
	}
	return j.appendRecord(w)
}

// readReceipts yields every recorded receipt.
func (j *journal) readReceipts() iter.Seq2[client.ReceiptGroup, error] {
	return func(yield func(client.ReceiptGroup, error) bool) {
		for index := range j.recordCount {
			record, err := j.readRecord(index)
			if err != nil {
				yield(nil, err)
				return
			}
			if record[0] == recordReceipts && !yield(codec.Decode(record[1:], client.ReadReceiptGroup)) {
				return
			}
		}
	}
}

// buildBody returns the same bytes in every run.
func (j *journal) buildBody(a *attempt) (body protocol.Body, err error) {
	var operation protocol.Operation = keyed.Transfer{Transfer: a.transfer, Details: keyed.Details{Key: a.key, Reference: a.reference}}
	if a.isFromRelease3 {
		if operation, err = payment.NewTransfer(a.transfer, a.reference); err != nil {
			return body, err
		}
	}
	return protocol.NewBody(j.genesis, a.expiryMs, j.firstNonce+uint64(a.index), payment.AttachAccount(operation, j.account, a.signers), a.signers...), nil
}
