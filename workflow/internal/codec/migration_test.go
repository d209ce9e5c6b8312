package codec

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// renamedHub reads Hub from the earlier name Depot.
type renamedHub struct{ Hub string }

func (r *renamedHub) UnmarshalJSON(data []byte) error {
	var fields map[string]any
	err := json.Unmarshal(data, &fields)
	if r.Hub, _ = fields["Depot"].(string); r.Hub == "" {
		r.Hub, _ = fields["Hub"].(string)
	}
	return err
}

func TestRenamedFieldWithZeroValueIsRead(t *testing.T) {
	expectState(t, `[{"Depot":""},{"Depot":null}]`, func(s *[]renamedHub) { (*s)[0].Hub = "a" }, `[{"Hub":"a"},{"Hub":""}]`)
}

func TestStepThatOnlyEmitsRenamesNoField(t *testing.T) {
	expectStateAfterEffect[renamedHub](t, `{"Depot":"AMS"}`, ``)
}

// namedStatus was stored as a number.
type namedStatus string

func (s *namedStatus) UnmarshalJSON(data []byte) error {
	if string(data) == "0" {
		data = []byte(`"booked"`)
	}
	return json.Unmarshal(data, (*string)(s))
}

func TestUnchangedZeroValueKeepsItsKind(t *testing.T) {
	expectStateAfterEffect[struct{ Status namedStatus }](t, `{"Status":0}`, ``)
}

func TestDefaultsDoNotExceedStateLimit(t *testing.T) {
	const storedInvoice = `{"Cents":1,"Number":"1"}`
	stored := `{"Invoices":[` + strings.Repeat(storedInvoice+",", 30_000) + storedInvoice + `]}`
	expectStateAfterEffect[struct{ Invoices []invoice }](t, stored, ``)
}

// stopList refuses to encode a single stop.
type stopList []int

func (l stopList) MarshalJSON() ([]byte, error) {
	if len(l) == 1 {
		return nil, errors.New("a route needs two stops")
	}
	return json.Marshal([]int(l))
}

func (l *stopList) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*[]int)(l)) }

func TestSampleThatCannotBeEncodedFailsNoStep(t *testing.T) {
	type trip struct {
		Route  stopList
		Parcel parcel
	}
	expectStateAfterEffect[trip](t, `{"Route":[1,2,3,4,5,6,7,8,9],"Parcel":{"id":"a"}}`, `{"Route":[1,2,3,4,5,6,7,8,9],"Parcel":{"id":"a","n":0}}`)
	// Only a field that no default explains is sampled.
	expectStateAfterEffect[trip](t, `{"Route":[1,2,3,4,5,6,7,8,9],"Parcel":{"id":"a","x":1}}`, ``)
}

// rotationCount belongs to TestEncodingOrderOfSetIsNoChange.
var rotationCount int

// rotatingSet has another order in each encoding, like a set that ranges over its map.
type rotatingSet []int

func (s rotatingSet) MarshalJSON() ([]byte, error) {
	rotationCount++
	offset := rotationCount % max(1, len(s))
	return json.Marshal([]int(slices.Concat(s[offset:], s[:offset])))
}

func (s *rotatingSet) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]int)(s))
	slices.Sort(*s)
	return err
}

type setHolder struct {
	Set   rotatingSet
	Total int
}

func (h *setHolder) UnmarshalJSON(data []byte) error {
	type plain setHolder
	return json.Unmarshal(data, (*plain)(h))
}

func TestEncodingOrderOfSetIsNoChange(t *testing.T) {
	const stored = `{"Set":[1,2,3,4,5,6,7],"Total":12,"x":9}`
	expectState(t, stored, func(*setHolder) {}, ``)
	encoded, err := runStep(stored, func(h *setHolder) { h.Total = 21 })
	if err != nil || !strings.HasSuffix(encoded, `"Total":21,"x":9}`) {
		t.Fatalf("the state is %s (error: %v), expected the new total and the unknown field", encoded, err)
	}
}

// envelope is a tagged union whose tag is beside the object that it describes.
type envelope struct {
	Kind   string
	Detail struct{ Cents int }
}

func (e *envelope) UnmarshalJSON(data []byte) error {
	var fields struct {
		Kind   string
		Detail map[string]json.RawMessage
	}
	err := errors.Join(json.Unmarshal(data, &fields), json.Unmarshal(fields.Detail["Cents"], &e.Detail.Cents))
	if e.Kind = fields.Kind; e.Kind == "fuel" && err == nil {
		var fee int
		err = json.Unmarshal(fields.Detail["Fee"], &fee)
		e.Detail.Cents += fee
	}
	return err
}

