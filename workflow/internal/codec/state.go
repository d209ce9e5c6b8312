package codec

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// StoredState is what a step retains of the state that it began with.
//
// A state that the Go type holds completely is simply encoded again. Any other is merged by top-level field: an unknown
// field stays, an unchanged one keeps its stored bytes, and a changed one is replaced, unless that would lose an
// unknown field inside it. Objects are never matched, so no object can get the fields of another.
type StoredState struct {
	codec *Codec
	// baseline is what an unchanged state encodes to.
	baseline jsontext.Value
	// stored is nil unless the stored state may have fields that the Go type lacks.
	stored jsontext.Value
	// outdated is the stored state if the type holds it completely, but encodes it differently.
	outdated jsontext.Value
	// isDeferred means that baseline is the stored state, which may differ from the real baseline.
	isDeferred bool
}

// DecodeState decodes a stored state into the zero value that pointer points to.
func (c *Codec) DecodeState(data []byte, pointer any) (StoredState, error) {
	return c.DecodeStateDeferred(data, pointer, false)
}

// DecodeStateDeferred is DecodeState. With mayDefer it may leave the encoding of the baseline to EncodeChange, which needs it
// only for a step that has no other changes, and must then decode data again.
func (c *Codec) DecodeStateDeferred(data []byte, pointer any, mayDefer bool) (StoredState, error) {
	if raw, isRaw := pointer.(*[]byte); isRaw {
		*raw = bytes.Clone(data) // The handler can modify the state in place.
		return c.NewState(data), nil
	}
	err := json.Unmarshal(data, pointer, c.strictOptions)
	if err == nil && !c.traits.hasCustomDecoder {
		if mayDefer && !c.traits.hasTextDecoder {
			return StoredState{codec: c, baseline: data, isDeferred: true}, nil
		}
		// data lacks the fields that the type has gained and what an UnmarshalText method has supplied, and may have another format.
		if baseline, err := c.Encode(pointer); err == nil && !bytes.Equal(baseline, data) {
			return StoredState{codec: c, baseline: baseline, outdated: data}, nil
		}
		return c.NewState(data), nil
	}
	if err != nil {
		reflect.ValueOf(pointer).Elem().SetZero()
		err = json.Unmarshal(data, pointer, c.lenientOptions)
	}
	if err != nil && c.permissive != nil && !jsontext.Value(data).IsValid() {
		reflect.ValueOf(pointer).Elem().SetZero()
		return c.permissive.DecodeState(data, pointer)
	}
	if err != nil {
		return StoredState{}, err
	}
	baseline, err := c.Encode(pointer)
	if err != nil || bytes.Equal(baseline, data) {
		return c.NewState(data), err
	}
	return StoredState{codec: c, baseline: baseline, stored: data}, nil
}

// NewState returns a StoredState without unknown fields. For a new workflow, encoding is that of the zero value.
func (c *Codec) NewState(encoding []byte) StoredState {
	return StoredState{codec: c, baseline: encoding}
}

// EncodeChange returns the encoding of the state after the step, or nil if the stored state stays. A step with any change
// also stores the values that a decoder has supplied, because the next decoding may supply other ones.
func (s *StoredState) EncodeChange(pointer any, hasOtherChanges bool) ([]byte, error) {
	encoded, err := s.codec.Encode(pointer)
	if err != nil {
		return nil, err
	}
	if s.isDeferred && !hasOtherChanges && !bytes.Equal(encoded, s.baseline) {
		if *s, err = s.codec.DecodeState(s.baseline, reflect.New(s.codec.valueType).Interface()); err != nil {
			return nil, err
		}
	}
	if s.codec.isEquivalent(encoded, s.baseline) && (!hasOtherChanges || !s.hasSuppliedValues()) {
		return nil, nil
	}
	if s.stored == nil {
		return encoded, nil
	}
	if s.stored.Kind() != '{' || jsontext.Value(encoded).Kind() != '{' {
		if err := s.checkReplacedValue(); err != nil {
			return nil, err
		}
		return encoded, nil
	}
	merged, err := s.mergeFields(encoded, s.findSuppliedValues(splitObject).mustReplace)
	if err != nil || !s.codec.hasRootDecoder() {
		return merged, err
	}
	// An UnmarshalJSON method can derive one field from another, as in a migration. A mix of stored and new fields may
	// then decode to another value.
	expected, err := s.codec.normalizeEncoding(encoded)
	if err != nil || s.codec.decodesTo(merged, expected) {
		return merged, err
	}
	merged, err = s.mergeFields(encoded, func(jsontext.Value, member) bool { return true })
	if err != nil || s.codec.decodesTo(merged, expected) {
		return merged, err
	}
	return nil, fmt.Errorf("the stored fields that type %v lacks would change the values of its own fields", s.codec.valueType)
}

