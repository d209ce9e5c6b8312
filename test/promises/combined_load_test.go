package promises

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// exitNotFound is the documented exit code for a table that does not exist.
const exitNotFound = 3

type adminClient = keelsonv1connect.AdminServiceClient

func (f *fixture) startCombinedLoad(started *load) {
	started.usesBusinessKeys = f.GetStatus().ClusterVersion >= 2
	if f.combined.undoesCommits {
		// A rollback can lose a request to a workflow, and the round waits for its timeout.
		started.maxRequestTimeout = recoveryLimit
	}
	// A restore logs only the larger objects as extents.
	if f.combined.damagedNodeCount > 0 || f.combined.lifecycle == restoresUnderFaults && !f.combined.exceedsMemory {
		started.startColdClients(f.Random.Uint64(), &damageLoad)
	}
	if f.combined.exceedsMemory {
		started.startColdClients(f.Random.Uint64(), &storageLoad)
	}
	if f.combined.splitsAutomatically {
		started.startColdClients(f.Random.Uint64(), &splitLoad)
		f.startAutomaticSplits(started)
	}
	if f.combined.dropsTables {
		random := rand.New(rand.NewPCG(f.Random.Uint64(), 0))
		started.goroutines.Go(func() { f.cycleTables(started, random) })
	}
}

// coldLoad writes incompressible values, so that the nodes flush and merge runs.
type coldLoad struct {
	keyCount, goroutineCount int
	pause                    time.Duration
	// isPreloaded makes a put for each register of each key before the faults start.
	isPreloaded    bool
	drawValueBytes func(*rand.Rand) int
}

var (
	damageLoad = coldLoad{keyCount: 200, goroutineCount: 4, pause: 10 * time.Millisecond, drawValueBytes: func(*rand.Rand) int { return 12 << 10 }}
	// One round of storageLoad stores about 200 MB, in values of 128 bytes to 256 KiB.
	storageLoad = coldLoad{
		keyCount: 900, goroutineCount: 8, pause: 10 * time.Millisecond, isPreloaded: true,
		drawValueBytes: func(random *rand.Rand) int { return 128 << random.IntN(12) },
	}
)

func (c *coldLoad) drawValue(random *rand.Rand, operationID string) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], random.Uint64())
	padding := make([]byte, c.drawValueBytes(random))
	_, _ = rand.NewChaCha8(seed).Read(padding) // It never fails.
	return base64.StdEncoding.AppendEncode([]byte(operationID), padding)
}

func (l *load) startColdClients(seed uint64, cold *coldLoad) {
	var coldKeys []*keyHistory
	for index := range cold.keyCount {
		coldKeys = append(coldKeys, &keyHistory{Table: "default", Key: fmt.Sprint(l.prefix, "cold-", index), IsBulk: true})
	}
	l.record.Keys = append(l.record.Keys, coldKeys...)
	var preloads sync.WaitGroup
	defer preloads.Wait()
	for index := range cold.goroutineCount {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		preloads.Add(1)
		l.goroutines.Go(func() {
			for keyIndex := index; cold.isPreloaded && keyIndex < len(coldKeys); keyIndex += cold.goroutineCount {
				l.preloadKey(random, cold, coldKeys[keyIndex])
			}
			preloads.Done()
			for ; !l.isStopping.Load(); time.Sleep(cold.pause) {
				key := coldKeys[random.IntN(len(coldKeys))]
				created := l.makeOperation(random, key)
				if mutations := created.Request.Mutations; len(mutations) > 0 && mutations[1].Put != nil {
					mutations[1].Put.Value = cold.drawValue(random, created.ID)
				}
				l.runOperation(random, key, created, l.transports)
			}
		})
	}
}

func (l *load) preloadKey(random *rand.Rand, cold *coldLoad, key *keyHistory) {
	const timeout = 5 * time.Second
	for _, register := range registerKeys {
		created := l.newOperation(key, methodWrite)
		created.Request.PartitionKey = key.Key
		created.Request.Mutations = makeMutations(created.ID, mutation{Put: &operand{SortKey: register, Value: cold.drawValue(random, created.ID)}})
		l.addOperation(key, created)
		l.runAttempt(key, created, l.transports[0], timeout)
	}
}

// tryCommand runs the command line. It is goroutine-safe.
func (f *fixture) tryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), recoveryLimit)
	defer cancel()
	return f.RunCommand(ctx, arguments...)
}

