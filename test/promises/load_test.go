package promises

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Every write increments countKey and stores an item with writePrefix that is never changed. The final items so give
// the set and the order of the applied writes. Reads cover the sort keys below writePrefix.
const (
	countKey    = "count"
	writePrefix = "write/"
)

var registerKeys = []string{"", "a", "b", "c"}

// load runs random operations and records them.
type load struct {
	prefix     string
	transports []transport
	accountIDs []string
	// usesBusinessKeys makes each call and message of a client emit a charge with a business key.
	usesBusinessKeys bool
	// maxRequestTimeout is the timeout of the requests that are meant to get a result.
	maxRequestTimeout time.Duration
	laggingFeed       *feedCollector
	stopLaggingFeed   func()
	operationID       atomic.Uint64
	isStopping        atomic.Bool
	goroutines        sync.WaitGroup
	// scannedValues lets the table scans share equal values. Its keys are their hashes.
	scannedValues sync.Map
	// These count the checks that need no record.
	deletedWorkflowCount, importCount atomic.Int64

	mutex  sync.Mutex
	record roundRecord
	// progressTimes holds, for each key, the start of its latest successful write or step.
	progressTimes map[*keyHistory]time.Duration
	// versions holds the last version that any client has read, for the conditions of later writes.
	versions map[[2]string]uint64
}

func newLoad(prefix string, transports []transport) *load {
	return &load{
		prefix: prefix, transports: transports, maxRequestTimeout: time.Hour,
		progressTimes: map[*keyHistory]time.Duration{}, versions: map[[2]string]uint64{},
	}
}

// startClients runs goroutinesPerKey closed loops, and one for makeRestrictedCall, on each key but the bulk keys.
func (l *load) startClients(seed uint64, goroutinesPerKey int, meanPause time.Duration) {
	for keyIndex, key := range l.record.Keys {
		if key.IsBulk {
			continue
		}
		for index := range goroutinesPerKey {
			random := rand.New(rand.NewPCG(seed, uint64(keyIndex*goroutinesPerKey+index)))
			l.goroutines.Go(func() {
				for !l.isStopping.Load() {
					l.runOperation(random, key, l.makeOperation(random, key), l.transports)
					time.Sleep(time.Duration(random.ExpFloat64() * float64(meanPause)))
				}
			})
		}
		random := rand.New(rand.NewPCG(^seed, uint64(keyIndex)))
		l.goroutines.Go(func() {
			for !l.isStopping.Load() {
				l.runOperation(random, key, l.makeRestrictedCall(random, key), l.transports)
				time.Sleep(time.Duration(random.ExpFloat64() * float64(2*meanPause)))
			}
		})
	}
}

func (l *load) stopClients() {
	l.isStopping.Store(true)
	l.goroutines.Wait()
}

// makeResidentStop returns a function that attempts to end the Run function of the last key.
func (l *load) makeResidentStop() func() error {
	key := l.record.Keys[len(l.record.Keys)-1]
	stop := l.newOperation(key, methodCall)
	stop.Request = request{
		Table: key.Table, Type: key.WorkflowType, WorkflowID: key.Key, Method: applyMethod, RequestID: stop.ID,
		Input: encodeJSON(command{ID: stop.ID, Stops: true}),
	}
	l.addOperation(key, stop)
	return func() error {
		if response := l.runAttempt(key, stop, l.transports[0], recoveryLimit); response.Code != codeOK {
			return fmt.Errorf("stop workflow %s: %+v", key.Key, response)
		}
		return nil
	}
}

// repeatRequestIDs repeats some operations of each key that have a result, after all faults of the round.
func (l *load) repeatRequestIDs(random *rand.Rand) {
	const sampleCount, timeout = 40, 5 * time.Second
	var repeats sync.WaitGroup
	for _, key := range l.record.Keys {
		if key.IsBulk || len(key.Operations) == 0 {
			continue
		}
		var sample []*operation
		for range sampleCount {
			current := key.Operations[random.IntN(len(key.Operations))]
			if definite, _, _ := current.summarizeAttempts(); definite != nil && current.Request.RequestID != "" {
				sample = append(sample, current)
			}
		}
		repeats.Go(func() {
			for _, current := range sample {
				l.runAttempt(key, current, l.transports[0], timeout)
			}
		})
	}
	repeats.Wait()
}

