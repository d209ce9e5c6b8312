package checker

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

func makePut(sortKey, value string) Mutation {
	return Mutation{Action: ActionPut, SortKey: sortKey, Value: value}
}

func makeIncrement(delta int64) Mutation {
	return Mutation{Action: ActionIncrement, SortKey: "n", Delta: delta}
}

// makeWrite returns an acknowledged write, or one with an unknown outcome if version is 0.
func makeWrite(start, end time.Duration, version uint64, mutations ...Mutation) Operation {
	outcome := OutcomeOK
	if version == 0 {
		outcome = OutcomeUnknown
	}
	return Operation{Kind: KindWrite, Key: "k", Partition: 1, Start: start, End: end, Outcome: outcome, Version: version, Mutations: mutations}
}

func makeGet(start, end time.Duration, sortKey string, items ...Item) Operation {
	return Operation{Kind: KindGet, Key: "k", Partition: 1, Start: start, End: end, Outcome: OutcomeOK, SortKey: sortKey, Items: items}
}

func makeScan(start, end time.Duration, scan Scan, items ...Item) Operation {
	return Operation{Kind: KindScan, Key: "k", Partition: 1, Start: start, End: end, Outcome: OutcomeOK, Scan: &scan, Items: items}
}

func modifyOperation(operation Operation, modify func(*Operation)) Operation {
	modify(&operation)
	return operation
}

func markFinal(operation Operation) Operation {
	return modifyOperation(operation, func(o *Operation) { o.Final = true })
}

func moveToOtherKey(operation Operation) Operation {
	return modifyOperation(operation, func(o *Operation) { o.Key = "other" })
}

func addCondition(operation Operation, version uint64, outcome Outcome) Operation {
	return modifyOperation(operation, func(o *Operation) { o.Conditions, o.Outcome = []Condition{{"a", version}}, outcome })
}

func addCounter(operation Operation, counter int64) Operation {
	return modifyOperation(operation, func(o *Operation) { o.Counters = []int64{counter} })
}

// requireProperty requires a violation of expected, or no violation if expected is empty.
func requireProperty(t *testing.T, report *Report, expected Property) {
	t.Helper()
	isFound := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Property == expected })
	if isFound != (expected != "") || (expected == "" && report.Err() != nil) {
		t.Fatalf("expected a violation of %q, got: %v", expected, report.Err())
	}
}

var (
	putX, putY = makeWrite(1, 2, 5, makePut("a", "x")), makeWrite(3, 4, 6, makePut("a", "y"))
	itemX      = Item{"a", "x", 5}
	itemY      = Item{"a", "y", 6}
	putBoth    = makeWrite(1, 9, 5, makePut("a", "x"), makePut("b", "x"))
	itemB      = Item{"b", "x", 5}
	unknownPut = makeWrite(3, 4, 0, makePut("a", "y"))
	deleteA    = Mutation{Action: ActionDelete, SortKey: "a"}
)

