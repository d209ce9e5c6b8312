package freight

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"
	"unicode/utf8"

	"github.com/dilworth-freight/keelson/workflow"
)

// FeedID is the ID of the one workflow of type FeedType.
const FeedID = "carrier-feed"

const (
	pollInterval = time.Second
	// maxPollBytes keeps a step below the limit of 1,000 effects.
	maxPollBytes = 16 << 10
	maxIDBytes   = 1 << 10
)

// FeedState is the position of the resident workflow in the feed.
type FeedState struct {
	Offset int64 `json:"offset"`
	// MalformedCount counts the lines that were skipped.
	MalformedCount int `json:"malformed_count"`
}

// FeedEvent is one line of the feed.
type FeedEvent struct {
	ShipmentID string `json:"shipment_id"`
	Event
}

// NewFeedType returns a resident type that follows the JSON Lines file at path, which all workers must share, and sends
// each line to its shipment as a Scan. The offset and the messages commit together, so a line is scanned exactly once
// even when the resident moves to another worker.
func (n Namespace) NewFeedType(path string) *workflow.Type[FeedState] {
	feed := workflow.NewType[FeedState](n.Qualify(FeedType))
	feed.SetRun(func(ctx context.Context, resident *workflow.Resident[FeedState]) error {
		for offset := int64(0); ctx.Err() == nil; {
			if lines, err := readLines(path, offset); err != nil {
				return err
			} else if len(lines) == 0 {
				select {
				case <-ctx.Done():
				case <-time.After(pollInterval):
				}
				continue
			}
			err := resident.Commit(func(step *workflow.Step[FeedState]) error {
				lines, err := readLines(path, step.State.Offset)
				n.forwardEvents(step, lines)
				offset = step.State.Offset
				return err
			})
			if err != nil {
				return err
			}
		}
		return ctx.Err()
	}, FeedID)
	return feed
}

// readLines returns the complete lines at offset. A line longer than maxPollBytes is returned in pieces.
func readLines(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, offset, maxPollBytes))
	if end := bytes.LastIndexByte(data, '\n') + 1; end > 0 || len(data) < maxPollBytes {
		data = data[:end]
	}
	return data, err
}

func (n Namespace) forwardEvents(step *workflow.Step[FeedState], lines []byte) {
	step.State.Offset += int64(len(lines))
	for line := range bytes.Lines(lines) {
		var event FeedEvent
		// json.Unmarshal would replace invalid UTF-8, and so change an ID.
		if !utf8.Valid(line) || json.Unmarshal(bytes.TrimPrefix(line, []byte("\ufeff")), &event) != nil || event.ShipmentID == "" || len(event.ShipmentID) > maxIDBytes {
			step.State.MalformedCount++
		} else {
			step.Send(event.ShipmentID, Scan.ForType(n.Qualify(ShipmentType)).With(event.Event))
		}
	}
}
