package aio_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/aio"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func openQueue(t *testing.T) *aio.Queue {
	queue, err := aio.Open()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, queue.Close()) })
	return queue
}

func TestEachRequestReturnsOnceWithItsBytesOrAFailure(t *testing.T) { checkReads(t, openQueue(t)) }

func TestIdleQueueHasNoContextAndReadsAgain(t *testing.T) {
	queue := openQueue(t)
	checkReads(t, queue)
	testutil.WaitUntil(t, time.Minute, "the context's ring is unmapped", func() bool {
		mappings, err := os.ReadFile("/proc/self/maps")
		return err == nil && !bytes.Contains(mappings, []byte("[aio]"))
	})
	testutil.RequireValue(t, "the number of finished reads", len(queue.ReapReads(nil)), 0)
	checkReads(t, queue)
}

func checkReads(t *testing.T, queue *aio.Queue) {
	const pageCount = aio.Depth + 40
	file, _, err := wal.DirectFS{}.OpenFile(filepath.Join(t.TempDir(), "data"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	content := wal.AllocateAligned(pageCount * wal.PageSize)
	_, err = rand.NewChaCha8([32]byte{}).Read(content)
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt(content, 0)
	testutil.RequireNoError(t, err)
	direct, isDirect := file.(wal.DirectFile)
	if !isDirect {
		t.Skip("the temporary directory does not support direct I/O")
	}

	var requests []*aio.Request
	for page := range pageCount {
		requests = append(requests, &aio.Request{Descriptor: direct.Descriptor, Offset: int64(page * wal.PageSize), Buffer: wal.AllocateAligned(wal.PageSize)})
	}
	requests[3].Descriptor = -1
	returned := queue.SubmitReads(requests, nil)
	testutil.WaitUntil(t, time.Minute, "all requests return", func() bool {
		returned = queue.ReapReads(returned)
		return len(returned) >= pageCount
	})
	seen, readCount := map[*aio.Request]bool{}, 0
	for _, request := range returned {
		seen[request] = true
		if request.ByteCount >= 0 {
			readCount++
			testutil.RequireValue(t, "the equality of the bytes", bytes.Equal(request.Buffer[:request.ByteCount], content[request.Offset:][:wal.PageSize]), true)
		}
	}
	testutil.RequireValue(t, "the number of distinct requests", len(seen), pageCount)
	if readCount == 0 || requests[3].ByteCount >= 0 || requests[pageCount-1].ByteCount >= 0 {
		t.Fatalf("%d reads succeeded; the invalid descriptor returned %d and the request beyond the depth %d",
			readCount, requests[3].ByteCount, requests[pageCount-1].ByteCount)
	}
}
