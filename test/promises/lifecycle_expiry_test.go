package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// monotonicEpoch is the wall time at which the monotonic clock was 0.
var monotonicEpoch = time.Now().Add(-readMonotonicClock()).Truncate(time.Microsecond)

// purgeKind is the expiringOperation.Kind of a purge.
const purgeKind = "purges"

// expiringItem is an item with its expiry time on the monotonic clock, or maxTime.
type expiringItem struct {
	item
	ExpireTime time.Duration
}

// convertExpiringItem takes the table's default of 400 days for no expiry.
func convertExpiringItem(found client.Item) expiringItem {
	converted := expiringItem{item{found.SortKey, found.Value, found.Version}, maxTime}
	if !found.ExpireTime.IsZero() && time.Until(found.ExpireTime) < 24*time.Hour {
		converted.ExpireTime = found.ExpireTime.Sub(monotonicEpoch)
	}
	return converted
}

// expiringState maps sort keys to items. The version of a step's item is 0 until a scan has returned it.
type expiringState map[string]expiringItem

// expiringKey is a partition key and workflow ID with one sequential client, which repeats each request ID until it has a result.
type expiringKey struct {
	Key        string
	Operations []expiringOperation
}

type expiringOperation struct {
	interval
	Kind string
	// Observed is the preceding state, without the items that the result has shown to be absent.
	Observed expiringState
	// ReadKeys are the sort keys that the result has shown.
	ReadKeys []string
	State    expiringState
	// Put is the item that the operation has stored, or nil.
	Put *expiringItem `json:",omitempty"`
	// Error describes a result that no state explains.
	Error string `json:",omitempty"`
}

// expiringClient is the client of an expiringKey.
type expiringClient struct {
	*fixture
	key    string
	random *rand.Rand
	// current is the running operation, and requestID its ID.
	current   *expiringOperation
	requestID string
	stepCount int
	// hasOpenRequest is set if the last operation has sent a request, whose reply step would change the step count.
	hasOpenRequest bool
	// requests has every request that has had a result.
	requests []func(context.Context) error
}

