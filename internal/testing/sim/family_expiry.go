package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The expiry family writes items with a time to live, and purges keys (family_purge.go). It checks against the true time
// that no item expires early or late, and that neither an item that a read has missed nor an older value returns.
var _ = registerFamily(family{name: "expiry", setUp: setUpExpiry, faults: []fault{{"key purged", 1, injectPurge}}})

// expiryTolerance applies while every clock is right.
const expiryTolerance = 10 * time.Millisecond

var expiringSortKeys = []string{"a", "b", "c"}

type expiryState struct {
	// erasureDelay is 0 for the default of a server.
	erasureDelay time.Duration
	accesses     []itemAccess
}

// itemAccess is a put that may have been applied, or a successful read.
type itemAccess struct {
	partitionKey, sortKey string
	isPut                 bool
	start, end            time.Duration
	// version is 0 if a read has found no item, or the outcome of a put is unknown.
	version uint64
	// trueTime is the earliest expiry time of a put, and the end of a read.
	trueTime id.Time
	// offsets covers the nodes' clocks at start and at end.
	offsets clockOffsets
}

func (w *world) getErasureDelay() time.Duration {
	return cmp.Or(getState[expiryState](w).erasureDelay, time.Hour)
}

func setUpExpiry(w *world) {
	state := getState[expiryState](w)
	w.hooks.onFinalCheck.subscribe(state.checkReads)
	if slices.Contains(w.selection.Focus, "expiry") || w.isSelected("expiry") && w.drawChance(0.4) {
		state.erasureDelay = chooseValue(w.random, 0, time.Second, 4*time.Second)
		w.hooks.onFaultsStart.subscribe(state.runLoad)
	}
}

func (e *expiryState) runLoad(w *world) {
	if !w.injector.isEnabled {
		return
	}
	w.runAfter(w.drawDelay(40*time.Millisecond), func() { e.runLoad(w) })
	if len(w.oracle.partitions) == 0 {
		return
	}
	partitionKey, sortKey := fmt.Sprint("expiring-", w.random.IntN(activeKeyCount)), chooseValue(w.random, expiringSortKeys...)
	if w.drawChance(0.3) {
		e.startPut(w, partitionKey, sortKey, chooseValue(w.random, w.drawTailDelay(2*time.Second), w.drawDelay(200*time.Millisecond), canaryDelay), func(bool) {})
	} else {
		e.startRead(w, partitionKey, chooseValue(w.random, []string{sortKey}, expiringSortKeys), func(bool) {})
	}
}

func (e *expiryState) startPut(w *world, partitionKey, sortKey string, ttl time.Duration, done func(succeeded bool)) {
	access := itemAccess{partitionKey: partitionKey, sortKey: sortKey, isPut: true, start: w.now, offsets: w.measureClockOffsets()}
	access.trueTime = w.getTrueTime() + clustertime.ConvertDuration(ttl)
	put := &keelsonv1.Put{SortKey: sortKey, Value: fmt.Append(nil, ttl), Ttl: durationpb.New(ttl)}
	write := &keelsonv1.WriteRequest{PartitionKey: partitionKey, Mutations: []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: put}}}}
	w.callKey(partitionKey, &wire.Request{Write: write}, func(response *wire.Response, isUncertain bool) {
		access.offsets = access.offsets.mergeOffsets(w.measureClockOffsets())
		if access.end, access.version = w.now, response.GetWrite().GetVersion(); access.version != 0 || isUncertain {
			e.accesses = append(e.accesses, access)
		}
		done(access.version != 0)
	})
}

// startRead gets one sort key, or scans all.
func (e *expiryState) startRead(w *world, partitionKey string, sortKeys []string, done func(succeeded bool)) {
	request, start := &wire.Request{Scan: &keelsonv1.ScanRequest{PartitionKey: partitionKey}}, w.now
	trueStart, offsets := w.getTrueTime(), w.measureClockOffsets()
	if len(sortKeys) == 1 {
		request = &wire.Request{Get: &keelsonv1.GetRequest{PartitionKey: partitionKey, SortKey: sortKeys[0]}}
	}
	w.callKey(partitionKey, request, func(response *wire.Response, _ bool) {
		if !isSuccess(response) {
			done(false)
			return
		}
		offsets = offsets.mergeOffsets(w.measureClockOffsets())
		versions := map[string]uint64{}
		for _, item := range append(response.Scan.GetItems(), response.Get.GetItem()) {
			versions[item.GetSortKey()] = item.GetVersion()
			if item != nil {
				checkExpireTime(w, item, trueStart)
			}
		}
		for _, sortKey := range sortKeys {
			e.accesses = append(e.accesses, itemAccess{
				partitionKey: partitionKey, sortKey: sortKey, start: start, end: w.now, version: versions[sortKey], trueTime: w.getTrueTime(),
				offsets: offsets,
			})
		}
		done(true)
	})
}

