package gateway

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// minExtractedBytes is the length from which a value is decoded outside protojson.
const minExtractedBytes = 2 << 10

// jsonCodec is protobuf JSON with two differences from Connect's codec. It refuses unknown fields: a misspelled
// "conditions" or "requestId" must not turn into an unconditional or a repeatable write. And item values bypass
// protojson, which examines base64 text rune by rune (journal/gateway.md).
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	switch typed := message.(type) {
	case *keelsonv1.GetResponse:
		buffer = append(buffer, '{')
		if typed.Item != nil {
			buffer = appendItem(appendName(buffer, "item"), typed.Item)
		}
		return append(buffer, '}'), nil
	case *keelsonv1.ScanResponse:
		return appendPage(buffer, typed), nil
	case proto.Message:
		return protojson.MarshalOptions{}.MarshalAppend(buffer, typed)
	}
	return nil, makeTypeError(message)
}

// appendName appends the name of a member, after a comma unless it is the first of its object.
func appendName(buffer []byte, name string) []byte {
	if buffer[len(buffer)-1] != '{' {
		buffer = append(buffer, ',')
	}
	return append(append(append(buffer, '"'), name...), `":`...)
}

func appendString(buffer []byte, name, value string) []byte {
	if value == "" {
		return buffer
	}
	quoted, _ := json.Marshal(value) // A string always encodes.
	return append(appendName(buffer, name), quoted...)
}

func appendItem(buffer []byte, item *keelsonv1.Item) []byte {
	buffer = appendString(append(buffer, '{'), "sortKey", item.SortKey)
	if len(item.Value) != 0 {
		buffer = append(base64.StdEncoding.AppendEncode(append(appendName(buffer, "value"), '"'), item.Value), '"')
	}
	if item.Version != 0 {
		buffer = append(strconv.AppendUint(append(appendName(buffer, "version"), '"'), item.Version, 10), '"')
	}
	if item.ExpireTime != nil {
		quoted, _ := protojson.Marshal(item.ExpireTime) // A stored time is valid.
		buffer = append(appendName(buffer, "expireTime"), quoted...)
	}
	return append(buffer, '}')
}

func appendPage(buffer []byte, page *keelsonv1.ScanResponse) []byte {
	buffer = append(buffer, '{')
	if len(page.Items) != 0 {
		buffer = append(appendName(buffer, "items"), '[')
		for _, item := range page.Items {
			buffer = append(appendItem(buffer, item), ',')
		}
		buffer[len(buffer)-1] = ']'
	}
	return append(appendString(buffer, "nextPageToken", page.NextPageToken), '}')
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF")) // Some editors start a file with a byte order mark.
	if write, isWrite := message.(*keelsonv1.WriteRequest); isWrite && len(data) > minExtractedBytes {
		return shortenError(unmarshalLargeWrite(data, write))
	}
	switch message.(type) {
	case *keelsonv1.WorkerBatch, *keelsonv1.BatchRequest:
		// Only the binary codec bounds the memory of a decoded batch.
		return errors.New("this method requires binary protobuf, not JSON")
	}
	if err := errors.Join(checkListSize(data, message), checkMemberCount(data, message)); err != nil {
		return err
	}
	if typed, isMessage := message.(proto.Message); isMessage {
		return shortenError(protojson.Unmarshal(data, typed))
	}
	return makeTypeError(message)
}

// unmarshalLargeWrite gives protojson a copy of data in which random placeholders stand for the large values.
func unmarshalLargeWrite(data []byte, write *keelsonv1.WriteRequest) error {
	reduced, values, objectCount := extractValues(data)
	// See wire.MaxWriteFields for the purpose of this check.
	if objectCount > wire.MaxWriteFields {
		return fmt.Errorf("write has %d JSON objects; the limit is %d mutations and %d conditions", objectCount, limits.MaxMutations, limits.MaxConditions)
	}
	if protojson.Unmarshal(reduced, write) != nil {
		return protojson.Unmarshal(data, write) // This error has the positions of the caller's text.
	}
	for _, mutation := range write.Mutations {
		if value, found := values[string(mutation.GetPut().GetValue())]; found {
			mutation.GetPut().Value = value
		}
	}
	return nil
}

// extractValues decodes each long member "value" that is plain padded base64, and replaces it with a placeholder,
// which is its key in values. It also counts the objects of data.
func extractValues(data []byte) (reduced []byte, values map[string][]byte, objectCount int) {
	values = map[string][]byte{}
	var previous []byte
	for {
		start, end := findJSONString(data)
		between := data[:start]
		text := data[start:end]
		objectCount += bytes.Count(between, []byte("{"))
		reduced = append(reduced, between...)
		if end == len(data) {
			return append(reduced, text...), values, objectCount
		}
		if len(text) > minExtractedBytes && string(previous) == `"value"` && string(bytes.TrimSpace(between)) == ":" {
			encoded := text[1 : len(text)-1]
			// The decoder skips line breaks, which JSON forbids in a string. The length comparison excludes them.
			if value, err := base64.StdEncoding.AppendDecode(nil, encoded); err == nil && base64.StdEncoding.EncodedLen(len(value)) == len(encoded) {
				placeholder := rand.Text()
				values[placeholder] = value
				text = strconv.AppendQuote(nil, base64.StdEncoding.EncodeToString([]byte(placeholder)))
			}
		}
		reduced = append(reduced, text...)
		previous = text
		data = data[end:]
	}
}

// findJSONString returns the bounds of the first string in data, including its quotes. Bounds that are missing are
// len(data).
func findJSONString(data []byte) (start, end int) {
	start = bytes.IndexByte(data, '"')
	if start < 0 {
		return len(data), len(data)
	}
	for end = start + 1; ; {
		length := bytes.IndexByte(data[end:], '"')
		if length < 0 {
			return start, len(data)
		}
		content := data[end : end+length]
		end += length + 1
		if (len(content)-len(bytes.TrimRight(content, `\`)))%2 == 0 {
			return start, end
		}
	}
}
