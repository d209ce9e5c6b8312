package scale

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	recordPath      = "/records"
	maxRecordBytes  = 1 << 30
	maxFailureCount = 10
)

// Record is what one generator has measured, or the merge of several.
type Record struct {
	Result *loadgen.Result `json:"result"`
	// Affected has one element for each fault.
	Affected []AffectedCalls  `json:"affected"`
	History  *checker.History `json:"history"`
	// VerifiedKeyCount is the number of keys whose acknowledged writes were read back after the run.
	VerifiedKeyCount int64         `json:"verified_key_count"`
	Failure          string        `json:"failure"`
	Billing          Billing       `json:"billing"`
	Machines         []MachineLoad `json:"machines"`
}

// uploadRecord makes one attempt, because the collector would count a repeated record twice.
func uploadRecord(ctx context.Context, address string, record *Record) error {
	const timeout = 2 * time.Minute
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	if err := errors.Join(json.NewEncoder(compressor).Encode(record), compressor.Close()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+recordPath, &body)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Transport: loadgen.NewHTTPTransport(false, nil)}).Do(request)
	if err != nil {
		return fmt.Errorf("upload the results: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("the collector refused the results: %s: %s", response.Status, message)
	}
	return nil
}

// recordMerger is the HTTP handler that merges the generators' records.
type recordMerger struct {
	expectedCount int
	// complete is closed when expectedCount records have arrived.
	complete chan struct{}
	// lateSignal gets an element for each record that is among the last 2%.
	lateSignal chan struct{}

	mutex            sync.Mutex
	result           *loadgen.Result
	affected         []AffectedCalls
	history          checker.History
	verifiedKeyCount int64
	billing          Billing
	machines         []MachineLoad
	recordCount      int
	failureCount     int
	failures         []string
}

func newRecordMerger(expectedCount, faultCount int) *recordMerger {
	m := &recordMerger{expectedCount: expectedCount, affected: make([]AffectedCalls, faultCount)}
	m.complete, m.lateSignal = make(chan struct{}), make(chan struct{}, expectedCount)
	if expectedCount == 0 {
		close(m.complete)
	}
	return m
}

func (m *recordMerger) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Records are decoded one at a time, because a decoded histogram is a hundred times larger than its encoding.
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRecordBytes))
	if err == nil {
		err = m.mergeRecord(body)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}

func (m *recordMerger) mergeRecord(body []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	decompressor, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return err
	}
	var record Record
	if err := json.NewDecoder(io.LimitReader(decompressor, maxRecordBytes)).Decode(&record); err != nil {
		return err
	}
	if len(record.Affected) > len(m.affected) {
		return fmt.Errorf("the record has %d faults, and the collector has %d", len(record.Affected), len(m.affected))
	}
	if m.result == nil {
		m.result = record.Result
	} else if record.Result != nil {
		if err := m.result.MergeResult(record.Result); err != nil {
			return err
		}
	}
	for index, calls := range record.Affected {
		m.affected[index].mergeCalls(calls)
	}
	m.verifiedKeyCount += record.VerifiedKeyCount
	m.billing.Charges = append(m.billing.Charges, record.Billing.Charges...)
	m.billing.Entries = append(m.billing.Entries, record.Billing.Entries...)
	m.machines = append(m.machines, record.Machines...)
	if record.History != nil {
		m.history.Merge(record.History)
	}
	if record.Failure != "" {
		m.failureCount++
		if len(m.failures) < maxFailureCount && !slices.Contains(m.failures, record.Failure) {
			m.failures = append(m.failures, record.Failure)
		}
	}
	if m.recordCount++; m.recordCount == m.expectedCount {
		close(m.complete)
	} else if m.recordCount < m.expectedCount && 100*m.recordCount >= 98*m.expectedCount {
		m.lateSignal <- struct{}{}
	}
	return nil
}

// waitForRecords returns when all records have arrived, after timeout, or when the last few seem to be of lost machines.
func (m *recordMerger) waitForRecords(ctx context.Context, timeout time.Duration) error {
	const lateRecordTimeout = 30 * time.Second
	var lateTimeout <-chan time.Time
	for expired := time.After(timeout); ; {
		select {
		case <-m.lateSignal:
			lateTimeout = time.After(lateRecordTimeout)
			continue
		case <-m.complete:
		case <-lateTimeout:
		case <-expired:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
}
