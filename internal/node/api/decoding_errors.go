package api

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/protocol"
)

// Connect reports the error of a codec without details, and calls no unary interceptor for it.
// The codecs of a handler therefore store the error in the message, and decodingErrorInterceptor
// returns it. They use its unknown fields, which are otherwise empty, because no codec keeps a client's.

type deferringProtobufCodec struct{ protobufCodec }

func (c deferringProtobufCodec) Unmarshal(data []byte, value any) error {
	return storeDecodingError(value, c.protobufCodec.Unmarshal(data, value))
}

type deferringJSONCodec struct{ jsonCodec }

func (c deferringJSONCodec) Unmarshal(data []byte, value any) error {
	return storeDecodingError(value, c.jsonCodec.Unmarshal(data, value))
}

// storeDecodingError returns err only if value cannot hold it.
func storeDecodingError(value any, err error) error {
	message, isMessage := value.(proto.Message)
	if err == nil || !isMessage {
		return err
	}
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	if !isRefusal {
		refusal = protocol.NewRefusal(protocol.RefusalMalformed, "decode request: %v", err)
	}
	tag := protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)
	message.ProtoReflect().SetUnknown(protowire.AppendString(tag, string(refusal.Code)+" "+refusal.Message))
	return nil
}

// getDecodingError returns what storeDecodingError has stored in value, as the error of a call.
func getDecodingError(value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage || len(message.ProtoReflect().GetUnknown()) == 0 {
		return nil
	}
	stored, _ := protowire.ConsumeString(message.ProtoReflect().GetUnknown()[protowire.SizeTag(protowire.MaxValidNumber):])
	code, text, _ := strings.Cut(stored, " ")
	return newRefusalError(&protocol.Refusal{Code: protocol.RefusalCode(code), Message: text})
}

// decodingErrorInterceptor keeps an undecodable message from reaching a handler.
type decodingErrorInterceptor struct{}

func (decodingErrorInterceptor) WrapUnary(handle connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := getDecodingError(request.Any()); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
}

func (decodingErrorInterceptor) WrapStreamingHandler(handle connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return handle(ctx, checkedStream{stream})
	}
}

func (decodingErrorInterceptor) WrapStreamingClient(open connect.StreamingClientFunc) connect.StreamingClientFunc {
	return open
}

type checkedStream struct{ connect.StreamingHandlerConn }

func (s checkedStream) Receive(value any) error {
	if err := s.StreamingHandlerConn.Receive(value); err != nil {
		return err
	}
	return getDecodingError(value)
}
