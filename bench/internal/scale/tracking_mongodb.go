package scale

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/peer/mongodb"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

func (b *trackingBenchmark) isMongoDB() bool { return b.mongodBinary != "" }

// useReplicaSet runs step on the MongoDB replica set in b.directory. prefixes has the start of each member's argv.
func (b *trackingBenchmark) useReplicaSet(ctx context.Context, prefixes [][]string, step func(context.Context) error) (err error) {
	b.endpoints, b.servers, b.processes = nil, nil, map[string]*devcluster.Process{}
	ready, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	defer func() {
		// After a kill, the next start would replay the journal and leave that data in the cache.
		stopped, cancel := context.WithTimeout(context.WithoutCancel(ctx), readyTimeout)
		defer cancel()
		var group errgroup.Group
		for _, process := range b.processes {
			if !process.IsRunning() {
				err = errors.Join(err, fmt.Errorf("%s has exited; end of its log:\n%.600s", process.Name, process.ReadLogTail(2)))
			}
			group.Go(func() error { return process.Stop(stopped) })
		}
		err = errors.Join(err, group.Wait())
	}()
	for index, prefix := range prefixes {
		name, address := fmt.Sprint("mongod-", index), fmt.Sprint("127.0.0.1:", b.basePort+index)
		directory := filepath.Join(b.directory, name)
		process := &devcluster.Process{
			Name: name, DataDirectory: directory, LogPath: directory + ".log",
			Argv: slices.Concat(prefix, []string{b.mongodBinary}, mongodb.FormatArguments(address, directory, b.memoryMiB)),
		}
		if err := errors.Join(os.MkdirAll(directory, 0o755), process.Start()); err != nil {
			return err
		}
		b.endpoints, b.processes[address] = append(b.endpoints, address), process
		b.servers = append(b.servers, server{name: name, address: address, rack: name})
	}
	if err := mongodb.PrepareReplicaSet(ready, b.endpoints); err != nil {
		return err
	}
	return step(ctx)
}

// preloadDocuments writes each shipment in one request, unless a marker file shows that an earlier invocation has.
// MongoDB stores a document in one place, however far apart its events arrive.
func (b *trackingBenchmark) preloadDocuments(ctx context.Context) error {
	markerPath, expected := filepath.Join(b.directory, "preloaded"), fmt.Sprint("--shipments ", b.shipmentCount)
	if marker, err := os.ReadFile(markerPath); err == nil && string(marker) != expected {
		return fmt.Errorf("the replica set was preloaded with %s, not with %s", marker, expected)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := b.useLocalCluster(ctx, 0, func(ctx context.Context) error { return b.runPreload(ctx, 2*trackingEventCount, b.clientCount) })
	if err != nil {
		return err
	}
	return os.WriteFile(markerPath, []byte(expected), 0o644)
}
