package tuning

import (
	"runtime"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestGateIsOpenOnlyDuringSlots(t *testing.T) {
	gate := NewBackgroundGate()
	testutil.RequireValue(t, "whether a new gate is open", gate.isOpen(), true)
	gate.Close()
	gate.OpenSlot(minSlotDuration - 1)
	testutil.RequireValue(t, "whether the gate is open for too short a slot", gate.isOpen(), false)
	gate.OpenSlot(time.Hour)
	testutil.RequireValue(t, "whether the gate is open in a slot", gate.isOpen(), true)
	gate.OpenSlot(minSlotDuration)
	time.Sleep(2 * minSlotDuration)
	testutil.RequireValue(t, "whether the gate is open after the slot", gate.isOpen(), false)
	gate.AwaitSlot() // It must return although no slot follows.
}

func TestOnlyWaitingWorkIsOwedSlot(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("AwaitSlot waits only on Linux")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	gate := NewBackgroundGate()
	gate.Close()
	testutil.RequireValue(t, "the slot without a waiter", gate.GetOwedSlot(time.Second), 0)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for !gate.isOpen() {
			gate.AwaitSlot()
		}
	}()
	var slot time.Duration
	for ; slot == 0; runtime.Gosched() {
		slot = gate.GetOwedSlot(time.Second)
	}
	gate.Open()
	<-stopped
	testutil.RequireValue(t, "the slot after a long cycle", slot, maxOwedSlot)
}
