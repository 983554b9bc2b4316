package api

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/protocol"
)

// maxFieldCount bounds the fields and list elements that a codec decodes, because
// an empty element of 2 bytes takes 24 in memory. It is above the number of IDs
// that fit in a request, so that real entries get the refusal of their method.
const maxFieldCount = 1 << 16

var errTooManyFields = protocol.NewRefusal(protocol.RefusalOversized, "request has more than %d entries, maximum is %d", maxFieldCount, maxBatchEntries)

// protobufCodec replaces Connect's binary codec to apply maxFieldCount. No
// request has a nested message, so it counts only the top level.
type protobufCodec struct{}

func (protobufCodec) Name() string { return "proto" }

func (c protobufCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (protobufCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, err := convertToMessage(value)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message)
}

func (protobufCodec) Unmarshal(data []byte, value any) error {
	message, err := convertToMessage(value)
	if err != nil {
		return err
	}
	for remaining, fieldCount := data, 0; len(remaining) > 0; fieldCount++ {
		_, _, size := protowire.ConsumeField(remaining)
		if size < 0 {
			return protowire.ParseError(size)
		} else if fieldCount == maxFieldCount {
			return errTooManyFields
		}
		remaining = remaining[size:]
	}
	if request, isBorrowed := value.(*borrowedRequest); isBorrowed {
		return request.decodeFields(data)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message)
}

func convertToMessage(value any) (proto.Message, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return message, nil
}