// checkedEnvelopes refuses a state that lacks some of its charges, unless Count is 0.
type checkedEnvelopes struct {
	Count   int
	Note    string
	Charges []envelope
}

func (c *checkedEnvelopes) UnmarshalJSON(data []byte) error {
	type plain checkedEnvelopes
	if err := json.Unmarshal(data, (*plain)(c)); err != nil || c.Count == 0 || c.Count == len(c.Charges) {
		return err
	}
	return errors.New("the count differs")
}

func TestTagOfParentDecidesWhetherFieldIsRead(t *testing.T) {
	var charges string
	for index := range 40 {
		charges += fmt.Sprintf(`{"Kind":"fuel","Detail":{"Cents":%d,"Fee":%d}},`, index, 1+index)
	}
	for _, field := range []string{`"Count":41`, `"Note":"` + strings.Repeat("a", 5000) + `"`} {
		stored := `{` + field + `,"Charges":[` + charges + `{"Kind":"toll","Detail":{"Cents":140,"Fee":50}}]}`
		expectLoss(t, stored, func(s *checkedEnvelopes) { s.Charges[0].Detail.Cents++ }, "/Charges/40/Detail/Fee")
	}
}

func TestElementsWithMapsMigrateInLinearTime(t *testing.T) {
	var history []string
	for index := range 500 {
		history = append(history, fmt.Sprintf(`{"Dollars":2,"Quantities":{"sku-%d":1}}`, index))
	}
	stored := `{"Count":500,"History":[` + strings.Join(history, ",") + `]}`
	decodedByteCount = 0
	_, err := runStep(stored, func(s *checkedHistory) { s.History[0].Cents++ })
	testutil.RequireNoError(t, err)
	if limit := 8 * maxVariantCount * len(stored); decodedByteCount > limit {
		t.Errorf("the step decoded %d bytes, expected at most %d", decodedByteCount, limit)
	}
}

// numberedSet generates a number, beside a set without a fixed order.
type numberedSet struct {
	Set    rotatingSet
	Number string
}

func (n *numberedSet) UnmarshalJSON(data []byte) error {
	type plain numberedSet
	n.Number = rand.Text()
	return json.Unmarshal(data, (*plain)(n))
}

func TestEncodingOrderOfSetHidesNoGeneratedValue(t *testing.T) {
	var state numberedSet
	before, err := For[numberedSet]().DecodeState([]byte(`{"Set":[1,2,3,4,5,6,7,8,9,10,11]}`), &state)
	testutil.RequireNoError(t, err)
	if encoded, err := before.EncodeChange(&state, true); err != nil || !strings.Contains(string(encoded), state.Number) {
		t.Fatalf("the state is %s (error: %v), expected the number %s in it", encoded, err, state.Number)
	}
}

func TestEncodingOrderOfSetChangesNoField(t *testing.T) {
	type trip struct {
		Load  struct{ Set rotatingSet }
		Stops []int
	}
	const load = `"Load":{"Set":[1,2,3,4,5,6,7],"x":9}`
	expectState(t, `{`+load+`,"Stops":[1,2]}`, func(s *trip) { slices.Reverse(s.Stops) }, `{`+load+`,"Stops":[2,1]}`)
}

// keyList was stored as a map.
type keyList []string

func (l *keyList) UnmarshalJSON(data []byte) error {
	var legacy map[string]time.Time
	if json.Unmarshal(data, &legacy) != nil {
		return json.Unmarshal(data, (*[]string)(l))
	}
	*l = slices.Sorted(maps.Keys(legacy))
	return nil
}

func TestKeysOfMigratedMapAreRead(t *testing.T) {
	expectState(t, `{"Keys":{"a":"2020-01-01T00:00:00Z"}}`, func(s *struct{ Keys keyList }) { s.Keys = append(s.Keys, "b") }, `{"Keys":["a","b"]}`)
}

func TestUnknownFieldCostsFewDecodings(t *testing.T) {
	stored := `{"Document":"` + strings.Repeat("AAAA", 1000) + `","x":"unknown"}`
	decodedByteCount = 0
	_, err := runStep(stored, func(s *checkedHistory) { s.Document[0]++ })
	testutil.RequireNoError(t, err)
	if limit := 12 * len(stored); decodedByteCount > limit {
		t.Errorf("the step decoded %d bytes, expected at most %d", decodedByteCount, limit)
	}
}
