// Package codec converts a user's Go values to and from JSON. It returns an error wherever encoding/json would drop or
// alter a part of a value, and otherwise produces the same encoding, which differential_test.go checks. A []byte passes
// unchanged.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// losslessOptions are the semantics of encoding/json, without those that lose data.
var losslessOptions = json.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsontext.AllowInvalidUTF8(false),
	jsontext.AllowDuplicateNames(false),
	jsonv1.UnmarshalArrayFromAnyLength(false),
	jsonv1.CallMethodsWithLegacySemantics(false), // encoding/json skips the pointer methods of a map's values.
	jsonv1.ReportErrorsWithLegacySemantics(false),
)

// Codec converts the values of one Go type. It is goroutine-safe.
type Codec struct {
	valueType reflect.Type
	traits    typeTraits

	encodeOptions json.Options
	// lenientOptions skip unknown fields, strictOptions refuse them, and nullOptions also refuse a misplaced null.
	lenientOptions, strictOptions, nullOptions json.Options
	// isOptional means that no bytes are a valid encoding, that of the zero value.
	isOptional bool
	// permissive also accepts duplicate names and invalid UTF-8 in stored JSON. Release 0.1.0 stored such states, for
	// example from a json.RawMessage.
	permissive *Codec
}

var codecsByType sync.Map

// For returns the codec of T.
func For[T any]() *Codec { return forType(reflect.TypeFor[T]()) }

func forType(valueType reflect.Type) *Codec {
	if cached, found := codecsByType.Load(valueType); found {
		return cached.(*Codec)
	}
	traits := inspectType(valueType)
	c := newCodec(valueType, traits, losslessOptions, nil)
	permissiveOptions := json.JoinOptions(losslessOptions, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	c.permissive = newCodec(valueType, traits, permissiveOptions, json.MarshalToFunc(checkString))
	codecsByType.Store(valueType, c)
	return c
}

func newCodec(valueType reflect.Type, traits typeTraits, options json.Options, extraMarshalers *json.Marshalers) *Codec {
	c := &Codec{valueType: valueType, traits: traits}
	// The legacy mode parses each input twice, and its errors have no path.
	options = json.JoinOptions(options, jsonv1.ReportErrorsWithLegacySemantics(traits.hasLegacyStruct))
	marshalers, unmarshalers := selectHooks(traits)
	c.encodeOptions = json.JoinOptions(options, json.WithMarshalers(json.JoinMarshalers(extraMarshalers, marshalers)))
	c.lenientOptions = json.JoinOptions(options, json.WithUnmarshalers(unmarshalers))
	c.strictOptions = json.JoinOptions(c.lenientOptions, json.RejectUnknownMembers(true))
	c.nullOptions = json.JoinOptions(c.strictOptions,
		json.WithUnmarshalers(json.JoinUnmarshalers(json.UnmarshalFromFunc(checkNull), unmarshalers)))
	c.isOptional = valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Interface || hasNoRequiredField(valueType)
	return c
}

// CheckEncoding returns an error if the encoding would omit a part of a value.
func (c *Codec) CheckEncoding() error { return c.traits.encodeError }

// CheckRoundTrip also returns an error if decoding could not restore a value.
func (c *Codec) CheckRoundTrip() error {
	return errors.Join(c.traits.encodeError, c.traits.decodeError)
}

// Encode returns the non-nil encoding of the value that pointer points to.
func (c *Codec) Encode(pointer any) ([]byte, error) {
	if raw, isRaw := pointer.(*[]byte); isRaw {
		return append([]byte{}, *raw...), nil
	}
	if c.traits.encodeError != nil {
		return nil, c.traits.encodeError
	}
	encoded, err := json.Marshal(pointer, c.encodeOptions)
	if err != nil {
		return nil, err // The library also returns the incomplete text.
	}
	return encoded, nil
}

// EncodeAny is Encode for a value whose type is known only at run time.
func EncodeAny(value any) ([]byte, error) {
	switch typed := value.(type) {
	case nil:
		return []byte("null"), nil
	case []byte:
		return append([]byte{}, typed...), nil
	}
	return forType(reflect.TypeOf(value)).Encode(value)
}

// DecodeInput decodes data into the value that pointer points to. It refuses data that the value cannot hold completely.
func (c *Codec) DecodeInput(data []byte, pointer any) error {
	if bytes.Contains(data, []byte("null")) {
		return c.decodeValue(data, pointer, c.nullOptions)
	}
	return c.decodeValue(data, pointer, c.strictOptions)
}

// DecodeAny is DecodeInput for a pointer whose type is known only at run time.
func DecodeAny(data []byte, pointer any) error {
	pointerType := reflect.TypeOf(pointer)
	if pointerType == nil || pointerType.Kind() != reflect.Pointer {
		return fmt.Errorf("the destination has type %v, which is not a pointer", pointerType)
	}
	return forType(pointerType.Elem()).DecodeInput(data, pointer)
}

// DecodeKnownFields is for data that is only read, and stays complete at its source. It skips unknown fields.
func (c *Codec) DecodeKnownFields(data []byte, pointer any) error {
	err := c.decodeValue(data, pointer, c.lenientOptions)
	if err != nil && c.permissive != nil && !jsontext.Value(data).IsValid() {
		reflect.ValueOf(pointer).Elem().SetZero()
		return c.permissive.DecodeKnownFields(data, pointer)
	}
	return err
}

func (c *Codec) decodeValue(data []byte, pointer any, options json.Options) error {
	if raw, isRaw := pointer.(*[]byte); isRaw {
		*raw = data
		return nil
	}
	if len(data) == 0 {
		if c.isOptional {
			return nil
		}
		return fmt.Errorf("it is empty, but type %v requires a JSON value", c.valueType)
	}
	err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), pointer, options) // Some editors start a file with a byte order mark.
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok && errors.Is(err, json.ErrUnknownName) {
		// The library's text describes the field's name as a JSON string that cannot be unmarshalled.
		return fmt.Errorf("type %v has no field for %s: %w", c.valueType, semantic.JSONPointer, json.ErrUnknownName)
	}
	return err
}