func (c *Codec) hasRootDecoder() bool {
	return implementsAny(removePointer(c.valueType), jsonUnmarshalers)
}

// mergeFields calls mustReplace for each top-level field that the step has not changed.
func (s StoredState) mergeFields(encoded []byte, mustReplace func(stored jsontext.Value, baseline member) bool) ([]byte, error) {
	stored, before, after := splitObject(s.stored), splitObject(s.baseline), splitObject(encoded)
	isStruct := removePointer(s.codec.valueType).Kind() == reflect.Struct && !s.codec.hasRootDecoder()
	var kept, replaced []member
	for _, field := range stored.members {
		name, isEncoded := resolveName(field.name, isStruct, before, after)
		// A struct can have both Id and ID, and omit one.
		isEncoded = isEncoded && (name == field.name || stored.getValue(name) == nil)
		switch {
		case isEncoded && s.isFieldUnchanged(before, name, after.getValue(name)) &&
			!mustReplace(field.value, member{name: name, value: before.getValue(name)}):
			after.members[after.indexesByName[name]] = field
		case !isEncoded && (isStruct || !s.isFieldRead(field)):
			kept = append(kept, field) // It is unknown, or omitempty or omitzero hides it before and after the step.
		default:
			replaced = append(replaced, field)
		}
	}
	if err := s.checkReplacedFields(replaced, before); err != nil {
		return nil, err
	}
	return joinMembers(append(after.members, kept...)), nil
}

// isFieldUnchanged takes the fields of the baseline, and the encoding of one of them after the step.
func (s StoredState) isFieldUnchanged(before objectFields, name string, encoded jsontext.Value) bool {
	previous := before.getValue(name)
	if bytes.Equal(previous, encoded) {
		return true
	}
	if !s.codec.traits.hasCustomDecoder || !isReordering(previous, encoded) {
		return false
	}
	offset := before.members[before.indexesByName[name]].offset
	return s.codec.isEquivalent(s.baseline, slices.Concat(s.baseline[:offset], encoded, s.baseline[offset+len(previous):]))
}

// normalizeEncoding returns the encoding of the value that data decodes to. data may be a probe, which a decoder need
// not expect, so a panic is an error.
func (c *Codec) normalizeEncoding(data []byte) (normalized []byte, err error) {
	defer func() {
		if value := recover(); value != nil {
			normalized, err = nil, fmt.Errorf("a JSON method of type %v panicked: %v", c.valueType, value)
		}
	}()
	pointer := reflect.New(c.valueType).Interface()
	if err := json.Unmarshal(data, pointer, c.lenientOptions); err != nil {
		return nil, err
	}
	return c.Encode(pointer)
}

func (c *Codec) decodesTo(data, expected []byte) bool {
	normalized, err := c.normalizeEncoding(data)
	return err == nil && c.isEquivalent(normalized, expected)
}

// isEquivalent reports whether two encodings are equal, or differ only in an order that a decoding discards. A set's
// MarshalJSON method may range over a map.
func (c *Codec) isEquivalent(first, second []byte) bool {
	if bytes.Equal(first, second) {
		return true
	}
	if !c.traits.hasCustomDecoder && !c.traits.hasTextDecoder || len(first) != len(second) || countBytes(first) != countBytes(second) {
		return false
	}
	firstValue, secondValue := reflect.New(c.valueType).Interface(), reflect.New(c.valueType).Interface()
	return json.Unmarshal(first, firstValue, c.lenientOptions) == nil && json.Unmarshal(second, secondValue, c.lenientOptions) == nil &&
		reflect.DeepEqual(firstValue, secondValue)
}

func countBytes(data []byte) (counts [256]int32) {
	for _, value := range data {
		counts[value]++
	}
	return counts
}
