package checker

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// History is everything that was observed during a run. The order of its records has no meaning.
type History struct {
	Operations []Operation
	Deliveries []Delivery
	Primaries  []Primary
}

// Merge appends the records of other to h.
func (h *History) Merge(other *History) {
	h.Operations = append(h.Operations, other.Operations...)
	h.Deliveries = append(h.Deliveries, other.Deliveries...)
	h.Primaries = append(h.Primaries, other.Primaries...)
}

// Kind is the API method of an operation.
type Kind string

// The operation kinds.
const (
	KindGet   Kind = "get"
	KindScan  Kind = "scan"
	KindWrite Kind = "write"
	KindCall  Kind = "call"
	KindSend  Kind = "send"
)

// Outcome is what the caller of an operation learned.
type Outcome string

// The outcomes.
const (
	OutcomeOK Outcome = "ok"
	// OutcomeConditionFailed applied nothing and observed that at least one condition was false.
	OutcomeConditionFailed Outcome = "condition_failed"
	// OutcomeNotApplied applied nothing and observed nothing.
	OutcomeNotApplied Outcome = "not_applied"
	// OutcomeUnknown may be applied once, at any time after its start.
	OutcomeUnknown Outcome = "unknown"
)

// Operation is one client call, including all of its retries.
type Operation struct {
	// Clock names the monotonic clock of Start and End. Times of different clocks are never compared, so all
	// operations on one Key must have the same Clock.
	Clock  string        `json:"clock,omitempty"`
	Client int           `json:"client"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	Kind   Kind          `json:"kind"`
	// Key is the partition key or the workflow ID. It must have no data before the history starts.
	Key string `json:"key"`
	// Partition holds Key. If it is 0, the order across keys is not checked.
	Partition id.Partition `json:"partition,omitempty"`
	Outcome   Outcome      `json:"outcome"`
	// Error is the message of the latest failed attempt. No check depends on it.
	Error string `json:"error,omitempty"`
	// Final marks a read that started after the load ended: a scan of the whole key, or a read-only call.
	Final bool `json:"final,omitempty"`

	// SortKey is the input of a get.
	SortKey string `json:"sort_key,omitempty"`
	// Scan is the input of a scan.
	Scan *Scan `json:"scan,omitempty"`
	// Items is the output of a get or a scan.
	Items []Item `json:"items,omitempty"`
	// More reports that a scan returned a page token.
	More bool `json:"more,omitempty"`

	// Conditions and Mutations are the input of a write; Version and Counters are its output.
	Conditions []Condition `json:"conditions,omitempty"`
	Mutations  []Mutation  `json:"mutations,omitempty"`
	Version    uint64      `json:"version,omitempty"`
	Counters   []int64     `json:"counters,omitempty"`

	// Step is the input and output of a call or a send.
	Step *Step `json:"step,omitempty"`
}

// Scan is the range [StartKey, EndKey). An empty EndKey is unbounded, and a Limit of 0 is unlimited.
type Scan struct {
	StartKey string `json:"start_key,omitempty"`
	EndKey   string `json:"end_key,omitempty"`
	Reverse  bool   `json:"reverse,omitempty"`
	Limit    int    `json:"limit,omitempty"`
}

func (s *Scan) containsKey(sortKey string) bool {
	return sortKey >= s.StartKey && (s.EndKey == "" || sortKey < s.EndKey)
}

// Item is one result of a read. Value is the result of SummarizeValue.
type Item struct {
	SortKey string `json:"sort_key"`
	Value   string `json:"value"`
	Version uint64 `json:"version"`
}

// Condition requires an item to have a version. Version 0 requires it to be absent.
type Condition struct {
	SortKey string `json:"sort_key"`
	Version uint64 `json:"version"`
}

// Action is the type of a mutation.
type Action string

// The actions.
const (
	ActionPut       Action = "put"
	ActionDelete    Action = "delete"
	ActionIncrement Action = "increment"
)

// Mutation is one change of a write. Value is the result of SummarizeValue.
type Mutation struct {
	Action  Action `json:"action"`
	SortKey string `json:"sort_key"`
	Value   string `json:"value,omitempty"`
	Delta   int64  `json:"delta,omitempty"`
}

// Step is an invocation of a workflow that counts its steps and bills charges, like examples/freight.
type Step struct {
	// ReadOnly is set if the method changes nothing. Every other method increments the step number.
	ReadOnly bool `json:"read_only,omitempty"`
	// Cents is the positive amount of a charge, or 0. Amounts that are unique in a workflow identify their charge.
	Cents int64 `json:"cents,omitempty"`

	// Number, BilledCents and Activation are the output of a call.
	Number      uint64 `json:"number,omitempty"`
	BilledCents int64  `json:"billed_cents,omitempty"`
	Activation  uint64 `json:"activation,omitempty"`
}

// Delivery is one line of the billing ledger. The same delivery may occur any number of times.
type Delivery struct {
	IdempotencyKey string `json:"idempotency_key"`
	WorkflowID     string `json:"workflow_id"`
	Cents          int64  `json:"cents"`
}

// Primary is an observation that a node is the primary of a partition under a configuration number.
type Primary struct {
	Partition id.Partition           `json:"partition"`
	Number    id.ConfigurationNumber `json:"number"`
	Node      id.Node                `json:"node"`
	// Voters is the sorted member list, or empty if the observer does not know it.
	Voters []string `json:"voters,omitempty"`
	// Started is set if the node itself reported the start of its service, which happens once for each number.
	Started bool `json:"started,omitempty"`
}

// maxLiteralValueLength is the length of the longest value that a history stores literally.
const maxLiteralValueLength = 32

// SummarizeValue returns value if it is short printable ASCII, and otherwise its length and hash.
func SummarizeValue(value []byte) string {
	isLiteral := len(value) <= maxLiteralValueLength
	for index := 0; isLiteral && index < len(value); index++ {
		isLiteral = value[index] >= ' ' && value[index] <= '~' && value[index] != '#'
	}
	if isLiteral {
		return string(value)
	}
	return fmt.Sprintf("#%d:%016x", len(value), xxh3.Hash(value))
}
