// Package checker decides whether a recorded history keeps Keelson's guarantees. It depends on no client or server,
// so that real clusters and the simulator share it.
//
// The cost of the linearizability check is linear in the number of partition keys, but exponential in the number of
// unresolved writes on one key. A workload should therefore
//   - put only unique values;
//   - add to each write that has a condition, delete or increment a put to a sort key that no other write uses;
//   - move to new keys after a few hundred operations, and end with a Final scan of each key.
//
// The checker can then tell for each write with an unknown outcome whether it was applied, and with which version.
package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Property names a check.
type Property string

// The checked properties.
const (
	PropertyWellFormed      Property = "well-formed history"
	PropertyLinearizability Property = "linearizability"
	PropertyPartitionOrder  Property = "real-time order in a partition"
	PropertyDurability      Property = "durability"
	PropertyOnePrimary      Property = "one primary per number"
	PropertyWorkflowSteps   Property = "workflow steps"
	PropertyActivationOrder Property = "activation order"
	PropertyLedger          Property = "billing ledger"
	// PropertyTimeout means that the check of a key did not finish, so the history proves nothing.
	PropertyTimeout Property = "checker timeout"
)

const (
	defaultKeyTimeout     = time.Minute
	maxPictureCount       = 5
	maxDescribedViolation = 10
)

// Options configures Check. The zero value runs every check.
type Options struct {
	// KeyTimeout limits the linearizability check of one partition key. The default is one minute.
	KeyTimeout time.Duration
	// PictureDirectory receives Porcupine's HTML visualization of the first violations, unless it is empty.
	PictureDirectory string
	// AllowMissingFinalReads accepts keys and workflows without a Final read, whose durability is then not checked.
	AllowMissingFinalReads bool
	// SkipLedger omits the comparison of charges with History.Deliveries.
	SkipLedger bool
}

// Violation is one broken guarantee.
type Violation struct {
	Property Property `json:"property"`
	// Key is the partition key, workflow ID or partition.
	Key     string `json:"key"`
	Message string `json:"message"`
	// Picture is the path of the visualization, if one was written.
	Picture string `json:"picture,omitempty"`
}

func (v Violation) String() string {
	text := fmt.Sprintf("%s: %q: %s", v.Property, v.Key, v.Message)
	if v.Picture != "" {
		text += " (see " + v.Picture + ")"
	}
	return text
}

func newViolation(property Property, key, format string, arguments ...any) *Violation {
	return &Violation{Property: property, Key: key, Message: fmt.Sprintf(format, arguments...)}
}

// Report is the result of Check.
type Report struct {
	OperationCount int             `json:"operation_count"`
	OutcomeCounts  map[Outcome]int `json:"outcome_counts"`
	KeyCount       int             `json:"key_count"`
	WorkflowCount  int             `json:"workflow_count"`
	DeliveryCount  int             `json:"delivery_count"`
	// NumberCount is the number of distinct (partition, configuration number) pairs.
	NumberCount int         `json:"number_count"`
	Violations  []Violation `json:"violations"`
}

func (r *Report) String() string {
	return fmt.Sprintf("%d operations (%d ok, %d failed conditions, %d not applied, %d unknown) on %d keys and "+
		"%d workflows, %d deliveries, %d configuration numbers: %d violations",
		r.OperationCount, r.OutcomeCounts[OutcomeOK], r.OutcomeCounts[OutcomeConditionFailed],
		r.OutcomeCounts[OutcomeNotApplied], r.OutcomeCounts[OutcomeUnknown], r.KeyCount, r.WorkflowCount,
		r.DeliveryCount, r.NumberCount, len(r.Violations))
}

// Err returns nil if there is no violation, and otherwise an error that lists the first violations.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	lines := []string{r.String()}
	for _, violation := range r.Violations[:min(len(r.Violations), maxDescribedViolation)] {
		lines = append(lines, violation.String())
	}
	return errors.New(strings.Join(lines, "\n  "))
}

func (r *Report) addViolations(violations ...*Violation) {
	for _, violation := range violations {
		if violation != nil {
			r.Violations = append(r.Violations, *violation)
		}
	}
}

// Check runs every check on history, which it does not modify. The report is deterministic unless a check times out.
func Check(history *History, options Options) *Report {
	options.KeyTimeout = cmp.Or(options.KeyTimeout, defaultKeyTimeout)
	report := &Report{
		OperationCount: len(history.Operations),
		OutcomeCounts:  map[Outcome]int{},
		DeliveryCount:  len(history.Deliveries),
		Violations:     []Violation{},
	}
	byKey := map[string][]*Operation{}
	byWorkflow := map[string][]*Operation{}
	for index := range history.Operations {
		operation := &history.Operations[index]
		report.OutcomeCounts[operation.Outcome]++
		groups := byKey
		if operation.Kind == KindCall || operation.Kind == KindSend {
			groups = byWorkflow
		}
		report.addViolations(validateOperation(operation, groups[operation.Key]))
		groups[operation.Key] = append(groups[operation.Key], operation)
	}
	report.KeyCount = len(byKey)
	report.WorkflowCount = len(byWorkflow)
	if len(report.Violations) > 0 {
		return report
	}
	checkKeys(report, byKey, buildVersionIndex(history.Operations), options)
	checkWorkflows(report, byWorkflow, history.Deliveries, options)
	checkPrimaries(report, history.Primaries)
	return report
}

// validateOperation checks the shape of operation, and that it shares a clock with the earlier ones on its key.
func validateOperation(operation *Operation, earlier []*Operation) *Violation {
	outcomes := []Outcome{OutcomeOK, OutcomeConditionFailed, OutcomeNotApplied, OutcomeUnknown}
	var problem string
	switch {
	case !slices.Contains([]Kind{KindGet, KindScan, KindWrite, KindCall, KindSend}, operation.Kind):
		problem = fmt.Sprintf("unknown kind %q", operation.Kind)
	case !slices.Contains(outcomes, operation.Outcome):
		problem = fmt.Sprintf("unknown outcome %q", operation.Outcome)
	case operation.Outcome != OutcomeUnknown && operation.End < operation.Start:
		problem = fmt.Sprintf("end %v is before start %v", operation.End, operation.Start)
	case operation.Kind == KindScan && operation.Scan == nil:
		problem = "scan has no range"
	case (operation.Kind == KindCall || operation.Kind == KindSend) && operation.Step == nil:
		problem = "workflow operation has no step"
	case len(earlier) > 0 && earlier[0].Clock != operation.Clock:
		problem = fmt.Sprintf("key is used with the clocks %q and %q", earlier[0].Clock, operation.Clock)
	default:
		return nil
	}
	return newViolation(PropertyWellFormed, operation.Key, "%s", problem)
}

func checkKeys(report *Report, byKey map[string][]*Operation, versions versionIndex, options Options) {
	keys := slices.Sorted(maps.Keys(byKey))
	durability := make([]*Violation, len(keys))
	linearizability := make([]*Violation, len(keys))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, key := range keys {
		group.Go(func() error {
			durability[index] = checkDurability(key, byKey[key], options)
			linearizability[index] = checkLinearizability(key, byKey[key], versions, options.KeyTimeout)
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	pictureCount := 0
	for index, key := range keys {
		if violation := linearizability[index]; violation != nil && pictureCount < maxPictureCount {
			pictureCount++
			explainViolation(violation, byKey[key], versions, options)
		}
		report.addViolations(durability[index], linearizability[index])
	}
}