var itemCases = []struct {
	name       string
	expected   Property
	operations []Operation
}{
	{"concurrent read sees the old value", "", []Operation{putX, putY, makeGet(3, 5, "a", itemX)}},
	{"stale read", PropertyLinearizability, []Operation{putX, putY, makeGet(5, 6, "a", itemX)}},
	{"acknowledged key is not found", PropertyLinearizability, []Operation{putX, makeGet(3, 4, "a")}},
	{"wrong version", PropertyLinearizability, []Operation{putX, makeGet(3, 4, "a", Item{"a", "x", 4})}},
	{"version falls", PropertyLinearizability, []Operation{putX, makeWrite(3, 4, 4, makePut("b", "y"))}},
	{"version repeats", PropertyLinearizability, []Operation{putX, makeWrite(1, 2, 5, makePut("b", "y"))}},
	{"deleted item returns", PropertyLinearizability, []Operation{putX, makeWrite(3, 4, 6, deleteA), makeGet(5, 6, "a", itemX)}},
	{"unknown write is applied late", "", []Operation{putX, unknownPut, makeGet(5, 6, "a", itemX), makeGet(7, 8, "a", itemY)}},
	{"unknown write is reverted", PropertyLinearizability, []Operation{putX, unknownPut, makeGet(5, 6, "a", itemY), makeGet(7, 8, "a", itemX)}},
	{"unknown write is applied twice", PropertyLinearizability, []Operation{unknownPut, makeGet(5, 6, "a", itemY), makeGet(7, 8, "a", Item{"a", "y", 7})}},
	{"unknown write is read before its start", PropertyLinearizability, []Operation{makeGet(1, 2, "a", itemY), unknownPut}},
	{"unread unknown write fails a condition", "", []Operation{putX, unknownPut, addCondition(makeWrite(5, 6, 0, deleteA), 5, OutcomeConditionFailed)}},
	{"refused write is visible", PropertyLinearizability, []Operation{addCondition(putY, 0, OutcomeNotApplied), makeGet(5, 6, "a", itemY)}},
	{"true condition holds", "", []Operation{putX, addCondition(putY, 5, OutcomeOK)}},
	{"false condition holds", PropertyLinearizability, []Operation{putX, addCondition(putY, 0, OutcomeOK)}},
	{"true condition fails", PropertyLinearizability, []Operation{putX, addCondition(putY, 5, OutcomeConditionFailed)}},
	{"unknown increment is applied", "", []Operation{makeWrite(1, 2, 0, makeIncrement(2)), addCounter(makeWrite(3, 4, 6, makeIncrement(1)), 3)}},
	{"unknown increment is applied twice", PropertyLinearizability, []Operation{
		makeWrite(1, 2, 0, makeIncrement(2)), addCounter(makeWrite(3, 4, 6, makeIncrement(1)), 5),
	}},
	{"increment is lost", PropertyLinearizability, []Operation{
		addCounter(makeWrite(1, 4, 5, makeIncrement(1)), 1), addCounter(makeWrite(1, 4, 6, makeIncrement(1)), 1),
	}},
	{"scan sees a whole write", "", []Operation{putBoth, makeScan(2, 3, Scan{}), makeScan(4, 5, Scan{Reverse: true}, itemB, itemX)}},
	{"scan sees half a write", PropertyLinearizability, []Operation{putBoth, makeScan(2, 3, Scan{}, itemX)}},
	{"gets see half a write", PropertyLinearizability, []Operation{putBoth, makeGet(2, 3, "a", itemX), makeGet(4, 5, "b")}},
	{"scan has the wrong order", PropertyLinearizability, []Operation{putBoth, makeScan(2, 3, Scan{}, itemB, itemX)}},
	{"scan includes its end key", PropertyLinearizability, []Operation{putBoth, makeScan(2, 3, Scan{EndKey: "b"}, itemX, itemB)}},
	{"scan exceeds its limit", PropertyLinearizability, []Operation{putBoth, makeScan(2, 3, Scan{Limit: 1}, itemX, itemB)}},
	{"later write on another key has a lower version", PropertyPartitionOrder, []Operation{
		putX, moveToOtherKey(makeWrite(3, 4, 4, makePut("a", "y"))),
	}},
	{"read misses a write below a returned version", PropertyPartitionOrder, []Operation{
		putBoth, moveToOtherKey(putY), makeGet(5, 6, "a"),
	}},
	{"versions of different clocks are not compared", "", []Operation{
		putX, modifyOperation(moveToOtherKey(makeWrite(3, 4, 4, makePut("a", "y"))), func(o *Operation) { o.Clock = "other" }),
	}},
	{"key has two clocks", PropertyWellFormed, []Operation{putX, modifyOperation(putY, func(o *Operation) { o.Clock = "other" })}},
	{"final scan misses a write", PropertyDurability, []Operation{putX, putY, markFinal(makeScan(5, 6, Scan{}, itemX))}},
	{"final scan misses a deleted item", "", []Operation{putX, makeWrite(3, 4, 0, deleteA), markFinal(makeScan(5, 6, Scan{}))}},
}

func TestItemHistories(t *testing.T) {
	for _, testCase := range itemCases {
		t.Run(testCase.name, func(t *testing.T) {
			requireProperty(t, Check(&History{Operations: testCase.operations}, Options{AllowMissingFinalReads: true}), testCase.expected)
		})
	}
}

func TestMissingFinalReadIsViolation(t *testing.T) {
	requireProperty(t, Check(&History{Operations: []Operation{putX}}, Options{}), PropertyDurability)
}

func TestTimeoutIsViolation(t *testing.T) {
	// No subset of the even increments explains an odd counter, and there are 2^40 subsets.
	operations := []Operation{makeGet(3, 4, "n", Item{"n", "1", 5})}
	for index := range 40 {
		operations = append(operations, makeWrite(1, 2, 0, makeIncrement(2<<index)))
	}
	options := Options{AllowMissingFinalReads: true, KeyTimeout: 50 * time.Millisecond}
	requireProperty(t, Check(&History{Operations: operations}, options), PropertyTimeout)
}

