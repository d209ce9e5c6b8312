package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Class is the kind of an operation. Each class is reported separately.
type Class string

// The classes. Gets and scans are reads; puts, increments and Send are writes; Call is a step.
const (
	ClassRead  Class = "read"
	ClassWrite Class = "write"
	ClassStep  Class = "step"
)

// Workload draws operations and checks their answers. It is goroutine-safe, and keeps what it has observed from one
// Run to the next. A failed check is an error that wraps ErrWrongAnswer.
type Workload interface {
	// GetParameters returns the parameters with their defaults filled in.
	GetParameters() Parameters
	preloadKey(ctx context.Context, w *worker, index uint64) error
	executeOperation(ctx context.Context, w *worker) (Class, error)
}

// keyVerifier is a Workload with a check that needs all operations to have ended.
type keyVerifier interface {
	verifyKey(ctx context.Context, w *worker, index uint64) error
}

// Parameters select and size a workload. A zero field takes the workload's default.
type Parameters struct {
	Name  string `json:"name"`
	Table string `json:"table,omitempty"`
	// KeyPrefix follows reservedPrefix in every partition key and workflow ID. The default is Name.
	KeyPrefix string `json:"key_prefix"`
	// KeyCount is the number of keys, shipments or workflows.
	KeyCount uint64 `json:"key_count"`
	// ValueSize is the size of a value in bytes; for tracking, tracking-cold and shipment-steps, its median.
	ValueSize int `json:"value_size,omitempty"`
	// ItemCount is the mean number of preloaded events of a shipment, or the number of items in a scan.
	ItemCount int `json:"item_count,omitempty"`
	// TTL is the time to live of the items of an expiring load.
	TTL time.Duration `json:"ttl,omitempty"`
	// Epoch is the time from which new shipments arrive. Generators with one Epoch share one hot set. The default is
	// the time of the first operation.
	Epoch time.Time `json:"epoch,omitzero"`
	// Shared is set if other generators use the same keys. It disables the checks for repeated increments.
	Shared bool `json:"shared,omitempty"`
	// Conditional adds a request ID and a condition, that the new event is absent, to each write of a tracking load.
	Conditional bool `json:"conditional,omitempty"`
	// A tracking or shipment-steps load uses only the shipments whose index modulo OwnerCount is OwnerIndex. Generators that divide the
	// shipments in this way each observe every write to theirs, so the checks are as strict as those of one generator.
	OwnerIndex uint64 `json:"owner_index,omitempty"`
	OwnerCount uint64 `json:"owner_count,omitempty"`
}

// Definition describes a named workload.
type Definition struct {
	Description string
	// OpenLoop is set if the workload is defined by an arrival rate.
	OpenLoop bool
	// NeedsWorker is set if the workload calls the workflow type CounterType or ShipmentType.
	NeedsWorker bool
	// ClientCount is the default number of client instances.
	ClientCount int
	// Concurrency is the default number of operations in flight in a closed loop and during Preload.
	Concurrency int

	defaults Parameters
	create   func(Parameters) Workload
}