// checkExpireTime checks an item that a read has returned. Its value is its time to live.
func checkExpireTime(w *world, item *keelsonv1.Item, readStart id.Time) {
	clocks, expireTime := getState[clockFaults](w), id.Time(item.ExpireTime.AsTime().UnixMicro())
	if lateness := convertTime(readStart - expireTime); lateness > clustertime.StepThreshold && !clocks.hasWrongClock {
		w.reportViolation("item expired late: a read has returned {%v} %v after its expiry time", item, lateness)
	}
	ttl, err := time.ParseDuration(string(item.Value))
	excess := convertTime(expireTime-w.getTrueTime()) - ttl
	if err != nil || excess > expiryTolerance && !clocks.hasWrongClock || excess > canaryTolerance && clocks.hasCorrectMajority() {
		w.reportViolation("time to live extended: {%v} has gained at least %v", item, excess)
	}
}

func isSuccess(response *wire.Response) bool {
	return response != nil && response.Code == wire.Code_CODE_OK
}

func (w *world) callKey(partitionKey string, request *wire.Request, finish func(response *wire.Response, isUncertain bool)) {
	request.Partition = uint64(w.findPartition(partitionKey))
	chooseValue(w.random, w.clients...).startCall(request, operationTimeout, finish)
}

func (e *expiryState) checkReads(w *world) {
	for _, read := range e.accesses {
		if !read.isPut && !w.historyOracle.isTouchedByLoss(read.partitionKey, 0) {
			checkExpiringRead(w, read, slices.DeleteFunc(slices.Clone(e.accesses), func(other itemAccess) bool {
				return other.partitionKey != read.partitionKey || other.sortKey != read.sortKey || other.start > read.end
			}))
		}
	}
}

// findKnownVersion returns the highest version that an access has returned before a time.
func findKnownVersion(accesses []itemAccess, before time.Duration) (version uint64) {
	for _, access := range accesses {
		if access.end < before {
			version = max(version, access.version)
		}
	}
	return version
}

// mayRestoreItem reports whether the item that miss has not found may have been only hidden, and the time has gone back
// since. That equals the correction of clocks that were ahead at a reboot.
func mayRestoreItem(miss, read itemAccess) bool {
	const minStep = clustertime.StepThreshold / 2
	return miss.offsets.hasUnsettledOutage && convertTime(miss.offsets.maxExpiry-read.offsets.minExpiry) > minStep
}

// computeEarlyTolerance returns by how much read may miss the item of put early. Unless wrong clocks can delete it, only the
// errors of the time during the two accesses count. A put with an unknown outcome can be applied after its end.
func computeEarlyTolerance(w *world, put, read itemAccess) id.Time {
	clocks, tolerance := getState[clockFaults](w), time.Duration(0)
	if clocks.hasWrongClock {
		tolerance = clocks.getTolerance()
	}
	if put.version != 0 && !clocks.mayDeleteEarly(w) {
		timeError := max(read.offsets.maxExpiry, 0) - put.offsets.minLifetimeStart
		tolerance = min(tolerance, canaryTolerance+convertTime(max(timeError, 0)))
	}
	return clustertime.ConvertDuration(expiryTolerance + tolerance)
}

// checkExpiringRead takes the accesses of the same item that began before the end of read.
func checkExpiringRead(w *world, read itemAccess, accesses []itemAccess) {
	knownVersion := findKnownVersion(accesses, read.start)
	if read.version != 0 {
		if read.version < knownVersion || slices.ContainsFunc(accesses, func(earlier itemAccess) bool {
			return !earlier.isPut && earlier.version == 0 && earlier.end < read.start && read.version <= findKnownVersion(accesses, earlier.start) &&
				!mayRestoreItem(earlier, read)
		}) {
			w.reportViolation("expired item returned: %+v follows a newer version, or a read that has missed this one", read)
		}
		return
	}
	if knownVersion == 0 {
		return
	}
	w.counters["path: read of an expired item"]++
	if !slices.ContainsFunc(accesses, func(put itemAccess) bool {
		return put.isPut && (put.version == 0 || put.version >= knownVersion) && put.trueTime <= read.trueTime+computeEarlyTolerance(w, put, read)
	}) {
		w.reportViolation("item expired early: %+v has missed version %d", read, knownVersion)
	}
}
