package promises

import (
	"bytes"
	"slices"
	"time"
)

// The methods of the public API.
const (
	methodGet   = "StoreService/Get"
	methodScan  = "StoreService/Scan"
	methodWrite = "StoreService/Write"
	methodCall  = "WorkflowService/Call"
	methodSend  = "WorkflowService/Send"
)

// The error codes that the checks interpret. codeNoResponse is an HTTP request without a response.
const (
	codeOK              = ""
	codeConditionFailed = "failed_precondition"
	codeHandlerFailed   = "aborted"
	codeInvalidArgument = "invalid_argument"
	codeNotFound        = "not_found"
	codeExhausted       = "resource_exhausted"
	codeNoResponse      = "no_response"
)

// request is the union of the request bodies. Its JSON encoding is the body of the HTTP request.
type request struct {
	Table        string      `json:"table,omitempty"`
	PartitionKey string      `json:"partitionKey,omitempty"`
	SortKey      string      `json:"sortKey,omitempty"`
	StartKey     string      `json:"startKey,omitempty"`
	EndKey       string      `json:"endKey,omitempty"`
	Reverse      bool        `json:"reverse,omitempty"`
	Limit        int         `json:"limit,omitempty"`
	PageToken    string      `json:"pageToken,omitempty"`
	RequestID    string      `json:"requestId,omitempty"`
	Conditions   []condition `json:"conditions,omitempty"`
	Mutations    []mutation  `json:"mutations,omitempty"`
	Type         string      `json:"type,omitempty"`
	WorkflowID   string      `json:"id,omitempty"`
	Method       string      `json:"method,omitempty"`
	Input        []byte      `json:"input,omitempty"`
	Delay        string      `json:"delay,omitempty"`

	ReadOnly        bool     `json:"readOnly,omitempty"`
	RequireExisting bool     `json:"requireExisting,omitempty"`
	Metadata        metadata `json:"metadata,omitzero"`
}

type condition struct {
	SortKey string `json:"sortKey"`
	Version uint64 `json:"version,string"`
}

type mutation struct {
	Put       *operand `json:"put,omitempty"`
	Delete    *operand `json:"delete,omitempty"`
	Increment *operand `json:"increment,omitempty"`
}

type operand struct {
	SortKey string `json:"sortKey"`
	Value   []byte `json:"value,omitempty"`
	Delta   int64  `json:"delta,omitempty,string"`
}

type item struct {
	SortKey string `json:"sortKey"`
	Value   []byte `json:"value"`
	Version uint64 `json:"version,string"`
}

func isSameItem(a, b item) bool {
	return a.SortKey == b.SortKey && a.Version == b.Version && bytes.Equal(a.Value, b.Value)
}

// result is the union of the response bodies and of the error body.
type result struct {
	Item             item     `json:"item"`
	Items            []item   `json:"items"`
	NextPageToken    string   `json:"nextPageToken"`
	Version          uint64   `json:"version,string"`
	Counters         []string `json:"counters"`
	Output           []byte   `json:"output"`
	ActivationNumber uint64   `json:"activationNumber,string"`
	Code             string   `json:"code"`
	Message          string   `json:"message"`
	IsUnknown        bool     `json:"isUnknown"`
	// IsFromSDKProgram marks a result without ActivationNumber.
	IsFromSDKProgram bool `json:",omitempty"`
}

// attempt is one call of a client. Its times are nanoseconds of the machine's monotonic clock.
type attempt struct {
	Client     string
	Start, End time.Duration
	Result     result
}

// isDefinite reports whether the attempt returned the result of an execution.
func (a attempt) isDefinite() bool {
	return slices.Contains([]string{codeOK, codeConditionFailed, codeHandlerFailed}, a.Result.Code)
}

// operation is one request. It has several attempts only if it has a request ID.
type operation struct {
	ID       string
	Method   string
	Request  request
	Attempts []attempt
}

