// Package itemfile exports and imports the items of a table as JSON Lines, in bounded memory.
package itemfile

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/limits"
)

// maxLineBytes is above the longest encoding of a valid item, in which each byte is an escape sequence of 6 bytes.
const maxLineBytes = 8 << 20

// itemLine is the JSON object on one line. Exactly one of Value and ValueBase64 is set.
type itemLine struct {
	PartitionKey string  `json:"partition_key"`
	SortKey      string  `json:"sort_key"`
	Value        *string `json:"value,omitzero"`
	// ValueBase64 holds a value that is not UTF-8.
	ValueBase64 []byte     `json:"value_base64,omitzero"`
	ExpireTime  *time.Time `json:"expire_time,omitzero"`
}

func makeLine(item client.TableItem) *itemLine {
	line := &itemLine{PartitionKey: item.PartitionKey, SortKey: item.SortKey}
	if !item.ExpireTime.IsZero() {
		line.ExpireTime = new(item.ExpireTime.UTC())
	}
	if utf8.Valid(item.Value) {
		line.Value = new(string(item.Value))
	} else {
		line.ValueBase64 = item.Value
	}
	return line
}

// parseLine checks every limit of the data model, so that no write fails because of one of its lines.
func parseLine(text []byte) (partitionKey string, _ client.Mutation, _ error) {
	var line itemLine
	if err := json.Unmarshal(text, &line, json.RejectUnknownMembers(true)); err != nil {
		return "", client.Mutation{}, fmt.Errorf(
			"%.300s; expected one JSON object with the strings partition_key, sort_key, value or value_base64, and optionally expire_time", err.Error())
	}
	if (line.Value == nil) == (line.ValueBase64 == nil) {
		return "", client.Mutation{}, errors.New("exactly one of value and value_base64 is required")
	}
	value := line.ValueBase64
	if line.Value != nil {
		value = []byte(*line.Value)
	}
	var expireTime time.Time
	if line.ExpireTime != nil {
		if expireTime = line.ExpireTime.UTC(); expireTime.Unix() <= 0 || expireTime.Year() >= 10000 {
			return "", client.Mutation{}, fmt.Errorf(
				"expire_time is %v; it must be after 1970-01-01 and before the year 10000", expireTime)
		}
	}
	put := client.PutWithExpireTime(line.SortKey, value, expireTime)
	return line.PartitionKey, put, errors.Join(limits.ValidatePartitionKey("partition_key", line.PartitionKey),
		limits.ValidateKey("sort_key", line.SortKey), limits.ValidateValue("value", value))
}
