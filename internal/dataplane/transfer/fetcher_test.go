package transfer

import (
	"testing"
	"time"
)

// timerReplica records its deadline. Any other method of Replica panics.
type timerReplica struct {
	Replica
	deadline time.Duration
}

func (r *timerReplica) ScheduleTick(deadline time.Duration) { r.deadline = deadline }

func TestLargeChunksTakeTurns(t *testing.T) {
	h := NewHost(Config{ChunkBytes: 1, MaxChunkBytes: 2})
	h.SetTime(time.Second)
	var fetchers []*rangeFetcher
	replicas := make([]timerReplica, maxLargeChunks+2)
	for index := range replicas {
		fetchers = append(fetchers, &rangeFetcher{data: &Data{host: h, replica: &replicas[index]}, chunkBytes: 2})
		if hasMemory := fetchers[index].acquireMemory(); hasMemory != (index < maxLargeChunks) {
			t.Fatalf("acquireMemory of fetcher %d returned %v with a limit of %d", index, hasMemory, maxLargeChunks)
		}
	}
	fetchers[0].releaseAttempt()
	if replicas[maxLargeChunks].deadline != h.now || !fetchers[maxLargeChunks].acquireMemory() ||
		fetchers[0].acquireMemory() || fetchers[maxLargeChunks+1].acquireMemory() {
		t.Fatal("the released memory did not go to the first waiting fetcher alone")
	}
}
