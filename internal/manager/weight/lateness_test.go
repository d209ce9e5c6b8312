package weight

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func withDelay(s Signals, milliseconds int) Signals {
	s.Delay, s.HasDelay = time.Duration(milliseconds)*time.Millisecond, true
	return s
}

func TestLateAcknowledgementVerdicts(t *testing.T) {
	prompt := withDelay(healthy, 5)
	paused, emptied, recovering, costly := withDelay(healthy, 100), prompt, prompt, withDelay(healthy, 100)
	paused.QueueDelay, emptied.LostWeight, recovering.MeanDelay, costly.Cost = time.Millisecond, 1, time.Second, 2*healthy.Cost
	slowProcessor := Signals{HasLoad: true, BusyShare: 0.65, QueueDelay: 2 * time.Millisecond, Cost: healthy.Cost}
	for name, test := range map[string]struct {
		own      Signals
		peers    []Signals
		duration time.Duration
		value    float64
		reason   Reason
	}{
		"paused":                        {paused, []Signals{prompt}, 2500 * time.Millisecond, 0, CPU},
		"paused once":                   {paused, []Signals{prompt}, 2 * time.Second, 1, None},
		"three times as slow":           {withDelay(healthy, 15), []Signals{prompt}, 41 * time.Second, 0, Network},
		"three times as slow for 30 s":  {withDelay(healthy, 15), []Signals{prompt}, 30 * time.Second, 1, None},
		"third slow node of a cell":     {withDelay(healthy, 19), []Signals{emptied, emptied, prompt, prompt, prompt, prompt, prompt}, time.Hour, 1, None},
		"busy but prompt":               {withDelay(slowProcessor, 9), []Signals{prompt}, time.Hour, 1, None},
		"twice as slow":                 {withDelay(healthy, 10), []Signals{prompt}, time.Hour, 1, None},
		"below the minimum":             {withDelay(healthy, 8), []Signals{withDelay(healthy, 0)}, time.Hour, 1, None},
		"all late":                      {paused, []Signals{paused}, time.Hour, 1, None},
		"all with primaries late":       {paused, []Signals{emptied, emptied, paused}, time.Hour, 1, None},
		"last to recover":               {paused, []Signals{recovering}, time.Minute, 1, None},
		"peers without acknowledgement": {paused, []Signals{healthy}, time.Hour, 1, None},
		"late because of its requests":  {costly, []Signals{prompt}, time.Hour, 0.25, CPU},
	} {
		t.Run(name, func(t *testing.T) {
			var w trackedWeight
			w.runFor(test.duration, test.own, test.peers...)
			testutil.RequireValue(t, "the weight", w.GetValue(), test.value)
			testutil.RequireValue(t, "the reason", w.Reason, test.reason)
		})
	}
}

func TestLateNodeRisesOnlyWhenCloseToPeers(t *testing.T) {
	var w trackedWeight
	prompt := withDelay(healthy, 5)
	for range 3 {
		w.runFor(5*time.Second, withDelay(healthy, 100), prompt)
		w.runFor(time.Hour, withDelay(healthy, 9), prompt)
		testutil.RequireValue(t, "the weight just below the tolerated delay", w.GetValue(), 0)
		w.runFor(2*time.Minute, prompt, prompt)
		testutil.RequireValue(t, "the weight after the recovery", w.GetValue(), 1)
	}
}

func TestOccasionalDelaysDoNotPreventRise(t *testing.T) {
	var w trackedWeight
	prompt := withDelay(healthy, 5)
	w.runFor(5*time.Second, withDelay(healthy, 100), prompt)
	for range 15 {
		w.runFor(9*time.Second, prompt, prompt)
		w.runFor(time.Second, withDelay(healthy, 15), prompt)
	}
	testutil.RequireValue(t, "the weight", w.GetValue(), 1)
}
