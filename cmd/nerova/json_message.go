package main

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// jsonMessage prints an API message like the results of other commands, with
// every field present and integers as numbers. The generated struct tags omit
// zero values, and protojson quotes 64-bit integers.
type jsonMessage[T proto.Message] struct{ message T }

// MarshalJSON implements json.Marshaler.
func (m jsonMessage[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(convertProtobufValue(m.message.ProtoReflect()))
}

func convertProtobufValue(value any) any {
	switch value := value.(type) {
	case protoreflect.Message:
		object, fields := map[protoreflect.Name]any{}, value.Descriptor().Fields()
		for index := range fields.Len() {
			object[fields.Get(index).Name()] = convertProtobufValue(value.Get(fields.Get(index)).Interface())
		}
		return object
	case protoreflect.List:
		elements := make([]any, value.Len())
		for index := range elements {
			elements[index] = convertProtobufValue(value.Get(index).Interface())
		}
		return elements
	default:
		return value
	}
}
