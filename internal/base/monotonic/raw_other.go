//go:build !linux

package monotonic

import "time"

var processStartTime = time.Now()

func readRawClock() time.Duration { return time.Since(processStartTime) }
