package api

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// transactionsFieldNumber is that of SettleRequest.transactions.
const transactionsFieldNumber = 1

// requestBuffer holds an encoded SettleRequest, and its transactions as subslices.
type requestBuffer struct {
	encoded      []byte
	transactions [][]byte
}

var requestBufferPool = sync.Pool{New: func() any { return new(requestBuffer) }}

// borrowedRequest is a SettleRequest whose transactions protobufCodec leaves in a pooled
// buffer, so that a refused one allocates nothing. journal/excess-load.md has the measurements.
type borrowedRequest struct {
	*nerovav1.SettleRequest
	// buffer is nil until a binary message has arrived, so an idle stream holds none.
	buffer *requestBuffer
}

// decodeFields requires that data consists of well-formed fields.
func (r *borrowedRequest) decodeFields(data []byte) error {
	buffer := requestBufferPool.Get().(*requestBuffer)
	r.buffer, buffer.encoded = buffer, append(buffer.encoded[:0], data...)
	var otherFields []byte
	for remaining := buffer.encoded; len(remaining) > 0; {
		number, wireType, size := protowire.ConsumeTag(remaining)
		if number == transactionsFieldNumber && wireType == protowire.BytesType {
			transaction, valueSize := protowire.ConsumeBytes(remaining[size:])
			buffer.transactions, size = append(buffer.transactions, transaction), size+valueSize
		} else {
			size += protowire.ConsumeFieldValue(number, wireType, remaining[size:])
			otherFields = append(otherFields, remaining[:size]...)
		}
		remaining = remaining[size:]
	}
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(otherFields, r.SettleRequest)
	r.Transactions = buffer.transactions
	return err
}

// releaseBuffer invalidates the request's transactions, and returns a lasting equivalent of retained, which is a part of them.
func (r *borrowedRequest) releaseBuffer(retained [][]byte) [][]byte {
	if r.buffer == nil {
		return retained
	}
	copies := make([][]byte, len(retained))
	for index, transaction := range retained {
		copies[index] = bytes.Clone(transaction)
	}
	clear(r.buffer.transactions)
	r.buffer.transactions = r.buffer.transactions[:0]
	requestBufferPool.Put(r.buffer)
	r.buffer, r.Transactions = nil, nil
	return copies
}
