package codec

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// invoice gets a generated number and a default currency if the stored state has none.
type invoice struct {
	Cents            int
	Number, Currency string
}

func (i *invoice) UnmarshalJSON(data []byte) error {
	type plain invoice
	err := json.Unmarshal(data, (*plain)(i))
	i.Number, i.Currency = cmp.Or(i.Number, rand.Text()), cmp.Or(i.Currency, "EUR")
	return err
}

type billed struct {
	Invoice invoice
	Count   int
}

// billedWithDecoder has a decoder of its own.
type billedWithDecoder billed

func (b *billedWithDecoder) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*billed)(b))
}

// requireSuppliedValuesStored runs a step with other changes. getInvoice may also change the state.
func requireSuppliedValuesStored[State any](t *testing.T, stored string, getInvoice func(*State) invoice) {
	t.Helper()
	var state State
	before, err := For[State]().DecodeState([]byte(stored), &state)
	testutil.RequireNoError(t, err)
	seen := getInvoice(&state)
	encoded, err := before.EncodeChange(&state, true)
	testutil.RequireNoError(t, err)
	for _, expected := range []string{`"Number":"` + seen.Number + `"`, `"Currency":"EUR"`} {
		if !strings.Contains(string(encoded), expected) {
			t.Errorf("%s became %s, expected %s in it", stored, encoded, expected)
		}
	}
}

func TestStepStoresValuesThatDecoderSupplied(t *testing.T) {
	for _, storedInvoice := range []string{`{"Cents":5}`, `{"Cents":5,"Number":"1"}`, `{"Cents":5,"Number":"","Currency":""}`} {
		for increment := range 2 {
			stored := `{"Invoice":` + storedInvoice + `}`
			requireSuppliedValuesStored(t, stored, func(s *billed) invoice { s.Count += increment; return s.Invoice })
			requireSuppliedValuesStored(t, stored, func(s *billedWithDecoder) invoice { s.Count += increment; return s.Invoice })
			requireSuppliedValuesStored(t, storedInvoice, func(s *invoice) invoice { s.Cents += increment; return *s })
		}
		requireSuppliedValuesStored(t, `[`+storedInvoice+`]`, func(s *[]invoice) invoice { return (*s)[0] })
	}
}

func TestGeneratedValueBesideUnknownFieldFailsStep(t *testing.T) {
	increment := func(s *billed) { s.Count++ }
	expectLoss(t, `{"Invoice":{"x":9}}`, increment, "/Invoice/x")
	expectState(t, `{"Invoice":{"Number":"1","x":9}}`, increment, `{"Invoice":{"Number":"1","x":9},"Count":1}`)
}

func TestReadingStepStoresNothingAfterTypeGainedField(t *testing.T) {
	expectState(t, `{"id":"a"}`, func(*parcel) {}, ``)
	expectState(t, `{"n":1, "id":"<"}`, func(*parcel) {}, ``)
	expectState(t, `{"Invoice":{"Cents":5}}`, func(*billed) {}, ``)
}

// event is a tagged union, in which only a pickup has a fee.
type event struct {
	Kind string
	Fee  int `json:",omitempty"`
}

func (e *event) UnmarshalJSON(data []byte) error {
	var header struct{ Kind string }
	if err := json.Unmarshal(data, &header); err != nil || header.Kind != "pickup" {
		e.Kind = header.Kind
		return err
	}
	type plain event
	return json.Unmarshal(data, (*plain)(e))
}

func TestFieldThatAnotherElementReadsIsUnknown(t *testing.T) {
	addEvent := func(s *struct{ Events []event }) { s.Events = append(s.Events, event{}) }
	for _, count := range []int{1, 100} {
		pickups := strings.Repeat(`{"Kind":"pickup","Fee":0},`, count)
		expectLoss(t, `{"Events":[`+pickups+`{"Kind":"customs","Fee":42}]}`, addEvent, fmt.Sprintf("/Events/%d/Fee", count))
	}
}

// decodedByteCount belongs to one test at a time.
var decodedByteCount int

type countedMigration struct {
	Cents      int
	Quantities map[string]int `json:",omitempty"`
}

