package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/workflow"
)

func TestTailSkipsDeliveryThatIsCancelledBehindSlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		printChanges := makeChangePrinter(writer)
		go func() {
			testutil.RequireNoError(t, printChanges(t.Context(), []workflow.Change{{PartitionKey: "first"}}))
			testutil.RequireNoError(t, writer.Close())
		}()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 1)
		defer cancel()
		result := make(chan error)
		go func() { result <- printChanges(ctx, []workflow.Change{{PartitionKey: "second"}}) }()
		time.Sleep(time.Second)
		lines, err := io.ReadAll(reader)
		testutil.RequireValue(t, "the error", <-result, context.DeadlineExceeded)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the line count", strings.Count(string(lines), "\n"), 1)
	})
}
