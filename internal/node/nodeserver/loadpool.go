package nodeserver

import (
	"context"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/node/tuning"
)

const (
	// These bound the concurrent disk reads. More would take the processors from replication when the reads are limited by
	// the CPU.
	foregroundLoadersPerCore, backgroundLoadersPerCore = 4, 1
	// Large loads leave the other cores to requests.
	coresPerLargeLoader = 2
)

// shardLoad is a load with the shard that finishes it.
type shardLoad struct {
	partition.Load
	runner *shardRunner
}

// loadPool is the I/O pool: it reads for the shards, and returns each load to its shard.
type loadPool struct {
	wakeups chan struct{}

	mutex     sync.Mutex
	queue     []shardLoad
	idleCount int
}

func (p *loadPool) startWorkers(ctx context.Context, workerCount int) {
	p.wakeups = make(chan struct{}, workerCount)
	for range workerCount {
		go p.runWorker(ctx)
	}
}

// startLoads runs outside the shards.
func (n *node) startLoads(loads []shardLoad) {
	for _, load := range loads {
		switch load.GetClass() {
		case partition.LoadForeground:
			stepped, isStepped := load.Load.(partition.SteppedLoad)
			if isStepped && stepped.IsLarge() && tuning.IsCollectionOverdue() {
				n.largeLoads.addLoad(load)
			} else if !n.diskReader.startLoad(load) {
				n.foregroundLoads.addLoad(load)
			}
		case partition.LoadBackground:
			n.backgroundLoads.addLoad(load)
		case partition.LoadLarge:
			n.largeLoads.addLoad(load)
		case partition.LoadSnapshot:
			go func() {
				load.Read()
				load.finishInShard()
			}()
		}
	}
}

func (l shardLoad) finishInShard() {
	l.runner.node.postToShards(1<<l.runner.index, func(*shardRunner) { l.Finish() })
}

func (p *loadPool) addLoad(load shardLoad) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, load)
	if p.idleCount > 0 {
		p.idleCount--
		p.wakeups <- struct{}{}
	}
}

func (p *loadPool) takeLoad() (load shardLoad, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.idleCount++
		return load, false
	}
	load = p.queue[0]
	p.queue = fifo.DropPrefix(p.queue, 1)
	return load, true
}

func (p *loadPool) runWorker(ctx context.Context) {
	for {
		for load, found := p.takeLoad(); found; load, found = p.takeLoad() {
			if p != &load.runner.node.foregroundLoads {
				tuning.WaitForCollection()
			}
			load.Read()
			load.finishInShard()
		}
		select {
		case <-ctx.Done():
			return
		case <-p.wakeups:
		}
	}
}
