package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// output prints a command's result as text or as JSON.
type output struct {
	writer io.Writer
	json   bool
}

// printLine prints one line of escaped text.
func (o output) printLine(format string, arguments ...any) error {
	_, err := fmt.Fprintln(o.writer, escapeText(fmt.Sprintf(format, arguments...)))
	return err
}

// printResult prints message for --json, and otherwise one line of text.
func (o output) printResult(message proto.Message, format string, arguments ...any) error {
	if o.json {
		return o.printMessage(message)
	}
	return o.printLine(format, arguments...)
}

// printCount is printResult for one number, which is the JSON field name.
func (o output) printCount(name string, count int, format string) error {
	if o.json {
		return o.printJSON(map[string]int{name: count})
	}
	return o.printLine(format, count)
}

// printValue prints a stored value and a line feed. Only a terminal gets it escaped.
func (o output) printValue(value []byte) error {
	text := string(value)
	if isTerminal(o.writer) {
		text = escapeLines(text)
	}
	_, err := fmt.Fprintln(o.writer, text)
	return err
}

// printRows prints escaped cells in aligned columns.
func (o output) printRows(rows [][]any) error {
	// tabwriter issues one write for each cell and each padding.
	buffered := bufio.NewWriter(o.writer)
	columns := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeText(fmt.Sprint(cell))
		}
		fmt.Fprintln(columns, strings.Join(cells, "\t"))
	}
	if err := columns.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

// printTable prints message for --json, and otherwise rows.
func (o output) printTable(message proto.Message, rows [][]any) error {
	if o.json {
		return o.printMessage(message)
	}
	return o.printRows(rows)
}

func (o output) printMessage(message proto.Message) error {
	return o.printJSON(convertMessage(message.ProtoReflect()))
}

// printJSON prints value on one line.
func (o output) printJSON(value any) error {
	encoder := json.NewEncoder(jsonEscaper{o.writer})
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// convertMessage returns the JSON form of message. Unlike protojson, it keeps counts below 2^53 as numbers and is stable
// across runs. Fields have their .proto names, and zero values are present.
func convertMessage(message protoreflect.Message) any {
	if !message.IsValid() {
		return nil
	}
	if timestamp, ok := message.Interface().(*timestamppb.Timestamp); ok {
		return timestamp.AsTime()
	}
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		object[string(field.Name())] = convertField(field, message.Get(field))
	}
	return object
}

func convertField(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch {
	case field.IsList():
		elements := make([]any, value.List().Len())
		for index := range elements {
			elements[index] = convertElement(field, value.List().Get(index))
		}
		return elements
	case field.IsMap():
		entries := map[string]any{}
		for key, element := range value.Map().Range {
			entries[key.String()] = convertElement(field.MapValue(), element)
		}
		return entries
	default:
		return convertElement(field, value)
	}
}

func convertElement(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message())
	case protoreflect.EnumKind:
		if known := field.Enum().Values().ByNumber(value.Enum()); known != nil {
			return known.Name()
		}
	case protoreflect.BytesKind:
		return append([]byte{}, value.Bytes()...)
	}
	if isUnsafeInteger(value) {
		return value.String()
	}
	return value.Interface()
}

// isUnsafeInteger reports whether a reader that parses numbers as float64, as jq and JavaScript do, could round value.
func isUnsafeInteger(value protoreflect.Value) bool {
	const maxSafeInteger = 1<<53 - 1
	switch integer := value.Interface().(type) {
	case uint64:
		return integer > maxSafeInteger
	case int64:
		return integer > maxSafeInteger || integer < -maxSafeInteger
	}
	return false
}

// convertInteger returns the JSON form that a field of a message has.
func convertInteger(integer uint64) any {
	if value := protoreflect.ValueOfUint64(integer); isUnsafeInteger(value) {
		return value.String()
	}
	return integer
}
