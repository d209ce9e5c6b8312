//go:build !linux

package tuning

import (
	"sync/atomic"
	"time"
)

// waitForFutex returns at once, so a Parker always waits in the scheduler.
func waitForFutex(*atomic.Uint32, uint32, time.Time) {}

func wakeFutex(*atomic.Uint32) {}

// SleepBriefly is time.Sleep.
func SleepBriefly(duration time.Duration) { time.Sleep(duration) }

func yieldThread() {}
