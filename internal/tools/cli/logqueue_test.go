package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestLogQueueCountsEveryDroppedLine(t *testing.T) {
	const lineBytes = 1 << 10
	const lineCount = 4 * maxQueuedLogBytes / lineBytes
	reader, writer := io.Pipe()
	queue := &logQueue{output: writer}
	queue.onDrop = func(count int) { fmt.Fprintln(queue, count) }
	for range lineCount {
		fmt.Fprintln(queue, strings.Repeat("x", lineBytes-1))
	}
	queue.flushLines()

	var writtenCount, droppedCount int
	for lines := bufio.NewScanner(reader); writtenCount+droppedCount < lineCount && lines.Scan(); {
		var count int
		if _, err := fmt.Sscan(lines.Text(), &count); err != nil {
			writtenCount++
		}
		droppedCount += count
	}
	testutil.RequireValue(t, "the sum of written and dropped lines", writtenCount+droppedCount, lineCount)
	if writtenCount*lineBytes > 2*maxQueuedLogBytes {
		t.Errorf("the queue held %d lines of %d bytes", writtenCount, lineBytes)
	}
}
