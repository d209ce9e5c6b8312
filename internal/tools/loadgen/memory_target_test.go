package loadgen

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

// memoryTarget is a linearizable store. Its zero value is correct, and each defect field breaks one guarantee.
type memoryTarget struct {
	keelsonv1connect.UnimplementedStoreServiceHandler
	mutex    sync.Mutex
	version  uint64
	items    map[string]map[string]*keelsonv1.Item
	counters map[string]int64

	discardWrites, keepOldValues, corruptValues, repeatIncrements, discardIncrements, failConditions bool
}

func newMemoryTarget() *memoryTarget {
	return &memoryTarget{items: map[string]map[string]*keelsonv1.Item{}, counters: map[string]int64{}}
}

func (m *memoryTarget) Get(_ context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &keelsonv1.GetResponse{Item: m.items[request.GetPartitionKey()][request.GetSortKey()]}, nil
}

func (m *memoryTarget) Scan(_ context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items[request.GetPartitionKey()]
	sortKeys := slices.Sorted(maps.Keys(items))
	if request.GetReverse() {
		slices.Reverse(sortKeys)
	}
	response := &keelsonv1.ScanResponse{}
	for _, sortKey := range sortKeys {
		if sortKey >= request.GetStartKey() && sortKey < request.GetEndKey() && len(response.Items) < int(request.GetLimit()) {
			response.Items = append(response.Items, items[sortKey])
		}
	}
	return response, nil
}

func (m *memoryTarget) Write(_ context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.version++
	key, response := request.GetPartitionKey(), &keelsonv1.WriteResponse{Version: m.version}
	if m.items[key] == nil {
		m.items[key] = map[string]*keelsonv1.Item{}
	}
	for _, condition := range request.GetConditions() {
		if m.failConditions || m.items[key][condition.GetSortKey()].GetVersion() != condition.GetVersion() {
			return nil, client.ErrConditionFailed
		}
	}
	for _, mutation := range request.GetMutations() {
		put := mutation.GetPut()
		if put == nil {
			response.Counters = append(response.Counters, m.incrementLocked(key))
			continue
		}
		item := &keelsonv1.Item{SortKey: put.GetSortKey(), Value: bytes.Clone(put.GetValue()), Version: m.version}
		if old := m.items[key][item.SortKey]; m.keepOldValues && old != nil {
			item.Value = old.GetValue()
		}
		if m.corruptValues {
			item.Value[len(item.Value)-1]++
		}
		if !m.discardWrites {
			m.items[key][item.SortKey] = item
		}
	}
	return response, nil
}

func (m *memoryTarget) incrementLocked(key string) int64 {
	if m.repeatIncrements {
		m.counters[key]++
	}
	if !m.discardIncrements {
		m.counters[key]++
	}
	return m.counters[key]
}

func (m *memoryTarget) Call(_ context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if request.GetMethod() != methodGet {
		m.incrementLocked(request.GetId())
	}
	return &keelsonv1.CallResponse{Output: strconv.AppendInt(nil, m.counters[request.GetId()], 10)}, nil
}

func (m *memoryTarget) Send(_ context.Context, request *keelsonv1.SendRequest) (*keelsonv1.SendResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.incrementLocked(request.GetId())
	return &keelsonv1.SendResponse{}, nil
}

func (m *memoryTarget) Close() error { return nil }