func (m *countedMigration) UnmarshalJSON(data []byte) error {
	decodedByteCount += len(data)
	var fields struct {
		Cents, Dollars int
		Quantities     map[string]int
	}
	err := json.Unmarshal(data, &fields)
	*m = countedMigration{fields.Cents + 100*fields.Dollars, fields.Quantities}
	return err
}

func TestMigrationOfCollectionTakesLinearTime(t *testing.T) {
	type ledger struct {
		Entries map[string]countedMigration
		History []countedMigration
	}
	var entries, history []string
	for index := range 500 {
		entries, history = append(entries, fmt.Sprintf(`"%d":{"Dollars":1}`, index)), append(history, `{"Dollars":2}`)
	}
	stored := `{"Entries":{` + strings.Join(entries, ",") + `},"History":[` + strings.Join(history, ",") + `]}`
	decodedByteCount = 0
	encoded, err := runStep(stored, func(s *ledger) { s.Entries["new"], s.History = countedMigration{}, s.History[1:] })
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of migrated entries", strings.Count(encoded, `{"Cents":100}`), 500)
	if limit := 20 * len(stored); decodedByteCount > limit {
		t.Errorf("the step decoded %d bytes, expected at most %d", decodedByteCount, limit)
	}
}

// assertedMigration panics on a value that no state has ever had.
type assertedMigration struct{ Cents int }

func (m *assertedMigration) UnmarshalJSON(data []byte) error {
	var fields map[string]any
	err := json.Unmarshal(data, &fields)
	if dollars, found := fields["Dollars"]; found {
		m.Cents = 100 * int(dollars.(float64))
	}
	return err
}

func TestProbeThatPanicsDecoderFailsNoStep(t *testing.T) {
	change := func(s *[]assertedMigration) { (*s)[0].Cents++ }
	expectState(t, `[{"Dollars":5}]`, change, `[{"Cents":501}]`)
	expectLoss(t, `[{"Dollars":5,"x":1}]`, change, "/0/x")
}

// weight had Kilos instead of Grams before version 2.
type weight struct{ Version, Grams int }

func (w *weight) UnmarshalJSON(data []byte) error {
	var fields struct{ Version, Grams, Kilos int }
	err := json.Unmarshal(data, &fields)
	if *w = (weight{2, fields.Grams}); fields.Version < 2 {
		w.Grams = 1000 * fields.Kilos
	}
	return err
}

func TestUnchangedFieldIsNeverHalfMigrated(t *testing.T) {
	type load struct {
		Weight weight
		Total  int
	}
	expectState(t, `{"Weight":{"Kilos":5}}`, func(s *load) { s.Total++ }, `{"Weight":{"Kilos":5},"Total":1}`)
}

func TestUnchangedFieldGainsZeroValue(t *testing.T) {
	type route struct {
		Legs []struct {
			Hub         string
			ArrivalTime time.Time
		}
		Price *big.Int
	}
	expectState(t, `{"Legs":[{"Hub":"a"}]}`, func(s *route) { s.Price = big.NewInt(1) },
		`{"Legs":[{"Hub":"a","ArrivalTime":"0001-01-01T00:00:00Z"}],"Price":1}`)
}

// choiceCount belongs to TestRandomZeroValueIsStored.
var choiceCount int

// choice stands for a random default: it is false in the first five decodings, and then true.
type choice struct{ IsInsured bool }

func (c *choice) UnmarshalJSON(data []byte) error {
	type plain choice
	choiceCount++
	c.IsInsured = choiceCount > 5
	return json.Unmarshal(data, (*plain)(c))
}

func TestRandomZeroValueIsStored(t *testing.T) {
	type policy struct {
		Terms choice
		Total int
	}
	choiceCount = 0
	expectState(t, `{"Terms":{}}`, func(s *policy) { s.Total++ }, `{"Terms":{"IsInsured":false},"Total":1}`)
}

// fee has the default 0.
// checkedHistory refuses a state that lacks some of its entries.
type checkedHistory struct {
	Count    int
	History  []countedMigration
	Document []byte
	Notes    map[string]string
}

