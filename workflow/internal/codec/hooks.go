package codec

import (
	"bytes"
	"encoding"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// selectHooks returns the conversions and checks that the library lacks. It returns nil for most types, because any
// hook costs a lookup for every nested value. A hook returns errors.ErrUnsupported to select the default conversion.
func selectHooks(traits typeTraits) (marshalers *json.Marshalers, unmarshalers *json.Unmarshalers) {
	addHooks := func(isNeeded bool, marshaler *json.Marshalers, unmarshaler *json.Unmarshalers) {
		if isNeeded {
			marshalers = json.JoinMarshalers(marshalers, marshaler)
			unmarshalers = json.JoinUnmarshalers(unmarshalers, unmarshaler)
		}
	}
	addHooks(traits.hasInterface, json.MarshalToFunc(encodeDynamicValue), json.UnmarshalFromFunc(decodeLargeNumber))
	addHooks(traits.hasInterface || traits.hasTime, json.MarshalToFunc(checkTime), nil)
	addHooks(traits.hasInterface || traits.hasNumber, json.MarshalToFunc(encodeNumber), json.UnmarshalFromFunc(decodeNumber))
	addHooks(traits.hasKeyMethod, keyMarshalers, keyUnmarshalers)
	addHooks(traits.hasPromotedAppender, json.MarshalToFunc(encodeText), nil)
	addHooks(traits.hasLibraryField, json.MarshalToFunc(checkLibraryFields), nil)
	return marshalers, unmarshalers
}

// encodeDynamicValue inspects the type in an interface, and switches to its options if it needs further ones.
func encodeDynamicValue(encoder *jsontext.Encoder, pointer any) error {
	value := reflect.ValueOf(pointer).Elem()
	if value.Kind() != reflect.Interface || value.IsNil() {
		return errors.ErrUnsupported
	}
	dynamic := forType(value.Elem().Type())
	switch traits := &dynamic.traits; {
	case traits.encodeError != nil:
		return traits.encodeError
	case traits.hasLegacyStruct || traits.hasKeyMethod || traits.hasPromotedAppender || traits.hasLibraryField:
		// The field of the interface can also have a tag that needs the legacy mode.
		return json.MarshalEncode(encoder, value.Interface(), dynamic.encodeOptions, jsonv1.ReportErrorsWithLegacySemantics(true))
	}
	return errors.ErrUnsupported
}

// encodeText calls MarshalText where the library would prefer AppendText, which encoding/json never calls.
func encodeText(encoder *jsontext.Encoder, marshaler encoding.TextMarshaler) error {
	if implementsAny(reflect.TypeOf(marshaler).Elem(), jsonMarshalers) {
		return errors.ErrUnsupported
	}
	text, err := marshaler.MarshalText()
	if err != nil {
		return err
	}
	return encoder.WriteToken(jsontext.String(string(text)))
}

func checkLibraryFields(_ *jsontext.Encoder, pointer any) error {
	value := reflect.ValueOf(pointer).Elem()
	if value.Kind() != reflect.Struct {
		return errors.ErrUnsupported
	}
	for _, index := range forType(value.Type()).traits.libraryFields {
		// An error means that an embedded pointer is nil.
		field, err := value.FieldByIndexErr(index)
		if err != nil || field.IsZero() {
			continue
		}
		if name := value.Type().FieldByIndex(index).Name; name != protobufUnknownFields || field.Kind() != reflect.Slice {
			return fmt.Errorf("%v.%s is unexported and not zero, so JSON would lose it", value.Type(), name)
		} else if field.Len() > 0 {
			return fmt.Errorf("%v has unknown protobuf fields, which JSON would lose; keep its wire bytes, or unmarshal it with DiscardUnknown", value.Type())
		}
	}
	return errors.ErrUnsupported
}

// checkString replaces the encoder's own check in a permissive codec.
func checkString(_ *jsontext.Encoder, pointer any) error {
	if value := reflect.ValueOf(pointer).Elem(); value.Kind() == reflect.String && !utf8.ValidString(value.String()) {
		return fmt.Errorf("the string %q has invalid UTF-8", value.String())
	}
	return errors.ErrUnsupported
}

// checkTime refuses a location whose offset changes later, because AddDate would give another result after a decoding.
// The decoder restores time.Local. A local mean time, such as the zero time in most zones, is encoded in UTC, because
// RFC 3339 has no seconds in an offset.
func checkTime(encoder *jsontext.Encoder, instant *time.Time) error {
	if location := instant.Location(); location != time.UTC && location != time.Local && !instant.IsZero() {
		if _, offsetEnd := instant.ZoneBounds(); !offsetEnd.IsZero() {
			return fmt.Errorf("the time has the location %v, but JSON keeps only an offset; use its method UTC", location)
		}
	}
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

func encodeNumber(encoder *jsontext.Encoder, number *stdjson.Number) error {
	if isAtName(encoder) {
		return errors.ErrUnsupported
	}
	return jsonv1.Number(*number).MarshalJSONTo(encoder)
}

// decodeNumber accepts a number with or without quotes, because release 0.2.0 ignored the tag option "string".
func decodeNumber(decoder *jsontext.Decoder, number *stdjson.Number) error {
	if isAtName(decoder) {
		return errors.ErrUnsupported
	}
	literal, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	return stdjson.Unmarshal(literal, number)
}

// decodeLargeNumber decodes a number that a float64 would round as a json.Number, and any other number as a float64.
func decodeLargeNumber(decoder *jsontext.Decoder, target *any) error {
	if decoder.PeekKind() != '0' {
		return errors.ErrUnsupported
	}
	literal, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	number, err := strconv.ParseFloat(string(literal), 64)
	if err != nil || !isShortestForm(number, literal) {
		*target = stdjson.Number(literal)
	} else {
		*target = number
	}
	return nil
}

// isShortestForm reports whether the encoding of number, the nearest float64 to literal, has the decimal value of literal.
func isShortestForm(number float64, literal []byte) bool {
	var buffer [32]byte
	if !bytes.ContainsAny(literal, ".eE") {
		return bytes.Equal(strconv.AppendFloat(buffer[:0], number, 'f', -1, 64), literal)
	}
	// The two values are too close to differ only in their exponents.
	return getSignificantDigits(strconv.AppendFloat(buffer[:0], number, 'e', -1, 64)) == getSignificantDigits(literal)
}

func getSignificantDigits(literal []byte) string {
	if index := bytes.IndexAny(literal, "eE"); index >= 0 {
		literal = literal[:index]
	}
	return strings.Trim(strings.Replace(string(literal), ".", "", 1), "-0")
}
