package weight

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const tickInterval = 100 * time.Millisecond

var (
	healthy = Signals{HasLoad: true, SyncDuration: time.Millisecond, BusyShare: 0.4, QueueDelay: 200 * time.Microsecond, Cost: 0.1}
	lossy   = Signals{HasLoad: true, BusyShare: 0.4, RetransmissionShare: 0.05}
	busy    = Signals{HasLoad: true, BusyShare: 0.8, QueueDelay: 2 * time.Millisecond, Cost: 0.1}
)

type trackedWeight struct {
	Weight
	now time.Duration
}

func (w *trackedWeight) runFor(duration time.Duration, own Signals, peers ...Signals) {
	if !NeedsPeers(own) {
		peers = nil
	}
	for end := w.now + duration; w.now < end; {
		w.now += tickInterval
		w.Weight = Update(w.Weight, w.now, tickInterval, own, peers)
	}
}

func TestVerdicts(t *testing.T) {
	saturated := Signals{HasLoad: true, BusyShare: 1, QueueDelay: 50 * time.Millisecond, Cost: 0.1}
	hot := Signals{HasLoad: true, BusyShare: 1, QueueDelay: 50 * time.Millisecond, Cost: 0.5}
	// These two are from real machines, of which the first was shedding requests.
	paused := Signals{HasLoad: true, BusyShare: 0.43, QueueDelay: 6 * time.Millisecond, Cost: 0.1}
	idle := Signals{HasLoad: true, BusyShare: 0.12, QueueDelay: 100 * time.Microsecond, Cost: 0.1}
	slowDisk := Signals{SyncDuration: 30 * time.Millisecond}
	for name, test := range map[string]struct {
		own    Signals
		peers  []Signals
		reason Reason
		// values are those after VerdictDelay, and after each of two further steps.
		values []float64
	}{
		"slow syncs of release 0.4.0": {slowDisk, []Signals{healthy}, Disk, []float64{0, 0, 0}},
		"packet loss":                 {lossy, []Signals{healthy}, Network, []float64{0, 0, 0}},
		"busy":                        {busy, []Signals{healthy}, CPU, []float64{0.5, 0.25, 0}},
		"saturated":                   {saturated, []Signals{healthy}, CPU, []float64{0, 0, 0}},
		"saturated beside busy peers": {saturated, []Signals{busy}, CPU, []float64{0, 0, 0}},
		"hot partitions":              {hot, []Signals{healthy}, CPU, []float64{1, 0.5, 0.25}},
		"paused by its host":          {paused, []Signals{idle}, CPU, []float64{0.5, 0.25, 0}},
		"paused once":                 {Signals{HasLoad: true, BusyShare: 0.2, QueueDelay: paused.QueueDelay}, []Signals{idle}, None, []float64{1, 1, 1}},
		"all paused":                  {paused, []Signals{paused}, None, []float64{1, 1, 1}},
		"all disks slow":              {slowDisk, []Signals{slowDisk}, None, []float64{1, 1, 1}},
		"all links lossy":             {lossy, []Signals{lossy}, None, []float64{1, 1, 1}},
		"all saturated":               {saturated, []Signals{{HasLoad: true, BusyShare: 0.95}}, None, []float64{1, 1, 1}},
		"half of the peers busy":      {busy, []Signals{healthy, busy}, None, []float64{1, 1, 1}},
		"peers without reports":       {saturated, []Signals{{}}, None, []float64{1, 1, 1}},
		"busy without a queue":        {Signals{HasLoad: true, BusyShare: 0.8}, []Signals{healthy}, None, []float64{1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var w trackedWeight
			w.runFor(VerdictDelay-tickInterval, test.own, test.peers...)
			testutil.RequireValue(t, "the weight before VerdictDelay", w.GetValue(), 1)
			var values []float64
			for _, duration := range []time.Duration{tickInterval, stepInterval, stepInterval} {
				w.runFor(duration, test.own, test.peers...)
				values = append(values, w.GetValue())
			}
			if !slices.Equal(values, test.values) || w.Reason != test.reason {
				t.Errorf("the weights are %v for the reason %q, expected %v for %q", values, w.Reason, test.values, test.reason)
			}
		})
	}
}

// A node with hot partitions stays a CPU outlier at the weight 0.25, and one slow sync can coincide with any of its verdicts.
func TestBriefDiskOrNetworkSignalDoesNotEmptyCPUOutlier(t *testing.T) {
	hot := Signals{HasLoad: true, BusyShare: 1, QueueDelay: 50 * time.Millisecond, Cost: 0.5}
	slowDisk, lossyLink := hot, hot
	slowDisk.SyncDuration, lossyLink.RetransmissionShare = 16*time.Millisecond, 0.05
	for reason, signals := range map[Reason]Signals{Disk: slowDisk, Network: lossyLink} {
		for offset := time.Duration(0); offset < stepInterval; offset += tickInterval {
			var w trackedWeight
			w.runFor(time.Minute+offset, hot, healthy)
			w.runFor(VerdictDelay-tickInterval, signals, healthy)
			testutil.RequireValue(t, "the weight before VerdictDelay", w.GetValue(), 0.25)
			w.runFor(tickInterval, signals, healthy)
			testutil.RequireValue(t, "the weight after VerdictDelay", w.GetValue(), 0)
			testutil.RequireValue(t, "the reason", w.Reason, reason)
		}
	}
}

