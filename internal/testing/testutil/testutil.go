// Package testutil holds the assertions and values that the tests of several packages share.
package testutil

import (
	"testing"
	"time"
)

const pollInterval = 20 * time.Millisecond

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireEqual ends the test if actual differs from expected.
func RequireEqual[T comparable](t testing.TB, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %#v, expected %#v", actual, expected)
	}
}

// RequireValue is RequireEqual with a description of the value in its message.
func RequireValue[T comparable](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}

// WaitUntil polls condition, and ends the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s", timeout, description)
		}
	}
}
