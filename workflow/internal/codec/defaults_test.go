package codec

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

type fee struct{ Cents int }

func (f *fee) UnmarshalJSON(data []byte) error {
	type plain fee
	return json.Unmarshal(data, (*plain)(f))
}

// feeWithDefault is a later version of fee, whose default for a missing field is 5.
type feeWithDefault struct{ Cents int }

func (f *feeWithDefault) UnmarshalJSON(data []byte) error {
	type plain feeWithDefault
	f.Cents = 5
	return json.Unmarshal(data, (*plain)(f))
}

type bill[Fee any] struct {
	Fee   Fee
	Total int
}

// commitStep returns the state that a node stores after a step without other changes.
func commitStep[State any](t *testing.T, stored string, change func(*State)) string {
	t.Helper()
	var state State
	before, err := For[State]().DecodeState([]byte(stored), &state)
	testutil.RequireNoError(t, err)
	change(&state)
	encoded, err := before.EncodeChange(&state, false)
	testutil.RequireNoError(t, err)
	if encoded == nil {
		encoded = before.EncodeDefaults(&state)
	}
	if encoded == nil {
		return stored
	}
	return string(encoded)
}

// checkAssignedZero takes a state in which a handler has assigned 0 to the fee.
func checkAssignedZero(t *testing.T, encoded string) error {
	t.Helper()
	var later bill[feeWithDefault]
	testutil.RequireNoError(t, For[bill[feeWithDefault]]().DecodeKnownFields([]byte(encoded), &later))
	if later.Fee.Cents != 0 {
		return fmt.Errorf("the state %s has the fee %d under another default, expected 0", encoded, later.Fee.Cents)
	}
	return nil
}

func TestAssignedDefaultOutlastsChangeOfDefault(t *testing.T) {
	for _, stored := range []string{`{"Fee":{}}`, `{"Fee":{},"Total":0,"x":1}`} {
		for total := range 2 {
			testutil.RequireNoError(t, checkAssignedZero(t, commitStep(t, stored, func(s *bill[fee]) { s.Fee.Cents, s.Total = 0, total })))
			testutil.RequireNoError(t, checkAssignedZero(t, commitStep(t, stored, func(s *bill[struct{ Cents int }]) { s.Fee.Cents, s.Total = 0, total })))
		}
	}
}

func TestReadStoresOnlyMissingDefaults(t *testing.T) {
	for _, stored := range []string{`{"Total":1, "Fee":{"Cents":0}}`, `{"Fee":{"Cents":0,"x":1},"Total":0}`, `{"fee":{"cents":0},"total":0}`} {
		testutil.RequireEqual(t, commitStep(t, stored, func(*bill[fee]) {}), stored)
		testutil.RequireEqual(t, commitStep(t, stored, func(*bill[struct{ Cents int }]) {}), stored)
	}
}

func TestAssignedDefaultBesideUnknownFieldIsStored(t *testing.T) {
	encoded := commitStep(t, `{"Fee":{"x":1}}`, func(s *bill[fee]) { s.Fee.Cents, s.Total = 0, 1 })
	knownbug.ExpectFailure(t, checkAssignedZero(t, encoded))
}
