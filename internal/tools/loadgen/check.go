package loadgen

import (
	"errors"
	"fmt"
	"sync"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// ErrWrongAnswer marks a response that a linearizable, exactly-once system cannot give.
var ErrWrongAnswer = errors.New("wrong answer")

// wrongAnswerError is one failed check. format identifies the check.
type wrongAnswerError struct{ format, message string }

func (e *wrongAnswerError) Error() string { return ErrWrongAnswer.Error() + ": " + e.message }

func (e *wrongAnswerError) Unwrap() error { return ErrWrongAnswer }

func newWrongAnswer(format string, arguments ...any) error {
	return &wrongAnswerError{format: format, message: fmt.Sprintf(format, arguments...)}
}

// itemHistory is the newest state of one item that this generator has observed. An operation that starts later must
// not observe an older one. The checks hold while other generators write the same item.
type itemHistory struct {
	mutex    sync.Mutex
	version  uint64
	checksum uint64
}

func (h *itemHistory) getVersion() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.version
}

// checkRead checks the result of a read that started when the observed version was minVersion.
func (h *itemHistory) checkRead(key string, sortKey string, item *keelsonv1.Item, minVersion uint64, mustExist bool) error {
	if item == nil {
		if minVersion > 0 {
			return newWrongAnswer("item (%q, %q) is absent after version %d", key, sortKey, minVersion)
		}
		if mustExist {
			return newWrongAnswer("item (%q, %q) is absent, although the preload writes it", key, sortKey)
		}
		return nil
	}
	if err := checkValue(key, sortKey, item.GetValue()); err != nil {
		return err
	}
	if item.GetVersion() < minVersion {
		return newWrongAnswer("item (%q, %q): read version %d after version %d", key, sortKey, item.GetVersion(), minVersion)
	}
	return h.observeVersion(key, sortKey, item.GetVersion(), getChecksum(item.GetValue()))
}

// checkWrite checks the result of a put that started when the observed version was minVersion.
func (h *itemHistory) checkWrite(key string, put *keelsonv1.Put, version, minVersion uint64) error {
	if version <= minVersion {
		return newWrongAnswer("item (%q, %q): wrote version %d after version %d", key, put.GetSortKey(), version, minVersion)
	}
	return h.observeVersion(key, put.GetSortKey(), version, getChecksum(put.GetValue()))
}

func (h *itemHistory) observeVersion(key, sortKey string, version, checksum uint64) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if version == h.version && checksum != h.checksum {
		return newWrongAnswer("item (%q, %q): version %d has two different values", key, sortKey, version)
	}
	if version > h.version {
		h.version = version
		h.checksum = checksum
	}
	return nil
}

// counterHistory summarizes the increments of one counter, whose values start at 1.
type counterHistory struct {
	mutex           sync.Mutex
	lowest, highest int64
	// Acknowledged increments, and increments with an unknown outcome.
	successCount, unknownCount int64
}

func (h *counterHistory) getHighest() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.highest
}

// checkIncrement checks the result of an increment that started when the highest observed value was minValue.
func (h *counterHistory) checkIncrement(name string, value, minValue int64) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lowest == 0 || value < h.lowest {
		h.lowest = value
	}
	h.highest = max(h.highest, value)
	h.successCount++
	if value <= minValue {
		return newWrongAnswer("counter %q: an increment returned %d after the value %d", name, value, minValue)
	}
	return nil
}

// countIncrement records an increment whose resulting value is not known.
func (h *counterHistory) countIncrement(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.successCount++
	} else {
		h.unknownCount++
	}
}

// getExpectedRange returns the bounds of the counter's value after all increments have been applied. The upper bound
// holds only if no other generator increments the counter.
func (h *counterHistory) getExpectedRange() (low, high int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	low = max(h.lowest-1, 0) + h.successCount
	return low, low + h.unknownCount
}

// checkTotal detects lost increments and, if exclusive is set, repeated ones.
func (h *counterHistory) checkTotal(name string, value int64, exclusive bool) error {
	low, high := h.getExpectedRange()
	if value < low || (exclusive && value > high) {
		return newWrongAnswer("counter %q is %d, expected %d to %d", name, value, low, high)
	}
	return nil
}
