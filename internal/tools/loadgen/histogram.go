package loadgen

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxLatency = 10 * time.Minute
	// Recorded latencies are exact to 1%.
	significantDigits = 2
)

// Histogram is a mergeable distribution of latencies in microseconds. The zero value is empty. Its JSON form is
// HdrHistogram's compressed encoding.
type Histogram struct {
	counts *hdrhistogram.Histogram
}

func (h *Histogram) allocateCounts() {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
}

// RecordLatency adds one latency.
func (h *Histogram) RecordLatency(latency time.Duration) {
	h.allocateCounts()
	_ = h.counts.RecordValue(min(latency, maxLatency).Microseconds()) // It fails only outside the clamped range.
}

// MergeHistogram adds the latencies of other.
func (h *Histogram) MergeHistogram(other Histogram) {
	if other.counts != nil {
		h.allocateCounts()
		h.counts.Merge(other.counts)
	}
}

// GetCount returns the number of recorded latencies.
func (h *Histogram) GetCount() int64 {
	if h.counts == nil {
		return 0
	}
	return h.counts.TotalCount()
}

// CountAbove returns the number of recorded latencies that may exceed limit.
func (h *Histogram) CountAbove(limit time.Duration) int64 {
	if h.counts == nil {
		return 0
	}
	var count int64
	for _, bar := range h.counts.Distribution() {
		if bar.To > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

// GetQuantile returns the latency at quantile (0 to 1) among the recorded latencies and errorCount infinite ones.
func (h *Histogram) GetQuantile(quantile float64, errorCount int64) Milliseconds {
	count := h.GetCount()
	rank := math.Ceil(quantile * float64(count+errorCount))
	switch {
	case rank > float64(count):
		return Milliseconds(math.Inf(1))
	case count == 0:
		return 0
	}
	return Milliseconds(float64(h.counts.ValueAtPercentile(100*rank/float64(count))) / 1000)
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	if h.counts == nil {
		return []byte{}, nil
	}
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) error {
	h.counts = nil
	if len(text) == 0 {
		return nil
	}
	counts, err := hdrhistogram.Decode(text)
	if err != nil {
		return fmt.Errorf("decode a latency histogram: %w", err)
	}
	h.counts = counts
	return nil
}

// Milliseconds is a latency. It is +Inf if the quantile falls among failed operations; its JSON form is then the
// string "Infinity".
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(`"Infinity"`), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(text []byte) error {
	if string(text) == `"Infinity"` {
		*m = Milliseconds(math.Inf(1))
		return nil
	}
	return json.Unmarshal(text, (*float64)(m))
}

// String formats the latency with its unit.
func (m Milliseconds) String() string {
	if math.IsInf(float64(m), 1) {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64) + " ms"
}
