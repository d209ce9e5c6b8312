package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"
)

// StoredState is what a step retains of the state that it began with.
type StoredState struct {
	codec *Codec
	// encoding is what an unchanged state encodes to. It is unused if tree is set.
	encoding []byte
	// tree is the state before the step. It is nil unless the stored state has fields that the Go type lacks.
	tree *jsonNode
}

// DecodeState decodes a stored state into the zero value that pointer points to.
func (c *Codec) DecodeState(data []byte, pointer any) (StoredState, error) {
	state := StoredState{codec: c, encoding: data}
	if raw, isRaw := pointer.(*[]byte); isRaw {
		*raw = bytes.Clone(data) // The handler can modify the state in place.
		return state, nil
	}
	err := json.Unmarshal(data, pointer, c.strictOptions)
	switch {
	case errors.Is(err, json.ErrUnknownName):
		reflect.ValueOf(pointer).Elem().SetZero()
		if err := json.Unmarshal(data, pointer, c.lenientOptions); err != nil {
			return state, err
		}
	case err != nil || !c.traits.hasCustomDecoder:
		return state, err
	default:
		if encoded, err := c.Encode(pointer); err != nil || bytes.Equal(encoded, data) {
			return state, err
		}
	}
	state.tree, err = c.findUnknownFields(data, pointer)
	return state, err
}

// NewState returns the StoredState of a workflow that does not exist. zeroEncoding is the encoding of the zero value.
func (c *Codec) NewState(zeroEncoding []byte) StoredState {
	return StoredState{codec: c, encoding: zeroEncoding}
}

func (c *Codec) findUnknownFields(data []byte, pointer any) (*jsonNode, error) {
	stored, err := parseTree(data, nil)
	if err != nil {
		return nil, err
	}
	known, err := c.encodeTree(pointer)
	if err != nil {
		return nil, err
	}
	linkStoredNodes(known, stored)
	if c.traits.hasCustomDecoder {
		c.removeConsumedFields(known)
	}
	known.walkTree(func(current *jsonNode) bool {
		for ancestor := current; len(current.unknownFields) > 0 && ancestor != nil; ancestor = ancestor.parent {
			ancestor.containsUnknown = true
		}
		return true
	})
	return known, nil
}

func linkStoredNodes(known, stored *jsonNode) {
	if known.kind != stored.kind || !known.isObject() && len(known.children) != len(stored.children) {
		return
	}
	known.stored = stored
	for index, child := range stored.children {
		if !known.isObject() {
			linkStoredNodes(known.children[index], child)
		} else if field := known.findField(child.name); field != nil {
			linkStoredNodes(field, child)
		} else {
			known.unknownFields = append(known.unknownFields, child)
		}
	}
}

// removeConsumedFields finds the fields that an UnmarshalJSON method reads but that are not written back, as in a
// migration. They are not unknown: if they stayed, each step would migrate them again.
func (c *Codec) removeConsumedFields(known *jsonNode) {
	ownersByName := map[string][]*jsonNode{}
	known.walkTree(func(current *jsonNode) bool {
		for _, field := range current.unknownFields {
			ownersByName[field.name] = append(ownersByName[field.name], current)
		}
		return true
	})
	for name, owners := range ownersByName {
		omitted := map[*jsonNode]bool{}
		for _, owner := range owners {
			omitted[owner.stored.fieldsByName[name]] = true
		}
		if c.decodesTo(appendTreeWithout(nil, known.stored, omitted), known.text) {
			continue
		}
		for _, owner := range owners {
			owner.unknownFields = slices.DeleteFunc(owner.unknownFields, func(field *jsonNode) bool { return omitted[field] })
		}
	}
}

func appendTreeWithout(buffer []byte, root *jsonNode, omitted map[*jsonNode]bool) []byte {
	if len(root.children) == 0 {
		return append(buffer, root.text...)
	}
	kept := slices.DeleteFunc(slices.Clone(root.children), func(child *jsonNode) bool { return omitted[child] })
	return root.appendContainer(buffer, kept, func(buffer []byte, child *jsonNode) []byte { return appendTreeWithout(buffer, child, omitted) })
}

// normalizeEncoding returns the encoding of the value that data decodes to.
func (c *Codec) normalizeEncoding(data []byte) ([]byte, error) {
	pointer := reflect.New(c.valueType).Interface()
	if err := c.DecodeKnownFields(data, pointer); err != nil {
		return nil, err
	}
	return c.Encode(pointer)
}

func (c *Codec) decodesTo(data []byte, expected string) bool {
	normalized, err := c.normalizeEncoding(data)
	return err == nil && string(normalized) == expected
}

// EncodeChange returns the encoding of the state after the step, with the unknown fields of the stored state. It
// returns nil if the state is unchanged.
func (s StoredState) EncodeChange(pointer any) ([]byte, error) {
	if s.tree == nil {
		encoded, err := s.codec.Encode(pointer)
		if err != nil || bytes.Equal(encoded, s.encoding) {
			return nil, err
		}
		return encoded, nil
	}
	after, err := s.codec.encodeTree(pointer)
	if err != nil || after.text == s.tree.text {
		return nil, err
	}
	if !s.tree.containsUnknown {
		return []byte(after.text), nil
	}
	if err := matchTrees(s.tree, after); err != nil {
		return nil, err
	}
	merged := appendMerged(nil, after)
	expected, err := s.codec.normalizeEncoding([]byte(after.text))
	if err == nil && !s.codec.decodesTo(merged, string(expected)) {
		err = fmt.Errorf("the stored fields that type %v lacks would change the values of its own fields", s.codec.valueType)
	}
	return merged, err
}

// appendMerged appends a node of the state after the step, with the unknown fields of the counterparts.
func appendMerged(buffer []byte, after *jsonNode) []byte {
	if !after.isObject() && after.kind != '[' {
		return append(buffer, after.text...)
	}
	children := after.children
	if after.counterpart != nil {
		for _, unknown := range after.counterpart.unknownFields {
			// A known field looks unknown while omitempty or omitzero hides it.
			if field := after.findField(unknown.name); field == nil {
				children = append(slices.Clip(children), unknown)
			} else if field.isObject() && unknown.isObject() && field.counterpart == nil {
				field.counterpart = &jsonNode{unknownFields: unknown.children}
			}
		}
	}
	return after.appendContainer(buffer, children, appendMerged)
}
