package api

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protojson"
)

// jsonCodec replaces Connect's JSON codec of the same name. It rejects unknown
// fields, because ignoring a misspelled asset_id would answer for asset 0. It
// writes zero values, and field names as the schema spells them.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(value any) ([]byte, error) {
	message, err := convertToMessage(value)
	if err != nil {
		return nil, err
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
}

func (jsonCodec) Unmarshal(data []byte, value any) error {
	message, err := convertToMessage(value)
	switch {
	case err != nil:
		return err
	case len(data) == 0:
		return errors.New("request body is empty, expected a JSON object such as {}")
	case bytes.Count(data, []byte{','}) >= maxFieldCount: // No valid string of a request has a comma.
		return errTooManyFields
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		// The error quotes a token of any length, which JSON escaping can multiply by six.
		return errors.New(sanitizeMessage(err.Error()))
	}
	return nil
}
