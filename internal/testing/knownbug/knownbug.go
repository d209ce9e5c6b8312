// Package knownbug marks the tests of open bugs, which README.md lists, as expected to fail.
package knownbug

import "testing"

// ExpectFailure takes the result of checking the correct behavior. It fails the test if violation is nil, so that the
// fix of a bug has to turn its test into an ordinary one. The set-up of such a test fails like that of any other.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal(`the known bug did not occur: require the correct behavior, and delete its row in README.md`)
	}
	t.Logf("expected failure: %v", violation)
}
