package backup_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// steppedClaim is a ClaimVersionEpoch whose writes the test executes.
type steppedClaim struct {
	// writes is closed once epoch and err are set.
	writes chan func()
	epoch  uint32
	err    error
}

func startSteppedClaim(t *testing.T, server *s3Mock, generation id.Generation) *steppedClaim {
	claim := &steppedClaim{writes: make(chan func())}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			server.ServeHTTP(writer, request)
			return
		}
		executed := make(chan struct{})
		claim.writes <- func() {
			server.ServeHTTP(writer, request)
			close(executed)
		}
		<-executed
	}))
	t.Cleanup(proxy.Close)
	url := strings.Replace(server.makeURL("repository"), server.endpoint, proxy.URL, 1)
	opened, err := repository.Open(t.Context(), &keelsonv1.BackupLocation{Url: url}, false)
	testutil.RequireNoError(t, err)
	go func() {
		defer close(claim.writes)
		claim.epoch, claim.err = opened.ClaimVersionEpoch(t.Context(), &wire.BackupManifest{BackupId: "backup"}, generation, 0)
	}()
	return claim
}

// In each round both restores send one write, and the one that came second in the previous round comes first.
func TestRestoresInLockstepClaimDisjointVersions(t *testing.T) {
	t.Parallel()
	const blockSize = 64
	firstGeneration := id.Generation(0).MakeNext(1)
	// A restore needs 3 blocks in the first generation, and 4 in the second.
	for generation, maxBlock := range map[id.Generation]uint32{firstGeneration: 3, firstGeneration.MakeNext(1): 4} {
		server := startS3Mock(t)
		claims := []*steppedClaim{startSteppedClaim(t, server, firstGeneration), startSteppedClaim(t, server, generation)}
		for order, hasWrite := slices.Clone(claims), true; hasWrite; slices.Reverse(order) {
			hasWrite = false
			for _, write := range []func(){<-order[0].writes, <-order[1].writes} {
				if write != nil {
					hasWrite = true
					write()
				}
			}
		}
		testutil.RequireNoError(t, claims[0].err)
		testutil.RequireNoError(t, claims[1].err)
		first, second := claims[0].epoch/blockSize, claims[1].epoch/blockSize
		if isDisjoint := first+3 <= second || second+maxBlock <= first; !isDisjoint || max(first, second) > maxBlock {
			t.Fatalf("the claims start at blocks %d and %d, expected disjoint ranges that start at or below %d", first, second, maxBlock)
		}
	}
}

func TestRestoresFromTwoURLsIssueRisingVersions(t *testing.T) {
	t.Parallel()
	urls, c := []string{openDirectory(t).url, openDirectory(t).url}, startCluster(t, 1, 3)
	for _, url := range urls {
		c.createBackup(url)
	}
	putItem := func(table string) uint64 {
		version, err := c.newTableClient(table).Put(t.Context(), "key", "", nil)
		testutil.RequireNoError(t, err)
		return version >> partition.VersionIndexBits
	}
	epochs := []uint64{putItem("default")}
	for _, url := range urls {
		c.dropDefaultTable()
		c.requireSuccess("backup", "restore", url)
		epochs = append(epochs, putItem("default"))
	}
	runConcurrently(t, 4, func(index int) error {
		_, err := c.runCommand("backup", "restore", urls[index%2], "--table", fmt.Sprint("copy-", index))
		return err
	})
	for index := range 4 {
		epochs = append(epochs, putItem(fmt.Sprint("copy-", index)))
	}
	slices.Sort(epochs[3:])
	if !slices.IsSorted(epochs) || len(slices.Compact(slices.Clone(epochs))) != len(epochs) {
		t.Fatalf("the original and its restores have the version epochs %v, expected rising ones", epochs)
	}
}

// The manager is rebuilt after the command has read its horizon.
func TestRestoreThatSpansRebuildClaimsVersionsOnce(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/pins/") {
			isBlocked.Store(true)
			<-blocking.Done()
		}
		return s3Error{}
	})
	result := make(chan error, 1)
	go func() {
		_, err := c.runCommand("backup", "restore", url, "--table", "restored")
		result <- err
	}()
	testutil.WaitUntil(t, timeout, "the restore writes its pin", isBlocked.Load)
	manager := c.ListManagers()[0]
	c.Kill(manager)
	c.WipeData(manager)
	c.StartProcesses(manager)
	c.WaitUntil(timeout, "the manager is rebuilt", func() error {
		_, err := c.runCommand("manager", "rebuild", "--yes")
		return err
	})
	stopBlocking()
	if err := <-result; err == nil || !strings.Contains(err.Error(), "may have taken effect") {
		t.Fatalf("the restore returned %v, expected an unknown outcome", err)
	}
	// An attempt that the rebuild has outlasted may have been repeated.
	if pins := server.listKeys("repository/pins/"); len(pins) > 8 {
		t.Fatalf("one command has left the pins %v", pins)
	}
	c.requireSuccess("backup", "restore", url, "--table", "restored")
}

// The first attempt's pin is copied to another version epoch, as if an earlier attempt's node had crashed after that write.
func TestCompleteRestoreLeavesNoPinOfEarlierAttempt(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	var isCopied atomic.Bool
	server.setHook(func(_, _ string) s3Error {
		if pins := server.listKeys("repository/pins/"); len(pins) > 0 && isCopied.CompareAndSwap(false, true) {
			server.putObject(pins[0]+"0", server.getObject(pins[0]), true)
		}
		return s3Error{}
	})
	c.requireSuccess("backup", "restore", url, "--table", "restored")
	testutil.RequireValue(t, "whether a pin was copied", isCopied.Load(), true)
	testutil.RequireValue(t, "the pins", strings.Join(server.listKeys("repository/pins/"), " "), "")
}
