package itemfile

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
)

const outputChunkBytes = 256 << 10

// Export writes every item of the client's table to output, and returns their number. It reads segmentCount segments in
// parallel, so the lines have no order unless that is 1. The calls of reportProgress do not overlap.
func Export(ctx context.Context, store *client.Client, output io.Writer, segmentCount uint32, reportProgress func(itemCount int)) (int, error) {
	var mutex sync.Mutex
	itemCount := 0
	writeLines := func(lines *bytes.Buffer) error {
		lineCount := bytes.Count(lines.Bytes(), []byte{'\n'})
		mutex.Lock()
		defer mutex.Unlock()
		itemCount += lineCount
		reportProgress(itemCount)
		_, err := lines.WriteTo(output)
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for segment := range segmentCount {
		group.Go(func() error {
			var lines bytes.Buffer
			encoder := jsontext.NewEncoder(&lines)
			for item, err := range store.ScanTable(ctx, segment, segmentCount) {
				if err == nil {
					err = json.MarshalEncode(encoder, makeLine(item))
				}
				if err == nil && lines.Len() >= outputChunkBytes {
					err = writeLines(&lines)
					encoder.Reset(&lines)
				}
				if err != nil {
					return err
				}
			}
			return writeLines(&lines)
		})
	}
	err := group.Wait()
	return itemCount, err
}
