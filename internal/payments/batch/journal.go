package batch

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

// The first byte of a record. earlier_release.go lists the values that are taken.
const (
	recordReceipts = 2
	recordSigned   = 7
	recordElection = 9
	// recordSignedWithIDs is recordSigned for the format of payment records.
	recordSignedWithIDs = 10
)

const recordSuffix = ".record"

// typicalReceiptSize is that of an entry of a client.ReceiptGroup.
const typicalReceiptSize = 384

// attempt is one signed transaction.
type attempt struct {
	instruction
	// outcome is stored only as a receipt. Any other is read from the ledger again in each run.
	outcome
	paymentName
	encoding        Encoding
	signers         []protocol.PublicKey
	nonce, expiryMs uint64
	// isKeyOpen is what the ledger last proved about the key of an unknown attempt.
	isKeyOpen bool
	// row has the same key. It is nil if the file has dropped that ID.
	row *Row
}

func (a *attempt) isPaid() bool {
	return a.status == StatusPaid || a.status == StatusPaidByApproval || a.status == StatusPaidEarlier
}

func (a *attempt) mayHavePaid() bool {
	return a.isPaid() || a.status == StatusUnknown || a.status == StatusConsumed || a.status == StatusTooOld
}

func (a *attempt) buildPayment() protocol.Operation {
	return a.encoding.buildPayment(a.instruction, a.paymentName)
}

// journal is the durable state of a batch. Each record is a file of its own,
// written atomically, so there is no torn tail to discard: any damage is
// corruption and stops the batch. Memory changes only by applying a record.
type journal struct {
	fs        vfs.FS
	directory string
	genesis   protocol.Hash
	account   protocol.Address
	// signers sign the attempts of this run.
	signers []protocol.PublicKey
	// isReadOnly applies new records without writing them.
	isReadOnly  bool
	recordCount int
	// attempts has the latest attempt of each key, in the order of the first ones.
	attempts      []*attempt
	attemptsByKey map[protocol.IdempotencyKey]*attempt
	claims        claimStore
	// isElected has the result of runElection for the nonce of each approval.
	isElected map[uint64]bool
}

