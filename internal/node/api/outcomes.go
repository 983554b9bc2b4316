package api

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// outcomeEncoder builds the Outcomes messages of one call.
type outcomeEncoder struct {
	backend Backend
	// hasReadableFields adds the text fields of each receipt.
	hasReadableFields bool
	// lastHeight is the height of the last header that was sent.
	lastHeight uint64
}

// countFittingOutcomes returns the length, at least 1, of the longest prefix
// whose message, with a list of pending entries, is certain to fit maxSize.
func countFittingOutcomes(outcomes []entryOutcome, maxSize int) int {
	const (
		// sharedFieldsSize holds an expiry proof of protocol.MaxValidators, and maxBatchEntries indexes.
		sharedFieldsSize = 128 << 10
		// fieldsSize holds the tags, the integers and the code of one outcome.
		fieldsSize       = 64
		headerFieldsSize = 1<<10 + protocol.MaxHeaderExtensionSize
	)
	size, hasHeader := sharedFieldsSize, make(map[uint64]bool)
	for index, outcome := range outcomes {
		size += fieldsSize
		if receipt := outcome.Receipt; receipt != nil {
			size += protocol.ResultSize + len(receipt.Path)*protocol.HashSize + hex.EncodedLen(protocol.TransactionIDSize)
			if block := receipt.Block; !hasHeader[block.Header.Height] {
				hasHeader[block.Header.Height] = true
				size += headerFieldsSize + len(block.Certificate.Signatures)*(2+protocol.SignatureSize)
			}
		} else if outcome.Refusal != nil {
			size += min(len(outcome.Refusal.Message), maxRefusalMessageSize)
		}
		if size > maxSize {
			return max(index, 1)
		}
	}
	return len(outcomes)
}

func (e *outcomeEncoder) encodeOutcomes(outcomes []entryOutcome) *nerovav1.Outcomes {
	message := &nerovav1.Outcomes{}
	groups := make(map[uint64]*nerovav1.BlockReceipts)
	headers := make(map[uint64]*protocol.CertifiedHeader)
	var receiptCount, hashCount int
	for index := range outcomes {
		if receipt := outcomes[index].Receipt; receipt != nil {
			receiptCount, hashCount = receiptCount+1, hashCount+len(receipt.Path)
		}
	}
	buffer := newReceiptBuffer(receiptCount, hashCount)
	for _, outcome := range outcomes {
		switch {
		case outcome.Receipt != nil:
			height := outcome.Receipt.Block.Header.Height
			group := groups[height]
			if group == nil {
				group = &nerovav1.BlockReceipts{Height: height}
				groups[height], headers[height] = group, outcome.Receipt.Block
			}
			group.Receipts = append(group.Receipts, e.encodeReceipt(buffer, outcome.entryIndex, outcome.Receipt))
		case outcome.Refusal != nil:
			e.appendRefusal(message, outcome)
		default:
			message.DisputedEntryIndexes = append(message.DisputedEntryIndexes, outcome.entryIndex)
		}
	}
	message.Blocks = slices.SortedFunc(maps.Values(groups), func(a, b *nerovav1.BlockReceipts) int {
		return cmp.Compare(a.GetHeight(), b.GetHeight())
	})
	for _, group := range message.GetBlocks() {
		if height := group.GetHeight(); height != e.lastHeight {
			group.CertifiedHeader, e.lastHeight = codec.Encode(headers[height]), height
		}
	}
	return message
}

// receiptBuffer is the memory of one reply's receipts.
type receiptBuffer struct {
	messages []nerovav1.Receipt
	encoded  codec.Writer
}

func newReceiptBuffer(receiptCount, hashCount int) *receiptBuffer {
	return &receiptBuffer{
		messages: make([]nerovav1.Receipt, receiptCount),
		encoded:  make(codec.Writer, 0, receiptCount*protocol.ResultSize+hashCount*protocol.HashSize),
	}
}

func (e *outcomeEncoder) encodeReceipt(buffer *receiptBuffer, entryIndex uint64, receipt *protocol.Receipt) *nerovav1.Receipt {
	start := len(buffer.encoded)
	receipt.Result.EncodeTo(&buffer.encoded)
	for index := range receipt.Path {
		buffer.encoded.Fixed(receipt.Path[index][:])
	}
	message, encoded := &buffer.messages[0], buffer.encoded[start:]
	buffer.messages = buffer.messages[1:]
	message.EntryIndex, message.Index, message.Result, message.Path = entryIndex, receipt.Index, encoded[:protocol.ResultSize], encoded[protocol.ResultSize:]
	if e.hasReadableFields {
		message.TransactionId, message.ResultCode = receipt.Result.ID.String(), receipt.Result.Code.String()
	}
	return message
}

func (e *outcomeEncoder) appendRefusal(message *nerovav1.Outcomes, outcome entryOutcome) {
	refusalCounter.WithLabelValues(string(outcome.Refusal.Code)).Add(float64(1 + outcome.repeatCount))
	refusal := encodeRefusal(outcome.Refusal)
	refusal.EntryIndex, refusal.NodeHeight, refusal.WasAdmitted = outcome.entryIndex, outcome.nodeHeight, outcome.WasAdmitted
	refusal.RepeatCount = outcome.repeatCount
	message.Refusals = append(message.Refusals, refusal)
	if outcome.Refusal.Code == protocol.RefusalExpired && message.GetExpiryProof() == nil {
		message.ExpiryProof = codec.Encode(e.backend.GetLastHeader())
	}
}
