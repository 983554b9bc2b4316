package api

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec replaces Connect's JSON codec of the same name. It rejects unknown
// fields, because ignoring a misspelled asset_id would answer for asset 0. It
// writes zero values, and field names as the schema spells them.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
}

func (jsonCodec) Unmarshal(data []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	if len(data) == 0 {
		return errors.New("request body is empty, expected a JSON object such as {}")
	}
	return protojson.Unmarshal(data, message)
}
