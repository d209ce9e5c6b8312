package harness

import "testing"

func TestMain(m *testing.M) { Main(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
