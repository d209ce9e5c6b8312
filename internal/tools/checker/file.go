package checker

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// formatVersion is the version of the history file format.
const formatVersion = 1

// historyLine is one line of a history file. Exactly one field is set, and the first line sets Format.
type historyLine struct {
	Format    int        `json:"format,omitempty"`
	Operation *Operation `json:"operation,omitempty"`
	Delivery  *Delivery  `json:"delivery,omitempty"`
	Primary   *Primary   `json:"primary,omitempty"`
}

// Save writes the history to path as gzip-compressed JSON lines.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save history: %w", err)
	}
	if err := errors.Join(h.encodeRecords(file), file.Close()); err != nil {
		return fmt.Errorf("save history to %s: %w", path, err)
	}
	return nil
}

func (h *History) encodeRecords(output io.Writer) error {
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(historyLine{Format: formatVersion})
	for index := 0; err == nil && index < len(h.Operations); index++ {
		err = encoder.Encode(historyLine{Operation: &h.Operations[index]})
	}
	for index := 0; err == nil && index < len(h.Deliveries); index++ {
		err = encoder.Encode(historyLine{Delivery: &h.Deliveries[index]})
	}
	for index := 0; err == nil && index < len(h.Primaries); index++ {
		err = encoder.Encode(historyLine{Primary: &h.Primaries[index]})
	}
	return errors.Join(err, compressor.Close())
}

// Load reads and merges the files that Save wrote.
func Load(paths ...string) (*History, error) {
	history := &History{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("load history: %w", err)
		}
		if err := errors.Join(history.decodeRecords(file), file.Close()); err != nil {
			return nil, fmt.Errorf("load history from %s: %w", path, err)
		}
	}
	return history, nil
}

func (h *History) decodeRecords(input io.Reader) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(decompressor)
	for lineNumber := 1; ; lineNumber++ {
		var line historyLine
		err := decoder.Decode(&line)
		switch {
		case errors.Is(err, io.EOF) && lineNumber > 1:
			return nil
		case err != nil:
			return fmt.Errorf("line %d: %w", lineNumber, err)
		case lineNumber == 1 && line.Format != formatVersion:
			return fmt.Errorf("format version is %d, expected %d", line.Format, formatVersion)
		case line.Operation != nil:
			h.Operations = append(h.Operations, *line.Operation)
		case line.Delivery != nil:
			h.Deliveries = append(h.Deliveries, *line.Delivery)
		case line.Primary != nil:
			h.Primaries = append(h.Primaries, *line.Primary)
		}
	}
}