// The signals are those of a simulated cluster of four nodes with two hot partitions.
func TestNodeWithHotPartitionKeepsWeightBesideEmptiedPeers(t *testing.T) {
	hot := Signals{HasLoad: true, BusyShare: 1, QueueDelay: 10 * time.Millisecond, Cost: 0.85}
	emptied := Signals{HasLoad: true, BusyShare: 0.44, QueueDelay: 150 * time.Microsecond, LostWeight: 1}
	var w trackedWeight
	w.runFor(time.Minute, hot, hot, emptied, emptied)
	var failure error
	if w.IsZero() {
		failure = errors.New("the weight is 0, expected at least 0.25")
	}
	knownbug.ExpectFailure(t, failure)
}

func TestLossThatOutlastsOverloadOfAllLinksIsNoEvidence(t *testing.T) {
	var w trackedWeight
	w.runFor(15*time.Second, lossy, lossy, lossy)
	w.runFor(SharedLossDelay, lossy, healthy, healthy)
	testutil.RequireValue(t, "the weight at the end of SharedLossDelay", w.GetValue(), 1)
	w.runFor(VerdictDelay, lossy, healthy, healthy)
	testutil.RequireValue(t, "the weight after a lasting loss", w.GetValue(), 0)
}

func TestWeightStaysBetweenThresholds(t *testing.T) {
	var w trackedWeight
	w.runFor(VerdictDelay, busy, healthy)
	w.runFor(time.Hour, Signals{HasLoad: true, BusyShare: 0.55, QueueDelay: time.Millisecond}, healthy)
	testutil.RequireValue(t, "the weight", w.GetValue(), 0.5)
}

func TestRelapsesDelayRecovery(t *testing.T) {
	var w trackedWeight
	for index, expected := range []time.Duration{RecoveryDelay, 4 * RecoveryDelay, 16 * RecoveryDelay, RecoveryDelay} {
		if index == 3 {
			w.runFor(relapseMemory, healthy, healthy)
		}
		w.runFor(VerdictDelay, lossy, healthy)
		w.runFor(expected, healthy, healthy)
		testutil.RequireValue(t, "the weight before the delay", w.GetValue(), 0)
		w.runFor(VerdictDelay, healthy, healthy)
		testutil.RequireValue(t, "the weight after the delay", w.GetValue(), 0.25)
		w.runFor(6*stepInterval, healthy, healthy)
		testutil.RequireValue(t, "the final weight", w.GetValue(), 1)
		testutil.RequireValue(t, "the final reason", w.Reason, None)
	}
}

func TestBusyNodeRepeatsNoFailedRise(t *testing.T) {
	saturated := Signals{HasLoad: true, BusyShare: 1, QueueDelay: 10 * time.Millisecond, Cost: 0.1}
	var w trackedWeight
	w.runFor(VerdictDelay, saturated, busy)
	w.runFor(RecoveryDelay+VerdictDelay, busy, busy)
	testutil.RequireValue(t, "the weight after the first rise", w.GetValue(), 0.75)
	w.runFor(VerdictDelay, saturated, busy)
	w.runFor(time.Hour, busy, busy)
	testutil.RequireValue(t, "the weight an hour after the relapse", w.GetValue(), 0.25)
	w.runFor(4*RecoveryDelay+4*stepInterval, healthy, healthy)
	testutil.RequireValue(t, "the weight after the load has fallen", w.GetValue(), 1)
}

func TestRecurringStolenTimeIsNoRelapse(t *testing.T) {
	var w trackedWeight
	for range 4 {
		w.runFor(VerdictDelay+2*stepInterval, busy, healthy)
		testutil.RequireValue(t, "the weight with stolen time", w.GetValue(), 0)
		w.runFor(2*time.Minute, healthy, healthy)
		testutil.RequireValue(t, "the weight 2 minutes later", w.GetValue(), 1)
	}
}

func TestLoadThatReturnsIsRelapse(t *testing.T) {
	loaded := busy
	loaded.Cost = 2 * healthy.Cost
	var w trackedWeight
	for _, expected := range []float64{1, 0.5} {
		w.runFor(VerdictDelay+stepInterval, loaded, healthy)
		w.runFor(90*time.Second, healthy, healthy)
		testutil.RequireValue(t, "the weight 90 s later", w.GetValue(), expected)
	}
}
