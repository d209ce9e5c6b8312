// Package codec converts a user's Go values to and from JSON. It returns an error wherever encoding/json would drop or
// alter a part of a value, and otherwise produces the same encoding. A []byte passes unchanged.
package codec

import (
	"bytes"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"sync"
	"time"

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
	// marshalers is nil for most types, because each one costs a lookup for every nested value.
	marshalers *json.Marshalers

	encodeOptions json.Options
	// lenientOptions skip unknown fields, strictOptions refuse them, and nullOptions also refuse a misplaced null.
	lenientOptions, strictOptions, nullOptions json.Options
	// isOptional means that no bytes are a valid encoding, that of the zero value.
	isOptional bool
}

var codecsByType sync.Map

// For returns the codec of T.
func For[T any]() *Codec { return forType(reflect.TypeFor[T]()) }

func forType(valueType reflect.Type) *Codec {
	if cached, found := codecsByType.Load(valueType); found {
		return cached.(*Codec)
	}
	c := &Codec{valueType: valueType, traits: inspectType(valueType)}
	var unmarshalers *json.Unmarshalers
	if c.traits.hasTime {
		c.marshalers = json.MarshalToFunc(checkTime)
	}
	if c.traits.hasInterface || c.traits.hasNumber {
		c.marshalers = json.JoinMarshalers(json.MarshalToFunc(checkDynamicType), json.MarshalToFunc(checkTime), json.MarshalFunc(encodeNumber))
		unmarshalers = json.JoinUnmarshalers(json.UnmarshalFromFunc(decodeLargeNumber), json.UnmarshalFunc(decodeNumber))
	}
	c.encodeOptions = json.JoinOptions(losslessOptions, json.WithMarshalers(c.marshalers))
	c.lenientOptions = json.JoinOptions(losslessOptions, json.WithUnmarshalers(unmarshalers))
	c.strictOptions = json.JoinOptions(c.lenientOptions, json.RejectUnknownMembers(true))
	c.nullOptions = json.JoinOptions(c.strictOptions, json.WithUnmarshalers(json.JoinUnmarshalers(json.UnmarshalFromFunc(checkNull), unmarshalers)))
	c.isOptional = valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Interface || hasNoRequiredField(valueType)
	codecsByType.Store(valueType, c)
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
	return json.Marshal(pointer, c.encodeOptions)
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
	return c.decodeValue(data, pointer, c.lenientOptions)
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
	return json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), pointer, options) // Some editors start a file with a byte order mark.
}

// The following functions return errors.ErrUnsupported to select the default conversion.

func checkDynamicType(_ *jsontext.Encoder, pointer any) error {
	if value := reflect.ValueOf(pointer).Elem(); value.Kind() == reflect.Interface && !value.IsNil() {
		if err := forType(value.Elem().Type()).CheckEncoding(); err != nil {
			return err
		}
	}
	return errors.ErrUnsupported
}

// checkTime covers local mean times, such as the zero time in most zones. RFC 3339 has no seconds in an offset.
func checkTime(encoder *jsontext.Encoder, instant *time.Time) error {
	if _, offsetSeconds := instant.Zone(); offsetSeconds%60 != 0 {
		return json.MarshalEncode(encoder, instant.UTC())
	}
	return errors.ErrUnsupported
}

func checkNull(decoder *jsontext.Decoder, pointer any) error {
	if decoder.PeekKind() != 'n' {
		return errors.ErrUnsupported
	}
	target := reflect.TypeOf(pointer).Elem()
	switch target.Kind() {
	case reflect.Pointer, reflect.Interface, reflect.Map, reflect.Slice:
		return errors.ErrUnsupported
	}
	if hasNoRequiredField(target) || implementsAny(target, jsonUnmarshalers) && target != timeType {
		return errors.ErrUnsupported
	}
	return errors.New("null would become the zero value; use a pointer for a nullable value")
}

func encodeNumber(number stdjson.Number) ([]byte, error) { return stdjson.Marshal(number) }

func decodeNumber(data []byte, number *stdjson.Number) error { return stdjson.Unmarshal(data, number) }

// decodeLargeNumber decodes an integer that a float64 would round as a json.Number, and any other number as a float64.
func decodeLargeNumber(decoder *jsontext.Decoder, target *any) error {
	if decoder.PeekKind() != '0' {
		return errors.ErrUnsupported
	}
	literal, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	number, err := strconv.ParseFloat(string(literal), 64)
	if err != nil || !bytes.ContainsAny(literal, ".eE") && strconv.FormatFloat(number, 'f', -1, 64) != string(literal) {
		*target = stdjson.Number(literal)
	} else {
		*target = number
	}
	return nil
}
