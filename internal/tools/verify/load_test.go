package verify

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// defect is a bug of memoryStore that affects a small share of the operations.
type defect string

const (
	defectNone            defect = "none"
	defectLostWrite       defect = "acknowledges a write without applying it"
	defectDoubleWrite     defect = "applies a write twice"
	defectPartialWrite    defect = "applies only the first mutation"
	defectIgnoreCondition defect = "ignores conditions"
	defectNoDeduplication defect = "ignores request IDs"
)

// memoryStore is a reference implementation of the item API that loses a fifth of its requests and responses.
type memoryStore struct {
	Client
	defect defect

	mutex   sync.Mutex
	random  *rand.Rand
	version uint64
	items   map[string]map[string]*keelsonv1.Item
	// results is keyed by partition key and request ID. A nil response is a failed condition.
	results map[[2]string]*keelsonv1.WriteResponse
}

var errUnavailable = connect.NewWireError(connect.CodeUnavailable, errors.New("message lost"))

func (s *memoryStore) hasDefect(defect defect) bool {
	return s.defect == defect && s.random.IntN(10) == 0
}

func (s *memoryStore) Get(_ context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &keelsonv1.GetResponse{Item: s.items[request.PartitionKey][request.SortKey]}, nil
}

func (s *memoryStore) Scan(_ context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	items, response := s.items[request.PartitionKey], &keelsonv1.ScanResponse{}
	for _, sortKey := range slices.Sorted(maps.Keys(items)) {
		if sortKey >= request.StartKey && (request.EndKey == "" || sortKey < request.EndKey) {
			response.Items = append(response.Items, items[sortKey])
		}
	}
	if request.Reverse {
		slices.Reverse(response.Items)
	}
	if len(response.Items) > int(request.Limit) {
		response.Items, response.NextPageToken = response.Items[:request.Limit], "next"
	}
	return response, nil
}

func (s *memoryStore) Write(_ context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.random.IntN(10) == 0 {
		return nil, errUnavailable
	}
	resultKey := [2]string{request.PartitionKey, request.RequestId}
	response, isRepeated := s.results[resultKey]
	if !isRepeated || request.RequestId == "" || s.defect == defectNoDeduplication {
		if response = s.applyWrite(request); s.hasDefect(defectDoubleWrite) {
			s.applyWrite(request)
		}
		s.results[resultKey] = response
	}
	switch {
	case s.random.IntN(10) == 0:
		return nil, errUnavailable
	case response == nil:
		return nil, connect.NewWireError(connect.CodeFailedPrecondition, errors.New("condition failed"))
	}
	return response, nil
}

func (s *memoryStore) applyWrite(request *keelsonv1.WriteRequest) *keelsonv1.WriteResponse {
	items := map[string]*keelsonv1.Item{}
	maps.Copy(items, s.items[request.PartitionKey])
	for _, condition := range request.Conditions {
		if items[condition.SortKey].GetVersion() != condition.Version && !s.hasDefect(defectIgnoreCondition) {
			return nil
		}
	}
	s.version++
	response := &keelsonv1.WriteResponse{Version: s.version}
	for _, mutation := range request.Mutations {
		if put := mutation.GetPut(); put != nil {
			items[put.SortKey] = &keelsonv1.Item{SortKey: put.SortKey, Value: put.Value, Version: s.version}
		} else if increment := mutation.GetIncrement(); increment != nil {
			counter, _ := strconv.ParseInt(string(items[increment.SortKey].GetValue()), 10, 64)
			counter += increment.Delta
			response.Counters = append(response.Counters, counter)
			items[increment.SortKey] = &keelsonv1.Item{SortKey: increment.SortKey, Value: strconv.AppendInt(nil, counter, 10), Version: s.version}
		} else {
			delete(items, mutation.GetDelete().SortKey)
		}
		if s.hasDefect(defectPartialWrite) {
			break
		}
	}
	if !s.hasDefect(defectLostWrite) {
		s.items[request.PartitionKey] = items
	}
	return response
}

func TestLoadDetectsExactlyTheDefectiveStores(t *testing.T) {
	const operationCount = 3000
	for _, defect := range []defect{
		defectNone, defectLostWrite, defectDoubleWrite, defectPartialWrite, defectIgnoreCondition, defectNoDeduplication,
	} {
		t.Run(string(defect), func(t *testing.T) {
			store := &memoryStore{
				defect: defect, random: rand.New(rand.NewPCG(1, 1)),
				items: map[string]map[string]*keelsonv1.Item{}, results: map[[2]string]*keelsonv1.WriteResponse{},
			}
			load := StartLoad([]Client{store}, Table{ID: 1, Leaves: layout.NewLeaves(layout.New(2))}, Options{KeyCount: 4, Rate: 20000})
			for len(load.ListOperations(0)) < operationCount {
				time.Sleep(10 * time.Millisecond)
			}
			history, err := load.Finish(t.Context())
			report := checker.Check(history, checker.Options{})
			if err = errors.Join(err, report.Err()); (err == nil) != (defect == defectNone) {
				t.Fatalf("the check returned %v for %v", err, report)
			}
			if slices.ContainsFunc(report.Violations, func(v checker.Violation) bool { return v.Property == checker.PropertyTimeout }) {
				t.Fatal(err)
			}
		})
	}
}

func TestReadPrimariesSkipsOtherAndIncompleteLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node-1.log")
	log := `not JSON
{"msg":"primary started","partition":"00000000ab/3","number":"1f.7","voters":["b","a"]}
{"msg":"primary started","partit`
	if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	primaries, err := ReadPrimaries(path)
	expected := []checker.Primary{{
		Partition: id.MakePartition(0xab, 3), Number: id.MakeNumber(0x1f, 7), Node: id.HashNodeName("node-1"),
		Voters: []string{`"a"`, `"b"`}, Started: true,
	}}
	if err != nil || !reflect.DeepEqual(primaries, expected) {
		t.Fatalf("got %+v and error %v, expected %+v", primaries, err, expected)
	}
}
