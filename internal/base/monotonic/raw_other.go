//go:build !linux

package monotonic

import "time"

var processStartTime = time.Now()

func readRawClock() time.Duration { return time.Since(processStartTime) }

// ReadBootID returns 0, because this clock starts with the process.
func ReadBootID() uint64 { return 0 }
