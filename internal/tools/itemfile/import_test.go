package itemfile

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestUnknownOutcomeIsRepeatedOnlyAfterItsSessionHasExpired(t *testing.T) {
	for failure, expectedCount := range map[error]int{
		wire.ReasonError(wire.Reason_REASON_SESSION_EXPIRED):                                                  2,
		&client.Error{Code: client.ErrUnavailable, Message: wire.SessionExpiredMessage, OutcomeUnknown: true}: 1,
	} {
		message := failure.Error()
		callCount := 0
		err := retryPuts(t.Context(), func(context.Context) error {
			if callCount++; callCount == 1 {
				return failure
			}
			return nil
		})
		testutil.RequireValue(t, "the calls after "+message, callCount, expectedCount)
		testutil.RequireValue(t, "the success after "+message, err == nil, expectedCount == 2)
	}
}

// fakeStore holds one partition key. It keeps the writes that it gets while isDelaying is true, and reports an unknown outcome.
type fakeStore struct {
	mutex      sync.Mutex
	items      map[string]client.Item
	version    uint64
	isDelaying bool
	delayed    []client.Write
	// isContended makes another client write each item after it is read.
	isContended bool
	// contendedKey limits isContended to one sort key, unless it is empty.
	contendedKey string
	readCount    int
	// isExpiring makes each item expire after it is read.
	isExpiring bool
}

func (s *fakeStore) Get(_ context.Context, _, sortKey string) (client.Item, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	item := s.items[sortKey]
	if s.readCount++; s.isExpiring {
		delete(s.items, sortKey)
	}
	if s.version++; s.isContended && (s.contendedKey == "" || s.contendedKey == sortKey) {
		s.items[sortKey] = client.Item{Version: s.version}
	}
	return item, nil
}

func (s *fakeStore) Write(_ context.Context, write client.Write) (client.WriteResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if write.PartitionKey != "shipment" {
		return client.WriteResult{}, nil
	}
	for _, condition := range write.Conditions {
		if s.items[condition.SortKey].Version != condition.Version {
			return client.WriteResult{}, &client.Error{Code: client.ErrConditionFailed}
		}
	}
	if s.isDelaying {
		s.delayed = append(s.delayed, write)
		return client.WriteResult{}, &client.Error{Code: client.ErrDeadlineExceeded, OutcomeUnknown: true}
	}
	s.version++
	value := "first"
	if reflect.DeepEqual(write.Mutations[0], client.PutWithExpireTime("status", []byte("last"), time.Time{})) {
		value = "last"
	}
	s.items["status"] = client.Item{Value: []byte(value), Version: s.version}
	return client.WriteResult{}, nil
}

func importLines(t *testing.T, store *fakeStore, isRepeated bool, lastFields string) error {
	input := `{"partition_key":"shipment","sort_key":"status","value":"first"}` + "\n" + `{"partition_key":"other","value":"x"}` + "\n" +
		`{"partition_key":"shipment","sort_key":"status","value":"last"` + lastFields + "}"
	_, _, err := Import(t.Context(), store, strings.NewReader(input), Position{}, isRepeated, func(Position) error { return nil })
	return err
}

func TestDelayedWriteOfFailedImportReplacesNoLaterLine(t *testing.T) {
	for _, version := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			store := &fakeStore{items: map[string]client.Item{"status": {Version: version}}, version: version, isDelaying: true}
			testutil.RequireValue(t, "the unknown outcome", client.IsOutcomeUnknown(importLines(t, store, false, "")), true)
			synctest.Wait()
			store.isDelaying = false
			startTime := time.Now()
			testutil.RequireNoError(t, importLines(t, store, true, ""))
			testutil.RequireValue(t, "the wait", time.Since(startTime), 0)
			_, _ = store.Write(t.Context(), store.delayed[0])
			testutil.RequireValue(t, "the value", string(store.items["status"].Value), "last")
		})
	}
}

const (
	leaseLine         = `{"partition_key":"shipment","sort_key":"lease","value":"x"}`
	statusLine        = `{"partition_key":"shipment","sort_key":"status","value":"first"}`
	expiredLeaseLine  = `{"partition_key":"shipment","sort_key":"lease","value":"x","expire_time":"1999-01-01T00:00:00Z"}`
	expiredStatusLine = `{"partition_key":"shipment","sort_key":"status","value":"first","expire_time":"1999-01-01T00:00:00Z"}`
)

