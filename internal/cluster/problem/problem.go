// Package problem names the conditions that need an operator. The status, the metric keelson_problems, its alert and the
// dashboard all show one list of them, so they agree.
package problem

import (
	"fmt"
	"maps"
	"slices"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Kind groups the problems that have one runbook.
type Kind string

// The kinds.
const (
	AuditLog      Kind = "audit_log"
	Backup        Kind = "backup"
	Clock         Kind = "clock"
	Credentials   Kind = "credentials"
	Damage        Kind = "damage"
	DiskFull      Kind = "disk_full"
	DiskSlow      Kind = "disk_slow"
	LostRange     Kind = "lost_range"
	ManagerMember Kind = "manager_member"
	ManagerState  Kind = "manager_state"
	Network       Kind = "network"
	// NodesNeeded is an operation that waits for nodes.
	NodesNeeded Kind = "nodes_needed"
	// Other is a warning of a node that runs another release.
	Other         Kind = "other"
	Overload      Kind = "overload"
	Quarantine    Kind = "quarantine"
	RackSpread    Kind = "rack_spread"
	RepairBlocked Kind = "repair_blocked"
	SplitBlocked  Kind = "split_blocked"
	StorageDebt   Kind = "storage_debt"
	StoreReplaced Kind = "store_replaced"
	StuckHandler  Kind = "stuck_handler"
	// Unavailable is a partition that refuses all calls, or all writes.
	Unavailable Kind = "unavailable"
	Upgrade     Kind = "upgrade"
	ZoneSpread  Kind = "zone_spread"

	BusinessKeys    Kind = "business_keys"
	EffectsStuck    Kind = "effects_stuck"
	FeedGap         Kind = "feed_gap"
	FeedLag         Kind = "feed_lag"
	NoWorker        Kind = "no_worker"
	StepsStuck      Kind = "steps_stuck"
	WorkflowsParked Kind = "workflows_parked"
	WorkflowsPaused Kind = "workflows_paused"
)

const critical, warning, info = "critical", "warning", "info"

var descriptions = map[Kind]struct{ severity, runbook string }{
	AuditLog:      {warning, "operations/security.md#audit-log"},
	Backup:        {warning, "operations/runbooks.md#a-backup-is-overdue"},
	Clock:         {warning, "operations/runbooks.md#the-clocks-differ-from-the-clusters-time"},
	Credentials:   {warning, "operations/security.md#renewal-and-revocation"},
	Damage:        {warning, "operations/runbooks.md#a-disk-is-full-stalled-or-corrupt"},
	DiskFull:      {critical, "operations/runbooks.md#a-disk-is-full-stalled-or-corrupt"},
	DiskSlow:      {warning, "operations/runbooks.md#a-disk-is-full-stalled-or-corrupt"},
	LostRange:     {critical, "operations/recovery.md#a-range-that-every-replica-has-lost"},
	ManagerMember: {warning, "operations/deploy.md#replace-a-manager-member"},
	ManagerState:  {critical, "operations/runbooks.md#the-manager-has-no-leader"},
	Network:       {warning, "operations/runbooks.md#nodes-do-not-reach-each-other"},
	NodesNeeded:   {warning, "operations/runbooks.md#a-node-is-down"},
	Other:         {warning, "operations/runbooks.md#runbooks"},
	Overload:      {warning, "operations/runbooks.md#a-node-is-overloaded"},
	Quarantine:    {warning, "operations/runbooks.md#the-status-names-quarantined-data"},
	RackSpread:    {warning, "operations/runbooks.md#partitions-span-too-few-racks"},
	RepairBlocked: {warning, "operations/runbooks.md#repair-is-slow"},
	SplitBlocked:  {warning, "operations/runbooks.md#a-partition-cannot-split"},
	StorageDebt:   {warning, "operations/runbooks.md#storage-is-behind"},
	StoreReplaced: {warning, "operations/recovery.md#a-volume-was-not-mounted"},
	StuckHandler:  {warning, "operations/runbooks.md#a-handler-is-stuck"},
	Unavailable:   {critical, "operations/runbooks.md#a-partition-is-unavailable"},
	Upgrade:       {info, "operations/upgrade.md#upgrade"},
	ZoneSpread:    {warning, "operations/runbooks.md#one-zone-holds-a-quorum"},

	BusinessKeys:    {warning, "operations/runbooks.md#tables-share-their-business-keys"},
	EffectsStuck:    {warning, "operations/runbooks.md#effects-are-not-delivered"},
	FeedGap:         {critical, "operations/runbooks.md#a-subscription-has-a-gap"},
	FeedLag:         {warning, "operations/runbooks.md#a-subscription-is-behind"},
	NoWorker:        {warning, "operations/runbooks.md#work-has-no-worker"},
	StepsStuck:      {warning, "operations/runbooks.md#a-step-keeps-repeating"},
	WorkflowsParked: {warning, "operations/runbooks.md#a-workflow-is-parked"},
	WorkflowsPaused: {warning, "operations/runbooks.md#effects-are-not-delivered"},
}

// ListKinds returns all kinds in alphabetical order.
func ListKinds() []Kind { return slices.Sorted(maps.Keys(descriptions)) }

// MakeProblem returns a problem of kind k, or of Other if k is unknown.
func (k Kind) MakeProblem(message string) *keelsonv1.Problem {
	if _, isKnown := descriptions[k]; !isKnown {
		k = Other
	}
	return &keelsonv1.Problem{Kind: string(k), Severity: descriptions[k].severity, Message: message, Runbook: "docs/" + descriptions[k].runbook}
}

// IsCritical reports whether found makes calls fail, or loses data.
func IsCritical(found *keelsonv1.Problem) bool { return found.Severity == critical }

// List collects problems.
type List []*keelsonv1.Problem

// Add appends one problem for each message.
func (l *List) Add(kind Kind, messages ...string) {
	for _, message := range messages {
		*l = append(*l, kind.MakeProblem(message))
	}
}

// Addf appends one problem with a formatted message.
func (l *List) Addf(kind Kind, format string, arguments ...any) {
	l.Add(kind, fmt.Sprintf(format, arguments...))
}

// AppendTo adds the problems to status, and their messages to its warnings. It returns status.
func (l List) AppendTo(status *keelsonv1.GetStatusResponse) *keelsonv1.GetStatusResponse {
	for _, added := range l {
		status.Problems = append(status.Problems, added)
		status.Warnings = append(status.Warnings, added.Message)
	}
	return status
}