// cycleTables creates, uses and drops tables with one name until the load stops.
func (f *fixture) cycleTables(l *load, random *rand.Rand) {
	for nameIndex := 0; !l.isStopping.Load(); time.Sleep(time.Second) {
		table := &tableHistory{Name: fmt.Sprint(l.prefix, "cycled-", nameIndex), DropStart: maxTime, DropEnd: maxTime, Puts: map[string]attempt{}}
		_, err := f.tryCommand("table", "create", table.Name, "--partitions", "2")
		if err == nil {
			l.record.Tables = append(l.record.Tables, table)
			for range 2 + random.IntN(4) {
				l.useTable(table)
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			}
		}
		table.DropStart = readMonotonicClock()
		if isForced := f.dropTable(table.Name); isForced || err != nil {
			// A creation with an unknown outcome may take effect later, and a forced drop may leave a serving quorum.
			nameIndex++
			continue
		}
		table.DropEnd = readMonotonicClock()
		l.useTable(table)
	}
}

// dropTable repeats the drop until it succeeds. It adds --force, as an operator would, if the drop is refused for a minute.
func (f *fixture) dropTable(name string) (isForced bool) {
	const forceDelay = time.Minute
	for start := time.Now(); f.t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
		isForced = time.Since(start) > forceDelay
		_, err := f.tryCommand("table", "drop", name, "--yes", "--force="+strconv.FormatBool(isForced))
		if exit, isExit := errors.AsType[*exec.ExitError](err); err == nil || isExit && exit.ExitCode() == exitNotFound {
			break
		}
		if time.Since(start) > forceDelay+repairTimeout {
			f.t.Errorf("table %s cannot be dropped: %v", name, err)
			break
		}
	}
	return isForced
}

// useTable puts an item and then scans, through all transports at once.
func (l *load) useTable(table *tableHistory) {
	const timeout = time.Second
	var calls sync.WaitGroup
	for _, via := range l.transports {
		execute := func(method string, body request) attempt {
			start := readMonotonicClock()
			response := via.execute(method, body, timeout)
			return attempt{Client: via.name, Start: start, End: readMonotonicClock(), Result: response}
		}
		calls.Go(func() {
			sortKey := fmt.Sprint(l.prefix, l.operationID.Add(1))
			put := execute(methodWrite, request{Table: table.Name, PartitionKey: "key", Mutations: []mutation{{Put: &operand{SortKey: sortKey}}}})
			scan := execute(methodScan, request{Table: table.Name, PartitionKey: "key", Limit: 1000})
			l.mutex.Lock()
			defer l.mutex.Unlock()
			table.Puts[sortKey] = put
			table.Scans = append(table.Scans, scan)
		})
	}
	calls.Wait()
}

// readEveryVoter makes each voter of the default table a primary, and records the digests of its items.
func (f *fixture) readEveryVoter() {
	layout, err := f.client.GetLayout(f.t.Context())
	f.requireNoError(err)
	for _, route := range layout.Routes {
		index := int(route.Index)
		for _, voter := range f.ListVoters(index) {
			if !f.movePrimaryToVoter(index, voter) {
				continue
			}
			for _, key := range f.load.record.Keys {
				if key.Table != "default" || layout.FindPartitionIndex(key.Key) != index {
					continue
				}
				var items []item
				f.WaitUntil(recoveryLimit, "key "+key.Key+" is read", func() (err error) {
					items, err = f.scanItems(key)
					return err
				})
				if key.VoterDigests == nil {
					key.VoterDigests = map[string]uint64{}
				}
				key.VoterDigests[voter.Name] = computeDigest(items)
			}
		}
	}
}

// movePrimaryToVoter returns false if rebalancing has removed the voter.
func (f *fixture) movePrimaryToVoter(index int, voter *harness.Process) (isMoved bool) {
	f.WaitUntil(repairTimeout, fmt.Sprintf("%s is the primary of partition %d", voter, index), func() error {
		_, err := harness.TryAdmin(f.Cluster, adminClient.MovePrimary, &keelsonv1.MovePrimaryRequest{Partition: uint32(index), Node: voter.Name})
		isMoved = err == nil
		if isMoved || !slices.Contains(f.ListVoters(index), voter) {
			return nil
		}
		return err
	})
	return isMoved
}
