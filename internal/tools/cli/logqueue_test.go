package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestLogQueueCountsEveryDroppedLine(t *testing.T) {
	const lineBytes = 1 << 10
	const lineCount = 4 * maxQueuedLogBytes / lineBytes
	reader, writer := io.Pipe()
	queue := newLogQueue(writer)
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

func TestLogQueueConfirmsOnlyWrittenLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := newLogQueue(writer)
		confirmLine := func(line string) bool {
			return queue.confirmWrite(func() error {
				_, err := io.WriteString(queue, line)
				return err
			}) == nil
		}
		testutil.RequireValue(t, "the confirmation of an unread line", confirmLine("unread "), false)
		testutil.RequireValue(t, "the confirmation during a stall", confirmLine("refused "), false)

		output := make(chan []byte)
		go func() {
			text, _ := io.ReadAll(reader) // Close ends it.
			output <- text
		}()
		synctest.Wait()
		testutil.RequireValue(t, "the confirmation after the stall", confirmLine("read"), true)
		testutil.RequireNoError(t, reader.Close())
		testutil.RequireValue(t, "the confirmation with a closed output", confirmLine("closed"), false)
		testutil.RequireValue(t, "the output", string(<-output), "unread read")
	})
}