func (h *checkedHistory) UnmarshalJSON(data []byte) error {
	type plain checkedHistory
	decodedByteCount += len(data)
	if err := json.Unmarshal(data, (*plain)(h)); err != nil || h.Count == 0 || h.Count == len(h.History) {
		return err
	}
	return errors.New("the count differs")
}

func TestMigrationBesideLargeOrDependentFieldTakesLinearTime(t *testing.T) {
	history := `"History":[` + strings.Repeat(`{"Dollars":2},`, 499) + `{"Dollars":2}]}`
	var notes []string
	for index := range 200 {
		notes = append(notes, fmt.Sprintf(`"%d":"%s"`, index, strings.Repeat("a", 100)))
	}
	for _, field := range []string{`"Count":500`, `"Document":"` + strings.Repeat("AAAA", 5000) + `"`, `"Notes":{` + strings.Join(notes, ",") + `}`} {
		stored := "{" + field + "," + history
		decodedByteCount = 0
		_, err := runStep(stored, func(s *checkedHistory) { s.History[0].Cents++ })
		testutil.RequireNoError(t, err)
		if limit := 50 * len(stored); decodedByteCount > limit {
			t.Errorf("the step decoded %d bytes, expected at most %d", decodedByteCount, limit)
		}
	}
}

// textNumber generates a number for an empty text.
type textNumber string

func (n textNumber) MarshalText() ([]byte, error) { return []byte(n), nil }

func (n *textNumber) UnmarshalText(text []byte) error {
	*n = textNumber(cmp.Or(string(text), "generated"))
	return nil
}

func expectStateAfterEffect[State any](t *testing.T, stored, expected string) {
	t.Helper()
	var state State
	before, err := For[State]().DecodeState([]byte(stored), &state)
	testutil.RequireNoError(t, err)
	encoded, err := before.EncodeChange(&state, true)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, string(encoded), expected)
}

func TestStepThatOnlyEmitsStoresSuppliedValues(t *testing.T) {
	type numbered struct{ Number textNumber }
	expectStateAfterEffect[numbered](t, `{"Number":""}`, `{"Number":"generated"}`)
	expectStateAfterEffect[numbered](t, `{"Number":"","x":9}`, `{"Number":"generated","x":9}`)
	expectStateAfterEffect[numbered](t, `{"Number":"1"}`, ``)
	expectStateAfterEffect[billed](t, `{"Invoice":{"Number":"1"},"x":9}`, `{"Invoice":{"Cents":0,"Number":"1","Currency":"EUR"},"Count":0,"x":9}`)
}

// leg has JSON methods that supply nothing.
type leg struct {
	Hub         string
	ArrivalTime time.Time
}

func (l leg) MarshalJSON() ([]byte, error) {
	type plain leg
	return json.Marshal(plain(l))
}

func (l *leg) UnmarshalJSON(data []byte) error {
	type plain leg
	return json.Unmarshal(data, (*plain)(l))
}

func TestUnchangedFieldWithMarshalMethodGainsZeroTime(t *testing.T) {
	expectStateAfterEffect[struct{ Legs []leg }](t, `{"Legs":[{"Hub":"a"}]}`, `{"Legs":[{"Hub":"a","ArrivalTime":"0001-01-01T00:00:00Z"}]}`)
}

// checkedEvents refuses a state that lacks some of its events.
type checkedEvents struct {
	Count  int
	Events []event
}

func (c *checkedEvents) UnmarshalJSON(data []byte) error {
	type plain checkedEvents
	if err := json.Unmarshal(data, (*plain)(c)); err != nil || c.Count == len(c.Events) {
		return err
	}
	return errors.New("the count differs")
}

func TestFieldThatAnotherElementReadsIsUnknownBesideDependentField(t *testing.T) {
	stored := `{"Count":10,"Events":[` + strings.Repeat(`{"Kind":"pickup","Fee":0},`, 9) + `{"Kind":"customs","Fee":0}]}`
	expectLoss(t, stored, func(s *checkedEvents) { s.Events[0].Fee++ }, "/Events/9/Fee")
}