func TestMarkersResolveUnknownWrites(t *testing.T) {
	var operations []Operation
	var items []Item
	for index := range 200 {
		marker := "m" + strconv.Itoa(1000+index)
		operations = append(operations, makeWrite(1, 2, 0, makeIncrement(1), makePut(marker, "x")))
		if index%2 == 0 {
			items = append(items, Item{marker, "x", uint64(1000 - index)})
		}
	}
	operations = append(operations, markFinal(makeScan(3, 4, Scan{}, append(items, Item{"n", "100", 1000})...)))
	requireProperty(t, Check(&History{Operations: operations}, Options{}), "")
}

func TestViolationNamesOperationAndWritesPicture(t *testing.T) {
	const markup = "<script>alert(1)</script>"
	history := &History{Operations: []Operation{putX, makeWrite(3, 4, 6, makePut("a", markup)), makeGet(5, 6, "a", itemX)}}
	violation := Check(history, Options{AllowMissingFinalReads: true, PictureDirectory: t.TempDir()}).Violations[0]
	if !strings.Contains(violation.Message, `get("a")`) {
		t.Errorf("message %q does not name the stale read", violation.Message)
	}
	picture, err := os.ReadFile(violation.Picture)
	if err != nil || !strings.Contains(string(picture), "alert(1)") || strings.Contains(string(picture), markup) {
		t.Errorf("picture %q does not hold the escaped value: %v", violation.Picture, err)
	}
}

func TestPrimaries(t *testing.T) {
	first := Primary{Partition: 1, Number: 2, Node: 3, Voters: []string{"a", "b"}, Started: true}
	for name, testCase := range map[string]struct {
		expected Property
		second   Primary
	}{
		"routing agrees":   {"", Primary{Partition: 1, Number: 2, Node: 3}},
		"new number":       {"", Primary{Partition: 1, Number: 3, Node: 4, Started: true}},
		"two primaries":    {PropertyOnePrimary, Primary{Partition: 1, Number: 2, Node: 4}},
		"two member lists": {PropertyOnePrimary, Primary{Partition: 1, Number: 2, Node: 3, Voters: []string{"a", "c"}}},
		"two starts":       {PropertyOnePrimary, first},
	} {
		t.Run(name, func(t *testing.T) {
			requireProperty(t, Check(&History{Primaries: []Primary{first, testCase.second}}, Options{}), testCase.expected)
		})
	}
}

func TestLoadMergesSavedHistories(t *testing.T) {
	first := &History{Operations: []Operation{putX, makeScan(3, 4, Scan{Limit: 1}, itemX)}, Primaries: []Primary{{Node: 1 << 63}}}
	second := &History{Operations: []Operation{makeCall(1, 2, Step{Number: 1})}, Deliveries: []Delivery{{"key", "w", 5}}}
	paths := []string{filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")}
	for index, history := range []*History{first, second} {
		if err := history.Save(paths[index]); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := Load(paths...)
	if first.Merge(second); err != nil || !reflect.DeepEqual(loaded, first) {
		t.Fatalf("loaded %+v with error %v, expected %+v", loaded, err, first)
	}
	if err := os.Truncate(paths[0], 60); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(paths[0]); err == nil {
		t.Fatal("Load accepted a truncated file")
	}
}

// BenchmarkHourOfLoad checks one hour at 2,000 operations per second, with 8 concurrent operations on each key.
func BenchmarkHourOfLoad(b *testing.B) {
	const keyCount, operationsPerKey = 18000, 400
	history := &History{}
	for keyIndex := range keyCount {
		var items []Item
		for index := keyIndex * operationsPerKey; len(items) < operationsPerKey/2; index += 2 {
			now, item := time.Duration(index), Item{strconv.Itoa(1e8 + index), "x", uint64(index + 1)}
			write := addCounter(makeWrite(now-4, now+4, item.Version, makePut(item.SortKey, "x"), makeIncrement(1)), int64(len(items)+1))
			if index%100 == 0 {
				write.Outcome, write.Version, write.Counters = OutcomeUnknown, 0, nil
			}
			items = append(items, item)
			history.Operations = append(history.Operations, write, makeGet(now-3, now+5, item.SortKey, item))
		}
		last := items[len(items)-1].Version
		items = append(items, Item{"n", strconv.Itoa(len(items)), last})
		history.Operations = append(history.Operations, markFinal(makeScan(1e9, 1e9, Scan{}, items...)))
		for index := len(history.Operations) - operationsPerKey - 1; index < len(history.Operations); index++ {
			history.Operations[index].Key = strconv.Itoa(keyIndex)
		}
	}
	for b.Loop() {
		if err := Check(history, Options{}).Err(); err != nil {
			b.Fatal(err)
		}
	}
}
