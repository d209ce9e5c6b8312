// Package itemfile exports and imports the items of a table as JSON Lines, in bounded memory.
package itemfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/limits"
)

// maxLineBytes is above the longest encoding of a valid item, in which each byte is an escape sequence of 6 bytes.
const maxLineBytes = 8 << 20

// itemLine is the JSON object on one line.
type itemLine struct {
	PartitionKey string `json:"partition_key"`
	Fields
}

// Fields is the JSON form of an item without its partition key. Exactly one of Value and ValueBase64 is set.
type Fields struct {
	SortKey string  `json:"sort_key"`
	Value   *string `json:"value,omitzero"`
	// ValueBase64 holds a value that is not UTF-8.
	ValueBase64 []byte    `json:"value_base64,omitzero"`
	ExpireTime  *lineTime `json:"expire_time,omitzero"`
}

// lineTime is a time in the format of RFC 3339, which also allows a space in place of the T.
type lineTime time.Time

func (t lineTime) MarshalText() ([]byte, error) { return time.Time(t).MarshalText() }

func (t *lineTime) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339, strings.Replace(string(text), " ", "T", 1))
	if err != nil {
		return fmt.Errorf("%.64q is no time with a zone, such as 2031-03-04T10:00:00Z", text)
	}
	*t = lineTime(parsed)
	return nil
}

// parsedLine is the item on one line.
type parsedLine struct {
	partitionKey, sortKey string
	value                 []byte
	// expireTime is zero if the item never expires.
	expireTime time.Time
}

const expectedFormat = "JSON Lines: one object on each line, with the strings partition_key, sort_key, value or value_base64, " +
	"and optionally expire_time"

// describeOtherFormat returns "" unless the first line of an input is that of a known format other than JSON Lines.
func describeOtherFormat(text []byte) string {
	switch {
	case bytes.HasPrefix(text, []byte("\x1f\x8b")):
		return "is compressed with gzip; pipe it through zcat"
	case text[0] == '[':
		return "is a JSON array; convert it with jq -c '.[]'"
	case text[0] != '{' && bytes.ContainsAny(text, ",;\t") && utf8.Valid(text):
		return "looks like CSV, which import does not read"
	}
	return ""
}

// MakeFields takes an expireTime that is zero if the item never expires.
func MakeFields(sortKey string, value []byte, expireTime time.Time) Fields {
	fields := Fields{SortKey: sortKey}
	if !expireTime.IsZero() {
		fields.ExpireTime = new(lineTime(expireTime.UTC()))
	}
	if utf8.Valid(value) {
		fields.Value = new(string(value))
	} else {
		fields.ValueBase64 = value
	}
	return fields
}

func makeLine(item client.TableItem) *itemLine {
	return &itemLine{item.PartitionKey, MakeFields(item.SortKey, item.Value, item.ExpireTime)}
}

// parseLine checks every limit of the data model, so that no write fails because of one of its lines.
func parseLine(text []byte) (parsedLine, error) {
	var line itemLine
	if err := json.Unmarshal(text, &line, json.RejectUnknownMembers(true)); err != nil {
		return parsedLine{}, fmt.Errorf("%.300s; expected %s", err.Error(), expectedFormat)
	}
	if (line.Value == nil) == (line.ValueBase64 == nil) {
		return parsedLine{}, errors.New("exactly one of value and value_base64 is required")
	}
	value := line.ValueBase64
	if line.Value != nil {
		value = []byte(*line.Value)
	}
	var expireTime time.Time
	if line.ExpireTime != nil {
		if expireTime = time.Time(*line.ExpireTime).UTC(); expireTime.Unix() <= 0 || expireTime.Year() >= 10000 {
			return parsedLine{}, fmt.Errorf(
				"expire_time is %v; it must be after 1970-01-01 and before the year 10000", expireTime)
		}
	}
	return parsedLine{line.PartitionKey, line.SortKey, value, expireTime}, errors.Join(limits.ValidatePartitionKey("partition_key", line.PartitionKey),
		limits.ValidateKey("sort_key", line.SortKey), limits.ValidateValue("value", value))
}
