package codec

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// encoding/json has its own rules for map keys: it ignores JSON methods, methods with a pointer receiver, and every
// marshal method of a string. Release 0.2.0 encoded a key like a value. These hooks write the first form and read both.
var (
	keyMarshalers = json.JoinMarshalers(
		json.MarshalToFunc(encodeKey[json.Marshaler]), json.MarshalToFunc(encodeKey[encoding.TextMarshaler]))
	keyUnmarshalers = json.JoinUnmarshalers(
		json.UnmarshalFromFunc(decodeKey[json.Unmarshaler]), json.UnmarshalFromFunc(decodeKey[encoding.TextUnmarshaler]))
)

// hasKeyMethod reports whether the library and encoding/json differ on a key of keyType.
func hasKeyMethod(keyType reflect.Type) bool {
	if keyType == timeType || !isStandardKey(keyType) {
		return false
	}
	if implementsAny(keyType, jsonMarshalers) || implementsAny(keyType, jsonUnmarshalers) {
		return true
	}
	return reflect.PointerTo(keyType).Implements(textMarshalerType) &&
		(keyType.Kind() == reflect.String || !keyType.Implements(textMarshalerType))
}

// isStandardKey reports whether encoding/json supports keyType at all.
func isStandardKey(keyType reflect.Type) bool {
	zero := reflect.Zero(keyType)
	return zero.Kind() == reflect.String || zero.CanInt() || zero.CanUint() || keyType.Implements(textMarshalerType)
}

// isAtName reports whether the next token of an encoder or a decoder is the name of an object's field.
func isAtName(coder interface {
	StackDepth() int
	StackIndex(level int) (jsontext.Kind, int64)
},
) bool {
	kind, tokenCount := coder.StackIndex(coder.StackDepth())
	return kind == '{' && tokenCount%2 == 0
}

func encodeKey[Pointer any](encoder *jsontext.Encoder, pointer Pointer) error {
	key := reflect.ValueOf(pointer).Elem()
	if !isAtName(encoder) || !isStandardKey(key.Type()) {
		return errors.ErrUnsupported
	}
	name, err := formatKey(key)
	if err != nil {
		return err
	}
	if key.Kind() == reflect.String {
		decoded := reflect.New(key.Type()).Elem()
		if err := parseKey(name, decoded); err != nil || decoded.String() != name {
			return fmt.Errorf("the unmarshal method of type %v would not restore the map key %q", key.Type(), name)
		}
	}
	return encoder.WriteToken(jsontext.String(name))
}

func decodeKey[Pointer any](decoder *jsontext.Decoder, pointer Pointer) error {
	key := reflect.ValueOf(pointer).Elem()
	if !isAtName(decoder) || !isStandardKey(key.Type()) {
		return errors.ErrUnsupported
	}
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	return parseKey(token.String(), key)
}

// formatKey returns the name that encoding/json gives to key.
func formatKey(key reflect.Value) (string, error) {
	switch {
	case key.Kind() == reflect.String:
		return key.String(), nil
	case key.Type().Implements(textMarshalerType):
		text, err := key.Interface().(encoding.TextMarshaler).MarshalText()
		return string(text), err
	case key.CanInt():
		return strconv.FormatInt(key.Int(), 10), nil
	default:
		return strconv.FormatUint(key.Uint(), 10), nil
	}
}

// parseKey sets key to the value that one of the two encodings maps to name. Any other name is an input, which it reads
// like encoding/json.
func parseKey(name string, key reflect.Value) error {
	// Every name is the standard form of some string, so for a string the form of release 0.2.0 comes first.
	isString := key.Kind() == reflect.String
	if !isString && parseStandardKey(name, key, key.Type().Implements(textMarshalerType)) == nil {
		if formatted, err := formatKey(key); err == nil && formatted == name {
			return nil
		}
	}
	if parseAsValue(name, key) == nil && formatAsValue(key) == name {
		return nil
	}
	if isString {
		key.SetString(name)
		if parseAsValue(formatAsValue(key), key) == nil && key.String() == name {
			return nil
		}
	}
	return parseStandardKey(name, key, true)
}

func parseStandardKey(name string, key reflect.Value, usesText bool) error {
	key.SetZero()
	unmarshaler, hasText := key.Addr().Interface().(encoding.TextUnmarshaler)
	switch {
	case usesText && hasText:
		return unmarshaler.UnmarshalText([]byte(name))
	case key.Kind() == reflect.String:
		key.SetString(name)
		return nil
	case key.CanInt():
		number, err := strconv.ParseInt(name, 10, key.Type().Bits())
		key.SetInt(number)
		return err
	case key.CanUint():
		number, err := strconv.ParseUint(name, 10, key.Type().Bits())
		key.SetUint(number)
		return err
	default:
		return fmt.Errorf("the map key type %v has no UnmarshalText method", key.Type())
	}
}

func parseAsValue(name string, key reflect.Value) error {
	key.SetZero()
	quoted, err := jsontext.AppendQuote(nil, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(quoted, key.Addr().Interface(), losslessOptions)
}

// formatAsValue returns "" unless key encodes as a JSON string.
func formatAsValue(key reflect.Value) string {
	quoted, _ := json.Marshal(key.Addr().Interface(), losslessOptions)
	name, _ := jsontext.AppendUnquote(nil, quoted)
	return string(name)
}
