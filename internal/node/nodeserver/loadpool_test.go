package nodeserver

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// blockedLoad reads until release is closed.
type blockedLoad struct {
	class             partition.LoadClass
	release, finished chan struct{}
}

func (l blockedLoad) GetClass() partition.LoadClass { return l.class }
func (l blockedLoad) Read()                         { <-l.release }
func (l blockedLoad) Finish()                       { close(l.finished) }

func TestBlockedLoadDelaysNoOtherClass(t *testing.T) {
	n := newTestNode(t)
	runner := n.shards[0]
	n.loop.startThreads(t.Context())
	for _, pool := range []*loadPool{&n.foregroundLoads, &n.backgroundLoads} {
		pool.startWorkers(t.Context(), 1)
	}
	startLoad := func(class partition.LoadClass) blockedLoad {
		load := blockedLoad{class, make(chan struct{}), make(chan struct{})}
		n.startLoads([]shardLoad{{load, runner}})
		return load
	}
	loads := []blockedLoad{startLoad(partition.LoadBackground), startLoad(partition.LoadSnapshot)}
	foreground := startLoad(partition.LoadForeground)
	close(foreground.release)
	<-foreground.finished
	for _, load := range loads {
		close(load.release)
		<-load.finished
	}
}