var definitions = map[string]Definition{
	"tracking": {
		Description: "55% get status, 19% scan 20 events, 26% write an event and the status; drifting Zipf 0.8",
		OpenLoop:    true, ClientCount: 256, Concurrency: 2048,
		defaults: Parameters{KeyCount: 1_000_000, ValueSize: 300, ItemCount: 4},
		create:   func(p Parameters) Workload { return newTrackingWorkload(p, 0.8) },
	},
	"tracking-cold": {
		Description: "tracking, uniform over all shipments",
		OpenLoop:    true, ClientCount: 256, Concurrency: 256,
		defaults: Parameters{KeyCount: 1_000_000, ValueSize: 300, ItemCount: 20},
		create:   func(p Parameters) Workload { return newTrackingWorkload(p, 0) },
	},
	"kv": {
		Description: "74% get, 26% put; Zipf 0.99",
		ClientCount: 8, Concurrency: 512,
		defaults: Parameters{KeyCount: 200_000, ValueSize: 512},
		create:   func(p Parameters) Workload { return newKeyValueWorkload(p, 0.74, 0.99) },
	},
	"kv-write": {
		Description: "only puts; Zipf 0.99",
		ClientCount: 8, Concurrency: 512,
		defaults: Parameters{KeyCount: 200_000, ValueSize: 512},
		create:   func(p Parameters) Workload { return newKeyValueWorkload(p, 0, 0.99) },
	},
	"large-value": {
		Description: "50% get, 50% put of 1 MiB values; uniform",
		ClientCount: 4, Concurrency: 8,
		defaults: Parameters{KeyCount: 128, ValueSize: maxValueSize},
		create:   func(p Parameters) Workload { return newKeyValueWorkload(p, 0.5, 0) },
	},
	"scan": {
		Description: "scans of all items of a partition key; uniform",
		ClientCount: 4, Concurrency: 32,
		defaults: Parameters{KeyCount: 200, ValueSize: 300, ItemCount: 100},
		create:   func(p Parameters) Workload { return newScanWorkload(p) },
	},
	"expiring": {
		Description: "50% put of a new event with --ttl, 50% get of one of the last --keys events",
		OpenLoop:    true, ClientCount: 8, Concurrency: 512,
		defaults: Parameters{KeyCount: 500_000, ValueSize: 300, ItemCount: 8, TTL: time.Minute},
		create:   newExpiringWorkload,
	},
	"hot-key": {
		Description: "increments of one counter",
		ClientCount: 8, Concurrency: 512,
		defaults: Parameters{KeyCount: 1},
		create:   func(p Parameters) Workload { return newCounterWorkload(p, incrementItem, ClassWrite) },
	},
	"workflow": {
		Description: "calls whose step increments a counter in the workflow's state; uniform",
		NeedsWorker: true, ClientCount: 8, Concurrency: 512,
		defaults: Parameters{KeyCount: 100_000},
		create:   func(p Parameters) Workload { return newCounterWorkload(p, incrementWorkflow, ClassStep) },
	},
	"shipment-steps": {
		Description: "steps that change one field of a state of 1 to 4 KiB and write an event; Zipf 0.6",
		OpenLoop:    true, NeedsWorker: true, ClientCount: 8, Concurrency: 512,
		defaults: Parameters{KeyCount: 500_000, ValueSize: 2048},
		create:   newStepsWorkload,
	},
	"send": {
		Description: "Send of a message that increments a workflow's counter; uniform",
		NeedsWorker: true, ClientCount: 8, Concurrency: 128,
		defaults: Parameters{KeyCount: 10_000},
		create:   func(p Parameters) Workload { return newDeferredWorkload(p, sendIncrement, ClassWrite) },
	},
	"timers": {
		Description: "calls whose step sets a 1 s timer that increments the workflow's counter; uniform",
		NeedsWorker: true, ClientCount: 8, Concurrency: 128,
		defaults: Parameters{KeyCount: 10_000},
		create:   func(p Parameters) Workload { return newDeferredWorkload(p, scheduleIncrement, ClassStep) },
	},
}

// ListWorkloads returns the names of the workloads in alphabetical order.
func ListWorkloads() []string {
	return slices.Sorted(maps.Keys(definitions))
}

// GetDefinition returns the workload with the given name.
func GetDefinition(name string) (Definition, error) {
	definition, found := definitions[name]
	if !found {
		return Definition{}, fmt.Errorf("unknown workload %q; the workloads are %s", name, strings.Join(ListWorkloads(), ", "))
	}
	return definition, nil
}

// NewWorkload validates parameters and creates the workload that they name.
func NewWorkload(parameters Parameters) (Workload, error) {
	const maxKeyCount, maxItemCount = 1 << 28, 10_000
	definition, err := GetDefinition(parameters.Name)
	if err != nil {
		return nil, err
	}
	if size := parameters.ValueSize; size != 0 && (size < minValueSize || size > maxValueSize) {
		return nil, fmt.Errorf("value size %d is outside the range %d to %d bytes", size, minValueSize, maxValueSize)
	}
	if parameters.KeyCount > maxKeyCount {
		return nil, fmt.Errorf("key count %d exceeds the limit of %d", parameters.KeyCount, maxKeyCount)
	}
	if parameters.ItemCount < 0 || parameters.ItemCount > maxItemCount {
		return nil, fmt.Errorf("item count %d is outside the range 1 to %d", parameters.ItemCount, maxItemCount)
	}
	parameters.KeyPrefix = cmp.Or(parameters.KeyPrefix, parameters.Name)
	parameters.KeyCount = cmp.Or(parameters.KeyCount, definition.defaults.KeyCount)
	parameters.ValueSize = cmp.Or(parameters.ValueSize, definition.defaults.ValueSize)
	parameters.ItemCount = cmp.Or(parameters.ItemCount, definition.defaults.ItemCount)
	if parameters.TTL = cmp.Or(parameters.TTL, definition.defaults.TTL); parameters.TTL < 0 {
		return nil, fmt.Errorf("time to live %v is negative", parameters.TTL)
	}
	if count := max(parameters.OwnerCount, 1); parameters.OwnerIndex >= count || count > parameters.KeyCount {
		return nil, fmt.Errorf("owner count %d must exceed the owner index %d and be at most the key count %d",
			count, parameters.OwnerIndex, parameters.KeyCount)
	}
	return definition.create(parameters), nil
}

// GetParameters implements Workload for the workloads that embed Parameters.
func (p *Parameters) GetParameters() Parameters {
	return *p
}

// reservedPrefix keeps a load from overwriting the items of an application, such as its key "tracking-7".
const reservedPrefix = "keelson."

func (p *Parameters) formatKey(index uint64) string {
	var buffer [64]byte
	key := append(append(append(buffer[:0], reservedPrefix...), p.KeyPrefix...), '-')
	return string(strconv.AppendUint(key, index, 10))
}