// summarizeAttempts returns the first definite attempt to end, or nil, and the start of the first attempt that may
// have taken effect. mayApply is false if every attempt was reported as not applied.
func (o *operation) summarizeAttempts() (definite *attempt, start time.Duration, mayApply bool) {
	for index, current := range o.Attempts {
		if !current.isDefinite() && !current.Result.IsUnknown {
			continue
		}
		if !mayApply || current.Start < start {
			start, mayApply = current.Start, true
		}
		if current.isDefinite() && (definite == nil || current.End < definite.End) {
			definite = &o.Attempts[index]
		}
	}
	return definite, start, mayApply && (definite == nil || definite.Result.Code == codeOK)
}

// keyHistory holds the operations on one partition key or workflow, and its items after the load.
type keyHistory struct {
	Table, Key string
	// WorkflowType is empty if the key is not a workflow ID.
	WorkflowType string
	// IsBulk marks a key that is used too rarely for a check of its availability.
	IsBulk     bool
	Operations []*operation
	FinalItems []item
	// History is nil unless it has been read.
	History []historyEntry `json:",omitempty"`
	// VoterDigests holds the digest of the items that each voter returned as the primary, after the load.
	VoterDigests map[string]uint64 `json:",omitempty"`
}

// workerEvent is a delivery to the sink or, without an idempotency key, a commit acknowledged to a Run function.
type workerEvent struct {
	Time                              time.Duration
	WorkflowID, Nonce, IdempotencyKey string
	// Charge is the payload of a delivery to chargeSinkName, which has no Nonce.
	Charge   string `json:",omitempty"`
	Table    string
	Metadata metadata `json:",omitzero"`
	sinkAttempt
}

// isolation is an interval in which Clients reach one node, and that node reaches no other process.
type isolation struct {
	Start, End time.Duration
	Clients    []string
}

// roundRecord is everything that one round has observed.
type roundRecord struct {
	Keys         []*keyHistory
	WorkerEvents []workerEvent
	Isolations   []isolation
	// QuorumTimes are the times from which the manager and every partition had a connected quorum.
	QuorumTimes []time.Duration
	// Rollback is set if an operator has undone a part of this round's history.
	Rollback        *rollback `json:",omitempty"`
	Tables          []*tableHistory
	Feeds           []feedRecord
	Splits          []*splitRecord
	AutomaticSplits *automaticSplits `json:",omitempty"`
	// GapCauseTimes has for each table the start of its first forced recovery, or of the return of a holder of undone writes.
	GapCauseTimes map[string]time.Duration `json:",omitempty"`

	Backups      []*backupRecord
	TableScans   []*tableScan
	ExpiringKeys []*expiringKey
	HistoryReads []*historyRead
	// Pauses last from the end of a command that pauses the workflows until the start of the next that resumes them.
	Pauses []interval
	// FastClocks last from before most clocks are ahead by fastClockOffset until the cluster has accepted their correction.
	FastClocks []interval
}

// rollback is the interval whose commits a restore or a forced recovery may have undone.
type rollback struct {
	Start, End time.Duration
	// KeepsVersions is set for a forced recovery, after which no version or activation number is reused.
	KeepsVersions bool
	// Suffixes is set if a holder without evidence has saved entries, which may have been committed since its LossStart.
	Suffixes *savedSuffixes `json:",omitempty"`
}

// savedSuffixes describes the suffix files of the only holder of the entries that a rollback has cost.
type savedSuffixes struct {
	LossStart time.Duration
	// OperationIDs holds the writes, calls and messages that the files contain.
	OperationIDs map[string]bool
}

// tableHistory is one table from the return of its creation until the creation of the next with its name.
type tableHistory struct {
	Name string
	// DropStart and DropEnd are the start of the first drop command and the end of the last.
	DropStart, DropEnd time.Duration
	// Puts write distinct sort keys of one partition key, and Scans read them all.
	Puts  map[string]attempt
	Scans []attempt
}