func (l *load) newOperation(key *keyHistory, method string) *operation {
	return &operation{ID: l.prefix + strconv.FormatUint(l.operationID.Add(1), 10), Method: method, Request: request{Table: key.Table}}
}

func (l *load) makeOperation(random *rand.Rand, key *keyHistory) *operation {
	if key.WorkflowType != "" && random.IntN(6) > 0 {
		return l.makeWorkflowOperation(random, key)
	}
	created := l.newOperation(key, methodWrite)
	body, register := &created.Request, registerKeys[random.IntN(len(registerKeys))]
	body.PartitionKey = key.Key
	switch choice := random.IntN(10); {
	case choice < 2:
		created.Method, body.SortKey = methodGet, register
	case choice < 3:
		created.Method, body.SortKey = methodGet, countKey
	case choice < 5:
		created.Method, body.StartKey, body.EndKey = methodScan, register, "d"
		body.Reverse, body.Limit = random.IntN(2) == 0, random.IntN(6)
	default:
		change := mutation{Delete: &operand{SortKey: register}}
		if random.IntN(5) > 0 {
			padding := strings.Repeat("x", []int{0, 0, 0, 200, 4000}[random.IntN(5)])
			change = mutation{Put: &operand{SortKey: register, Value: []byte(created.ID + padding)}}
		}
		body.Mutations = makeMutations(created.ID, change)
		if random.IntN(3) == 0 {
			l.mutex.Lock()
			body.Conditions = []condition{{register, l.versions[[2]string{key.Key, register}]}}
			l.mutex.Unlock()
		}
		if random.IntN(2) == 0 {
			body.RequestID = created.ID
		}
	}
	return created
}

func makeMutations(operationID string, change mutation) []mutation {
	return []mutation{{Increment: &operand{SortKey: countKey, Delta: 1}}, change, {Put: &operand{SortKey: writePrefix + operationID}}}
}

func (l *load) makeWorkflowOperation(random *rand.Rand, key *keyHistory) *operation {
	created := l.newOperation(key, methodCall)
	body, input := &created.Request, command{ID: created.ID, ReadsCounter: random.IntN(4) == 0, HasBusinessKey: l.usesBusinessKeys}
	body.Type, body.WorkflowID, body.Method = key.WorkflowType, key.Key, applyMethod
	if random.IntN(2) == 0 {
		body.RequestID = created.ID
	}
	if random.IntN(8) == 0 {
		input.Sleep = time.Duration(random.IntN(30)) * time.Millisecond
	}
	if random.IntN(3) == 0 {
		input.Receiver = l.accountIDs[random.IntN(len(l.accountIDs))]
	}
	// A resident workflow completes at the end of the round, which would discard its timers and messages.
	isAccount := key.WorkflowType == accountType
	if isAccount && random.IntN(4) == 0 {
		input.Timer, input.TimerDelay = fmt.Sprint("timer-", random.IntN(3)), time.Duration(random.IntN(5))*200*time.Millisecond
	}
	if isAccount && random.IntN(8) == 0 {
		input.Request = l.makeRequestPlan(random)
	}
	switch choice := random.IntN(12); {
	case choice < 2:
		body.Method, body.RequestID = queryMethod, ""
	case choice < 3:
		input.Fails = true
	case choice < 5 && isAccount:
		created.Method = methodSend
	case choice < 6 && isAccount:
		created.Method, body.Delay = methodSend, "0.500s"
	}
	body.RequireExisting = created.Method == methodCall && random.IntN(4) == 0
	if random.IntN(3) > 0 {
		body.Metadata.Trace = created.ID
	}
	if random.IntN(6) == 0 {
		input.NextMetadata = []*metadata{{}, {Trace: "after " + created.ID}}[random.IntN(2)]
	}
	body.Input = encodeJSON(input)
	return created
}

