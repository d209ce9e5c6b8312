// Package format_test checks that this release reads the data directories that earlier ones wrote.
//
// Each testdata/v*.zip holds the directories of one manager member and one node. When a release changes a format, add
// its archive with "go test ./test/compatibility/format -write-fixture", and keep the earlier ones.
package format_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	// itemCount items fill several checkpoints, so that some are only in the engine's files and some only in the WAL.
	itemCount = 150
	// basePort is fixed, because a manager member's address is part of its identity.
	basePort = 9740
)

var writesFixture = flag.Bool("write-fixture", false, "write the archive of the present format version")

func TestMain(m *testing.M) { harness.Main(m) }

// runCluster starts the cluster in directory, calls use, and kills the cluster.
func runCluster(t *testing.T, directory string, use func(ctx context.Context, store *client.Client)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := devcluster.Start(devcluster.Options{
		Shape:  devcluster.Shape{ManagerCount: 1, NodeCount: 1, WorkerCount: 1, PartitionCount: 2, ReplicaCount: 1, BasePort: basePort},
		Binary: harness.GetBinary(), Directory: directory,
		Configure: func(spec *devcluster.Spec) {
			if spec.Role == devcluster.RoleNode {
				spec.Flags = append(spec.Flags, "--log-retention", "1MiB")
			}
		},
	})
	testutil.RequireNoError(t, err)
	defer cluster.Close()
	testutil.RequireNoError(t, cluster.WaitReady(ctx))
	store, err := client.New(cluster.ListEndpoints())
	testutil.RequireNoError(t, err)
	defer store.Close()
	use(ctx, store)
}

func makeItem(index int) (partitionKey, sortKey string, value []byte) {
	return fmt.Sprint("key-", index%10), fmt.Sprint("item-", index), fmt.Append(nil, "value-", index)
}

func chargeShipment(ctx context.Context, t *testing.T, store *client.Client) []byte {
	result, err := store.Call(ctx, client.Message{Type: "shipment", ID: "fixture", Method: "charge", Input: []byte(`{"cents":500}`)})
	testutil.RequireNoError(t, err)
	return result.Output
}

func writeFixture(t *testing.T) {
	directory := t.TempDir()
	runCluster(t, directory, func(ctx context.Context, store *client.Client) {
		chargeShipment(ctx, t, store)
		for index := range itemCount {
			partitionKey, sortKey, value := makeItem(index)
			_, err := store.Put(ctx, partitionKey, sortKey, value)
			testutil.RequireNoError(t, err)
		}
	})
	for _, pattern := range []string{"*.log", "*.jsonl", "*/BALLAST-*", "*/*/wal/*.spare"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			err = errors.Join(err, os.Remove(path))
		}
		testutil.RequireNoError(t, err)
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	testutil.RequireNoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close()))
	testutil.RequireNoError(t, os.WriteFile(fmt.Sprintf("testdata/v%d.zip", id.NewestClusterVersion), archive.Bytes(), 0o600))
}

func TestEveryFormatVersionIsReadable(t *testing.T) {
	if *writesFixture {
		writeFixture(t)
	}
	for version := id.ClusterVersion4; version <= id.ClusterVersion4; version++ {
		archive, err := zip.OpenReader(fmt.Sprintf("testdata/v%d.zip", version))
		testutil.RequireNoError(t, err)
		directory := t.TempDir()
		testutil.RequireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
		runCluster(t, directory, func(ctx context.Context, store *client.Client) {
			for index := range itemCount {
				partitionKey, sortKey, expected := makeItem(index)
				if item, err := store.Get(ctx, partitionKey, sortKey); err != nil || !bytes.Equal(item.Value, expected) {
					t.Fatalf("version %d: item %d is %q with error %v, expected %q", version, index, item.Value, err, expected)
				}
			}
			if output, expected := chargeShipment(ctx, t, store), `"billed_cents":1000`; !bytes.Contains(output, []byte(expected)) {
				t.Fatalf("version %d: the second charge returned %s, expected %s", version, output, expected)
			}
		})
	}
}
