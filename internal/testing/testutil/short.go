package testutil

import "testing"

// shortDivisor keeps "go test -short ./..." near one minute.
const shortDivisor = 10

// ScaleCount returns the number of seeds or rounds that a random test runs: fullCount, or a tenth of it with -short.
func ScaleCount[T int | uint64](fullCount T) T {
	if testing.Short() {
		return (fullCount + shortDivisor - 1) / shortDivisor
	}
	return fullCount
}

// SkipIfShort skips a slow test with -short. reason says what takes the time.
func SkipIfShort(t testing.TB, reason string) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short: " + reason)
	}
}
