package codec

import (
	"bytes"
	"errors"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// jsonNode is a parsed JSON value.
type jsonNode struct {
	kind jsontext.Kind
	text string
	// name is set on the fields of an object.
	name     string
	parent   *jsonNode
	children []*jsonNode
	// fieldsByName indexes the children of an object.
	fieldsByName map[string]*jsonNode
	// address is a pointer to the Go value that the node encodes, or nil.
	address any

	// The following fields are set in the tree of the state before a step.

	// stored is the same value in the stored state, and unknownFields are its fields that this node lacks.
	stored        *jsonNode
	unknownFields []*jsonNode
	// containsUnknown covers the descendants too.
	containsUnknown bool

	// counterpart links a node of the state before a step with the node that it has become, in both directions.
	counterpart *jsonNode
}

func (n *jsonNode) isObject() bool { return n.kind == '{' }

// findField matches names like the decoder: exactly if possible, and otherwise without regard to case.
func (n *jsonNode) findField(name string) *jsonNode {
	if field := n.fieldsByName[name]; field != nil {
		return field
	}
	for _, field := range n.children {
		if strings.EqualFold(field.name, name) {
			return field
		}
	}
	return nil
}

// walkTree calls visit for n, and for its descendants wherever visit returns true.
func (n *jsonNode) walkTree(visit func(*jsonNode) bool) {
	if visit(n) {
		for _, child := range n.children {
			child.walkTree(visit)
		}
	}
}

// appendContainer appends an object or an array with the kind of n. appendValue appends the value of one child.
func (n *jsonNode) appendContainer(buffer []byte, children []*jsonNode, appendValue func([]byte, *jsonNode) []byte) []byte {
	buffer = append(buffer, n.text[0])
	for index, child := range children {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if n.isObject() {
			buffer, _ = jsontext.AppendQuote(buffer, child.name) // The parser has checked the UTF-8.
			buffer = append(buffer, ':')
		}
		buffer = appendValue(buffer, child)
	}
	return append(buffer, n.text[len(n.text)-1])
}

type treeParser struct {
	text    string
	decoder *jsontext.Decoder
	// addresses maps the end offset of a token to the address of the next value.
	addresses map[int64]any
}

func parseTree(data []byte, addresses map[int64]any) (*jsonNode, error) {
	parser := treeParser{text: string(data), decoder: jsontext.NewDecoder(bytes.NewBuffer(data)), addresses: addresses}
	return parser.parseNode(nil)
}

func (p *treeParser) parseNode(parent *jsonNode) (*jsonNode, error) {
	start := p.decoder.InputOffset()
	token, err := p.decoder.ReadToken()
	if err != nil {
		return nil, err
	}
	parsed := &jsonNode{kind: token.Kind(), parent: parent, address: p.addresses[start]}
	if parsed.isObject() {
		parsed.fieldsByName = map[string]*jsonNode{}
	}
	if parsed.isObject() || parsed.kind == '[' {
		if err := p.parseChildren(parsed); err != nil {
			return nil, err
		}
	}
	parsed.text = strings.TrimLeft(p.text[start:p.decoder.InputOffset()], ",: \t\r\n")
	return parsed, nil
}

func (p *treeParser) parseChildren(parent *jsonNode) error {
	for p.decoder.PeekKind() != '}' && p.decoder.PeekKind() != ']' {
		var name string
		if parent.isObject() {
			token, err := p.decoder.ReadToken()
			if err != nil {
				return err
			}
			name = token.String()
		}
		child, err := p.parseNode(parent)
		if err != nil {
			return err
		}
		child.name = name
		parent.children = append(parent.children, child)
		if parent.isObject() {
			parent.fieldsByName[name] = child
		}
	}
	_, err := p.decoder.ReadToken()
	return err
}

// encodeTree encodes the value that pointer points to, and records the address of each nested value.
func (c *Codec) encodeTree(pointer any) (*jsonNode, error) {
	addresses := map[int64]any{}
	recordAddress := json.MarshalToFunc(func(encoder *jsontext.Encoder, address any) error {
		// The identity of a pointer is its target, for which the encoder calls this function next.
		if offset := encoder.OutputOffset(); addresses[offset] == nil && reflect.TypeOf(address).Elem().Kind() != reflect.Pointer {
			addresses[offset] = address
		}
		return errors.ErrUnsupported
	})
	data, err := json.Marshal(pointer, losslessOptions, json.WithMarshalers(json.JoinMarshalers(recordAddress, c.marshalers)))
	if err != nil {
		return nil, err
	}
	return parseTree(data, addresses)
}