// makeRequestPlan lets the result race with the timeout in half of the requests.
func (l *load) makeRequestPlan(random *rand.Rand) *requestPlan {
	plan := &requestPlan{ReplyMethod: replyMethod, Timeout: l.maxRequestTimeout, Fails: random.IntN(5) == 0}
	if random.IntN(2) == 0 {
		plan.Timeout = time.Millisecond << random.IntN(12)
	}
	if random.IntN(2) == 0 {
		plan.Receiver, plan.Sleep = l.accountIDs[random.IntN(len(l.accountIDs))], time.Duration(random.IntN(2)*random.IntN(10))*time.Millisecond
		return plan
	}
	plan.Sleep, plan.TransientFailureCount = time.Duration(random.IntN(2)*random.IntN(300))*time.Millisecond, random.IntN(2)*random.IntN(3)
	if plan.Timeout < l.maxRequestTimeout && random.IntN(4) == 0 {
		plan.TransientFailureCount = math.MaxInt32
	}
	return plan
}

// runOperation repeats an operation with a request ID after an unknown outcome, and sometimes concurrently or later.
// It prefers the first two transports.
func (l *load) runOperation(random *rand.Rand, key *keyHistory, current *operation, transports []transport) {
	const maxRepeatCount = 3
	l.addOperation(key, current)
	chooseAttempt := func() func() result {
		// The shortest timeout abandons operations in progress even without a fault.
		timeout := time.Duration([]int{2, 100, 500, 500, 1000, 1000, 1000, 5000}[random.IntN(8)]) * time.Millisecond
		via := transports[random.IntN(2)]
		if random.IntN(3) == 0 {
			via = transports[random.IntN(len(transports))]
		}
		return func() result { return l.runAttempt(key, current, via, timeout) }
	}
	hasRequestID := current.Request.RequestID != ""
	if hasRequestID && random.IntN(5) == 0 {
		runRepeat, delay := chooseAttempt(), time.Duration(random.IntN(2)*random.IntN(2000))*time.Millisecond
		l.goroutines.Go(func() {
			time.Sleep(delay)
			runRepeat()
		})
	}
	for repeatCount := 0; chooseAttempt()().IsUnknown && hasRequestID && repeatCount < maxRepeatCount; {
		repeatCount++
	}
}

func (l *load) addOperation(key *keyHistory, added *operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key.Operations = append(key.Operations, added)
}

func (l *load) runAttempt(key *keyHistory, current *operation, via transport, timeout time.Duration) result {
	start := readMonotonicClock()
	body := current.Request
	if body.Metadata.Trace != "" {
		body.Metadata.Span = formatSpan(start)
	}
	response := via.execute(current.Method, body, timeout)
	end := readMonotonicClock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current.Attempts = append(current.Attempts, attempt{Client: via.name, Start: start, End: end, Result: response})
	if response.Code == codeOK && current.Method == methodGet {
		l.versions[[2]string{key.Key, current.Request.SortKey}] = response.Item.Version
	}
	if response.Code == codeOK && provesProgress(key, current) {
		l.progressTimes[key] = max(l.progressTimes[key], start)
	}
	return response
}

// provesProgress reports whether a success of current needs a commit, and on a workflow also a worker.
func provesProgress(key *keyHistory, current *operation) bool {
	if current.Request.RequestID != "" {
		return false
	}
	if key.WorkflowType == "" {
		return current.Method == methodWrite
	}
	return current.Method == methodCall && current.Request.Method == applyMethod
}

// recordQuorum records that every partition has a connected quorum, and waits until every key has made progress.
func (l *load) recordQuorum() error {
	start := readMonotonicClock()
	l.record.QuorumTimes = append(l.record.QuorumTimes, start)
	for _, key := range l.record.Keys {
		for !key.IsBulk && l.getProgressTime(key) < start {
			if readMonotonicClock() > start+recoveryLimit {
				return fmt.Errorf("key %s of table %s committed nothing for %v", key.Key, key.Table, recoveryLimit)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return nil
}

func (l *load) countAcknowledged(operationIDs map[string]bool) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range l.record.Keys {
		for _, current := range key.Operations {
			if definite, _, _ := current.summarizeAttempts(); operationIDs[current.ID] && definite != nil {
				count++
			}
		}
	}
	return count
}

func (l *load) getProgressTime(key *keyHistory) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.progressTimes[key]
}
