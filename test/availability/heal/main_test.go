// Package heal tests, on real processes and with checked histories, that a cluster returns to full redundancy and
// balance by itself. With -measure the tests run at a larger size and also assert their speed goals.
package heal

import (
	"flag"
	"os"
	"testing"

	"github.com/dilworth-freight/keelson/test/harness"
)

var isMeasuring = flag.Bool("measure", false, "run at a larger size and assert the speed goals; needs idle cores")

func TestMain(m *testing.M) {
	if directory := os.Getenv(breakpointVariable); directory != "" {
		os.Exit(runServer(directory))
	}
	harness.Main(m)
}

// selectSize returns small, or large with -measure.
func selectSize(small, large int) int {
	if *isMeasuring {
		return large
	}
	return small
}