func newJournal(options Options) *journal {
	return &journal{
		fs: options.FS, directory: options.Paths.StateDirectory, genesis: options.Ledger.GetGenesisHash(), account: options.Account,
		signers: options.listSignerKeys(), isReadOnly: options.IsDryRun, attemptsByKey: map[protocol.IdempotencyKey]*attempt{},
		claims: newClaimStore(options), isElected: map[uint64]bool{},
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
	if !j.isReadOnly {
		if err := vfs.WriteFileAtomically(j.fs, j.getRecordPath(j.recordCount), checksum.Append(record)); err != nil {
			return err
		}
		j.recordCount++
	}
	return j.applyRecord(record)
}

func (j *journal) applyRecord(record []byte) (err error) {
	r := codec.NewReader(record)
	switch kind := r.Uint8(); kind {
	case recordSigned:
		err = j.applySigned(r, Encoding{})
	case recordSignedWithIDs:
		err = j.applySigned(r, Encoding{IsRecorded: true, IsAccountExplicit: r.Bool()})
	case recordReceipts:
		j.applyReceipts(r)
	case recordElection:
		nonce := r.Uint64()
		j.isElected[nonce] = r.Bool()
	default:
		r.Failf("record kind %d belongs to another release", kind)
	}
	return cmp.Or(r.Finish(), err)
}

func (j *journal) checkOwner(genesis protocol.Hash, account protocol.Address) error {
	if genesis != j.genesis || account != j.account {
		return fmt.Errorf("it belongs to account %s on network %s", account, genesis)
	}
	return nil
}

func readSigners(r *codec.Reader) []protocol.PublicKey {
	return codec.ReadList(r, protocol.MaxSigners, protocol.PublicKeySize, protocol.ReadPublicKey)
}

func (j *journal) applySigned(r *codec.Reader, encoding Encoding) error {
	genesis, account, signers, nonce, expiryMs := protocol.ReadHash(r), protocol.ReadAddress(r), readSigners(r), r.Uint64(), r.Uint64()
	for range r.Count(MaxRowCount, protocol.HashSize) {
		signed := &attempt{paymentName: encoding.readName(r), instruction: readContents(r), encoding: encoding, signers: signers, nonce: nonce, expiryMs: expiryMs}
		signed.key, signed.status = protocol.ReadIdempotencyKey(r), StatusUnknown
		if previous := j.attemptsByKey[signed.key]; previous != nil {
			*previous = *signed
		} else {
			j.attempts, j.attemptsByKey[signed.key] = append(j.attempts, signed), signed
		}
	}
	return j.checkOwner(genesis, account)
}

func (j *journal) findAttempt(body protocol.Body) *attempt {
	decoded, err := payment.Decode(body)
	if a := j.attemptsByKey[decoded.Key]; err == nil && a != nil && a.nonce == body.Nonce {
		return a
	}
	return nil
}

// applyReceipts finds the attempts on all cores, because no further rows are sent meanwhile.
func (j *journal) applyReceipts(r *codec.Reader) {
	const minRangeSize = 256
	group := client.ReadReceiptGroup(r)
	if r.Err() != nil {
		return
	}
	attempts := make([]*attempt, len(group))
	_ = parallel.ForEachRange(len(group), minRangeSize, func(start, end int) error {
		for index := start; index < end; index++ {
			attempts[index] = j.findAttempt(group[index].Body)
		}
		return nil
	})
	for index, a := range attempts {
		if a == nil {
			r.Failf("receipt of transaction %s follows no record of its signing", group[index].Body.ComputeID())
			return
		}
		a.applyReceipt(group[index].Receipt)
		if isElected, isDecided := j.isElected[a.nonce]; isDecided && !isElected && a.status == StatusPaid {
			a.status = StatusPaidByApproval
		}
	}
}

func (a *attempt) applyReceipt(receipt *protocol.Receipt) {
	switch receipt.Result.Code {
	case protocol.ResultSucceeded:
		a.outcome = newOutcome(StatusPaid, receipt)
	case protocol.ResultKeyConsumed, protocol.ResultKeyCanceled, protocol.ResultAlreadyPaid, protocol.ResultPaymentConflict:
		// The row's status is that of the transaction that closed the ID.
		a.outcome = outcome{status: StatusNotSent}
	case protocol.ResultMigrated:
		// The next pass sends the row in the format of payment records.
		a.outcome = outcome{status: StatusNotSent}
	case protocol.ResultTooOld:
		a.outcome = tooOldOutcome
	default:
		a.outcome = newOutcome(StatusFailed, receipt)
	}
}

// recordAttempts durably gives each row a new transaction, before it is signed.
func (j *journal) recordAttempts(rows []*Row, encoding Encoding, nonce, expiryMs uint64) ([]*attempt, error) {
	w := codec.Writer{recordSigned}
	if encoding.IsRecorded {
		w = codec.Writer{recordSignedWithIDs}
		w.Bool(encoding.IsAccountExplicit)
	}
	j.genesis.EncodeTo(&w)
	j.account.EncodeTo(&w)
	codec.WriteList(&w, j.signers)
	w.Uint64(nonce)
	w.Uint64(expiryMs)
	w.Uint32(uint32(len(rows)))
	for _, row := range rows {
		encoding.writeName(&w, row.paymentName)
		row.writeContents(&w)
		row.key.EncodeTo(&w)
	}
	if err := j.appendRecord(w); err != nil {
		return nil, err
	}
	attempts := make([]*attempt, len(rows))
	for index, row := range rows {
		row.attempt = j.attemptsByKey[row.key]
		attempts[index], row.attempt.row = row.attempt, row
	}
	return attempts, nil
}

func (j *journal) recordElection(nonce uint64, isElected bool) error {
	w := codec.Writer{recordElection}
	w.Uint64(nonce)
	w.Bool(isElected)
	return j.appendRecord(w)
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
		if group := j.selectOwnReceipts(entries[:count]); len(group) > 0 {
			w := append(make(codec.Writer, 0, len(group)*typicalReceiptSize), recordReceipts)
			group.EncodeTo(&w)
			if err := j.appendRecord(w); err != nil {
				return err
			}
		}
		entries = entries[count:]
	}
	return nil
}

// selectOwnReceipts omits the payments that another state directory has claimed, and gives their attempts StatusPaidEarlier.
func (j *journal) selectOwnReceipts(group client.ReceiptGroup) (own client.ReceiptGroup) {
	var paidIndexes []uint32
	for _, entry := range group {
		if entry.Receipt.Result.Code == protocol.ResultSucceeded {
			paidIndexes = append(paidIndexes, entry.Receipt.Index)
		}
	}
	foreignIndexes := j.claims.claimTransactions(group[0].Receipt.Block.Header.ComputeHash(), paidIndexes)
	for _, entry := range group {
		if !foreignIndexes[entry.Receipt.Index] {
			own = append(own, entry)
			continue
		}
		paid, _ := payment.Decode(entry.Body) // The body is a result of buildBody.
		j.attemptsByKey[paid.Key].outcome = newOutcome(StatusPaidEarlier, entry.Receipt)
	}
	return own
}

func (j *journal) listUnknown() []*attempt {
	return slices.DeleteFunc(slices.Clone(j.attempts), func(a *attempt) bool { return a.status != StatusUnknown })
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
func (j *journal) buildBody(a *attempt) protocol.Body {
	return protocol.NewBody(j.genesis, a.expiryMs, a.nonce, payment.AttachAccount(a.buildPayment(), j.account, a.signers), a.signers...)
}