// useExpiringKey writes, reads and purges a new key for about two seconds. Table scans and restores read it afterwards too.
func (f *fixture) useExpiringKey(l *load, random *rand.Rand) {
	const operationCount = 40
	key := &expiringKey{Key: fmt.Sprint(l.prefix, "expiring-", l.operationID.Add(1))}
	c, state := &expiringClient{fixture: f, key: key.Key, random: random}, expiringState{}
	actions := []func(){
		c.putItem, c.putItem, c.putItem, c.putItem, c.incrementItem, c.incrementItem, c.scanKey, c.scanKey, c.callWorkflow, c.repeatRequest,
		c.callWorkflow, c.readHistory, c.queryWorkflow,
	}
	for index := 0; index < operationCount && !l.isStopping.Load(); index++ {
		c.current = &expiringOperation{interval: interval{Start: readMonotonicClock()}, Observed: maps.Clone(state), State: maps.Clone(state)}
		c.requestID = fmt.Sprint(key.Key, "-", index)
		if c.hasOpenRequest || random.IntN(operationCount/2) == 0 {
			c.purgeKey()
		} else {
			actions[random.IntN(len(actions))]()
		}
		if c.current.End = readMonotonicClock(); f.t.Failed() {
			return
		}
		key.Operations, state = append(key.Operations, *c.current), c.current.State
		sleepRandomly(random, 100*time.Millisecond)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.ExpiringKeys = append(l.record.ExpiringKeys, key)
}

// sendRequest repeats request until it has a result, and returns its error.
func (c *expiringClient) sendRequest(kind string, request func(context.Context) error) (err error) {
	c.current.Kind, err = kind, errors.New("the test has failed")
	c.retryUntilSuccess("request "+c.requestID+" has a result", func(ctx context.Context) error {
		if err = request(ctx); isIndefiniteCode(string(client.GetCode(err))) || errors.Is(err, client.ErrResourceExhausted) {
			return err
		}
		return nil
	})
	c.requests = append(c.requests, request)
	return err
}

func (c *expiringClient) recordError(err error) {
	if err != nil {
		c.current.Error = err.Error()
	}
}

func (c *expiringClient) observeItem(sortKey string, isPresent bool) {
	if c.current.ReadKeys = []string{sortKey}; isPresent {
		return
	}
	if _, wasPresent := c.current.State[sortKey]; wasPresent {
		c.current.Kind += " of an expired item"
	}
	delete(c.current.Observed, sortKey)
	delete(c.current.State, sortKey)
}

func (c *expiringClient) sendWrite(kind string, conditions []client.Condition, change client.Mutation) (client.WriteResult, error) {
	var written client.WriteResult
	write := client.Write{PartitionKey: c.key, RequestID: c.requestID, Conditions: conditions, Mutations: []client.Mutation{change}}
	err := c.sendRequest(kind, func(ctx context.Context) (err error) {
		written, err = c.client.Write(ctx, write)
		return err
	})
	return written, err
}

// putItem often replaces an item that never expires with one that does, whose expiry must not uncover the former.
func (c *expiringClient) putItem() {
	sortKey := registerKeys[c.random.IntN(len(registerKeys))]
	stored := client.Item{SortKey: sortKey, Value: strconv.AppendInt(nil, 1+c.random.Int64N(1e12), 10)}
	if c.random.IntN(3) > 0 {
		stored.ExpireTime = time.Now().Add(time.Duration(c.random.Int64N(int64(8 * time.Second >> c.random.IntN(7))))).Truncate(time.Microsecond)
		if c.sdk != nil && c.sdk.hasMillisecondTimes {
			stored.ExpireTime = stored.ExpireTime.Truncate(time.Millisecond)
		}
	}
	var conditions []client.Condition
	previous, isPresent := c.current.State[sortKey]
	if c.random.IntN(2) == 0 {
		conditions = []client.Condition{{SortKey: sortKey, Version: previous.Version}}
	}
	written, err := c.sendWrite("puts", conditions, client.PutWithExpireTime(sortKey, stored.Value, stored.ExpireTime))
	if len(conditions) > 0 {
		if c.observeItem(sortKey, isPresent && err == nil); isPresent && errors.Is(err, client.ErrConditionFailed) {
			return
		}
	}
	c.recordError(err)
	stored.Version = written.Version
	c.storeItem(convertExpiringItem(stored))
}

func (c *expiringClient) storeItem(stored expiringItem) {
	c.current.State[stored.SortKey], c.current.Put = stored, &stored
}

func (c *expiringClient) incrementItem() {
	sortKey := registerKeys[c.random.IntN(len(registerKeys))]
	written, err := c.sendWrite("increments", nil, client.Increment(sortKey, 1))
	if c.recordError(err); err != nil {
		return
	}
	c.observeItem(sortKey, written.Counters[0] != 1)
	counter, isPresent := c.current.State[sortKey]
	if !isPresent {
		counter.ExpireTime = maxTime
	}
	// An absent counter is 0.
	if previous, _ := strconv.ParseInt(string(counter.Value), 10, 64); written.Counters[0] != previous+1 {
		c.recordError(fmt.Errorf("an increment of %d returned %d", previous, written.Counters[0]))
	}
	counter.item = item{sortKey, strconv.AppendInt(nil, written.Counters[0], 10), written.Version}
	c.storeItem(counter)
}

func (c *expiringClient) scanKey() {
	var page client.Page
	c.recordError(c.sendRequest("scans", func(ctx context.Context) (err error) {
		page, err = c.client.Scan(ctx, c.key, client.ScanOptions{})
		return err
	}))
	state := expiringState{}
	for _, found := range page.Items {
		state[found.SortKey] = convertExpiringItem(found)
	}
	c.current.Observed, c.current.State, c.current.ReadKeys = state, state, registerKeys
}

// callWorkflow sometimes sends a request. The next operation is then a purge, after which no reply step may run.
func (c *expiringClient) callWorkflow() {
	var called client.CallResult
	input := command{ID: c.requestID}
	if c.hasOpenRequest = c.random.IntN(8) == 0; c.hasOpenRequest {
		input.Request = &requestPlan{ReplyMethod: countReplyMethod, Timeout: 400 * time.Millisecond, Sleep: 200 * time.Millisecond << c.random.IntN(3)}
	}
	message := client.Message{Type: accountType, ID: c.key, Method: applyMethod, Input: encodeJSON(input), RequestID: c.requestID}
	c.recordError(c.sendRequest("calls", func(ctx context.Context) (err error) {
		called, err = c.client.Call(ctx, message)
		return err
	}))
	state := decodeJSON[accountState](called.Output)
	if c.stepCount++; state.StepCount != c.stepCount && c.current.Error == "" {
		c.recordError(fmt.Errorf("a call returned step %d, expected %d", state.StepCount, c.stepCount))
	}
	c.storeItem(expiringItem{item{SortKey: stepPrefix + state.Nonce}, maxTime})
}

// queryWorkflow requires that the workflow exists from its first step until the next purge.
func (c *expiringClient) queryWorkflow() {
	var called client.CallResult
	message := client.Message{Type: accountType, ID: c.key, Method: queryMethod, Input: encodeJSON(command{}), ReadOnly: true, RequireExisting: true}
	err := c.sendRequest("queries", func(ctx context.Context) (err error) {
		called, err = c.client.Call(ctx, message)
		return err
	})
	// The query has no request ID, so a repetition can have another result.
	c.requests = c.requests[:len(c.requests)-1]
	if c.stepCount == 0 && !errors.Is(err, client.ErrNotFound) || decodeJSON[accountState](called.Output).StepCount != c.stepCount {
		c.recordError(errors.Join(err, fmt.Errorf("a query returned %q after %d steps", called.Output, c.stepCount)))
	}
}

// readHistory requires one record for each step since the last purge.
func (c *expiringClient) readHistory() {
	const pageLimit = 2
	var entries []historyEntry
	c.recordError(c.sendRequest("history reads", func(ctx context.Context) (err error) {
		entries, err = c.fixture.readHistory(ctx, &keyHistory{Key: c.key, WorkflowType: accountType}, pageLimit)
		return err
	}))
	if len(entries) != c.stepCount || len(entries) > 0 && entries[len(entries)-1].Number != c.stepCount {
		c.recordError(fmt.Errorf("the history is %+v after %d steps", entries, c.stepCount))
	}
}

func (c *expiringClient) purgeKey() {
	request := &keelsonv1.PurgeRequest{PartitionKey: c.key, RequestId: c.requestID}
	c.recordError(c.sendRequest(purgeKind, func(ctx context.Context) error {
		_, err := c.client.Purge(ctx, request)
		return err
	}))
	c.current.State, c.stepCount, c.hasOpenRequest = expiringState{}, 0, false
}

// repeatRequest changes no state, also after a purge.
func (c *expiringClient) repeatRequest() {
	if len(c.requests) == 0 {
		c.scanKey()
		return
	}
	err := c.sendRequest("repeats", c.requests[c.random.IntN(len(c.requests))])
	if errors.Is(err, client.ErrAlreadyExists) {
		c.current.Kind += " of a purged reply"
	} else if !errors.Is(err, client.ErrConditionFailed) {
		c.recordError(err)
	}
}