// checkDelayedWriteAfterExpiredLine repeats an import without a checkpoint. delayedLines form the delayed write.
func checkDelayedWriteAfterExpiredLine(t *testing.T, delayedLines ...string) (violation error) {
	input := strings.Join(delayedLines, "\n") + `
{"partition_key":"other","value":"x"}
{"partition_key":"shipment","sort_key":"status","value":"last"}`
	synctest.Test(t, func(t *testing.T) {
		store := &fakeStore{items: map[string]client.Item{}}
		for _, store.isDelaying = range []bool{true, false} {
			_, _, err := Import(t.Context(), store, strings.NewReader(input), Position{}, false, func(Position) error { return nil })
			synctest.Wait()
			testutil.RequireValue(t, "the failure", err != nil, store.isDelaying)
		}
		if _, err := store.Write(t.Context(), store.delayed[0]); err == nil {
			violation = errors.New("the delayed write has replaced the last line")
		}
	})
	return violation
}

func TestDelayedWriteWithExpiredFirstLineReplacesNoLaterLine(t *testing.T) {
	testutil.RequireNoError(t, checkDelayedWriteAfterExpiredLine(t, expiredLeaseLine, statusLine))
}

func TestDelayedWriteThatExpiresItsFirstItemReplacesNoLaterLine(t *testing.T) {
	testutil.RequireNoError(t, checkDelayedWriteAfterExpiredLine(t, leaseLine, statusLine, expiredLeaseLine))
}

func TestDelayedWriteOfOnlyExpiredLinesReplacesNoLaterLine(t *testing.T) {
	testutil.RequireNoError(t, checkDelayedWriteAfterExpiredLine(t, expiredLeaseLine, expiredStatusLine))
}

func TestDelayedWriteWhoseItemLaterWriteExpiresReplacesNoLaterLine(t *testing.T) {
	knownbug.ExpectFailure(t, checkDelayedWriteAfterExpiredLine(t, leaseLine, statusLine, `{"partition_key":"other","value":"x"}`, expiredLeaseLine))
}

func TestRepeatedImportWaitsBeforeRepeatedKeysThatExpire(t *testing.T) {
	for isRepeated, expectedWait := range map[bool]time.Duration{false: 0, true: maxWriteDelay} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			store := &fakeStore{items: map[string]client.Item{}}
			testutil.RequireNoError(t, importLines(t, store, isRepeated, `,"expire_time":"1999-01-01T00:00:00Z"`))
			testutil.RequireValue(t, "the wait", time.Since(startTime), expectedWait)
		})
	}
}

func TestImportOutlastsOtherWriter(t *testing.T) {
	store := &fakeStore{items: map[string]client.Item{"status": {Version: 1}}, version: 1, isContended: true}
	testutil.RequireNoError(t, importLines(t, store, false, ""))
	testutil.RequireValue(t, "the value", string(store.items["status"].Value), "last")
}

func TestWriteOfShortLivedItemsKeepsItsGuardWhileAnotherItemChanges(t *testing.T) {
	for _, firstPresentIndex := range []int{0, 3} {
		store := &fakeStore{items: map[string]client.Item{}, version: 1, isContended: true, contendedKey: "9"}
		for index := firstPresentIndex; index < 10; index++ {
			store.items[fmt.Sprint(index)] = client.Item{Version: 1}
		}
		testutil.RequireValue(t, "the conditions", fmt.Sprint(importDelayedWrite(t, store, 10, time.Now().Add(5*time.Minute))),
			fmt.Sprint([]client.Condition{{SortKey: fmt.Sprint(firstPresentIndex), Version: 1}}))
		testutil.RequireValue(t, "the read count", store.readCount, firstPresentIndex+1)
	}
}

// importDelayedWrite returns the conditions of a write of the sort keys from 0 to lineCount-1.
func importDelayedWrite(t *testing.T, store *fakeStore, lineCount int, expireTime time.Time) []client.Condition {
	var input strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&input, `{"partition_key":"shipment","sort_key":"%d","value":"x","expire_time":%q}`+"\n", index, expireTime.Format(time.RFC3339))
	}
	store.isDelaying = true
	_, _, err := Import(t.Context(), store, strings.NewReader(input.String()), Position{}, false, func(Position) error { return nil })
	testutil.RequireValue(t, "the unknown outcome", client.IsOutcomeUnknown(err), true)
	return store.delayed[0].Conditions
}

func TestWriteKeepsItsGuardWhileEachGuardExpires(t *testing.T) {
	const lineCount = 3 * maxConflictCount
	store := &fakeStore{items: map[string]client.Item{}, version: 1, isExpiring: true}
	for index := range lineCount {
		store.items[fmt.Sprint(index)] = client.Item{Version: 1}
	}
	testutil.RequireValue(t, "the condition count", len(importDelayedWrite(t, store, lineCount, time.Now().Add(5*time.Minute))), lineCount)
}

func TestWriteTakesAnotherGuardBesideContendedItem(t *testing.T) {
	store := &fakeStore{items: map[string]client.Item{"0": {Version: 1}}, version: 1, isContended: true, contendedKey: "0"}
	testutil.RequireValue(t, "the conditions", fmt.Sprint(importDelayedWrite(t, store, 2, time.Now().Add(time.Hour))),
		fmt.Sprint([]client.Condition{{SortKey: "1"}}))
}
