package codec

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type (
	parcel struct {
		ID    string `json:"id"`
		Count int    `json:"n"`
	}
	depot struct {
		Total    int               `json:"total,omitempty"`
		Current  *parcel           `json:"current,omitempty"`
		Previous *parcel           `json:"previous,omitempty"`
		Hidden   parcel            `json:"hidden,omitzero"`
		Queue    []parcel          `json:"queue,omitempty"`
		Done     []*parcel         `json:"done,omitempty"`
		Shelves  map[string]parcel `json:"shelves,omitempty"`
	}
)

func runStep[State any](stored string, change func(*State)) (string, error) {
	var state State
	before, err := For[State]().DecodeState([]byte(stored), &state)
	if err != nil {
		return "", err
	}
	change(&state)
	encoded, err := before.EncodeChange(&state, false)
	return string(encoded), err
}

// expandFixture replaces the letters A to C with parcels that have the unknown field x.
func expandFixture(text string) string {
	parcels := map[string]string{"A": `{"id":"a","n":1,"x":"of a"}`, "B": `{"id":"b","n":2,"x":"of b"}`, "C": `{"id":"c","n":3}`}
	return regexp.MustCompile(`"[^"]*"|[ABC]`).ReplaceAllStringFunc(text, func(token string) string { return cmp.Or(parcels[token], token) })
}

func expectState[State any](t *testing.T, stored string, change func(*State), expected string) {
	t.Helper()
	encoded, err := runStep(expandFixture(stored), change)
	if expected = expandFixture(expected); err != nil || encoded != expected {
		t.Errorf("%s became %s (error: %v), expected %s", stored, encoded, err, expected)
	}
}

func expectLoss[State any](t *testing.T, stored string, change func(*State), path string) {
	t.Helper()
	encoded, err := runStep(expandFixture(stored), change)
	if err == nil || !strings.Contains(err.Error(), path+" is unknown") || !strings.Contains(err.Error(), "Unknown map") {
		t.Errorf("%s became %s (error: %v), expected an error with %s and the remedy", stored, encoded, err, path)
	}
}

func TestUnknownAndUnchangedFieldsKeepStoredBytes(t *testing.T) {
	increment := func(d *depot) { d.Total++ }
	expectState(t, `{"x":1}`, func(*depot) {}, ``)
	expectState(t, `{ "x": [9007199254740993, {}], "Total": 1 }`, increment, `{"total":2,"x":[9007199254740993, {}]}`)
	expectState(t, `{"total":0,"x":1}`, increment, `{"total":1,"x":1}`)
	expectState(t, `{"Total":1,"x":1}`, func(d *depot) { d.Total = 0 }, `{"x":1}`)
	expectState(t, `{"hidden":{"x":1}}`, increment, `{"total":1,"hidden":{"x":1}}`)
	expectState(t, `{"queue":[ {"x":1.0,"id":"<"} ],"current":A}`, increment, `{"total":1,"current":A,"queue":[ {"x":1.0,"id":"<"} ]}`)
	expectState(t, `{"queue":[A],"current":C}`, func(d *depot) { d.Current = nil }, `{"queue":[A]}`)
	expectState(t, `{"a":A,"A":C}`, func(m *map[string]parcel) { delete(*m, "A") }, `{"a":A}`)

	type twoCases struct {
		Lower int `json:"id,omitempty"`
		Upper int `json:"ID"`
		Total int `json:"total"`
	}
	expectState(t, `{"id":0,"ID":5,"x":1}`, func(s *twoCases) { s.Total++ }, `{"ID":5,"total":1,"id":0,"x":1}`)
}

func TestLossOfNestedUnknownFieldFailsStep(t *testing.T) {
	expectLoss(t, `{"queue":[C,B]}`, func(d *depot) { d.Queue = append(slices.Delete(d.Queue, 1, 2), parcel{"b", 9}) }, "/queue/1/x")
	expectLoss(t, `{"queue":[A]}`, func(d *depot) { d.Queue[0].Count++ }, "/queue/0/x")
	expectLoss(t, `{"current":A}`, func(d *depot) { d.Current = &parcel{"new", 1} }, "/current/x")
	expectLoss(t, `{"current":A}`, func(d *depot) { d.Previous, d.Current = d.Current, nil }, "/current/x")
	expectLoss(t, `{"hidden":A}`, func(d *depot) { d.Hidden = parcel{} }, "/hidden/x")
	expectLoss(t, `{"hidden":{"x":1}}`, func(d *depot) { d.Hidden.Count++ }, "/hidden/x")
	expectLoss(t, `{"shelves":{"1":A,"2":C}}`, func(d *depot) { delete(d.Shelves, "2") }, "/shelves/1/x")
	expectLoss(t, `[C,A]`, func(queue *[]parcel) { slices.Reverse(*queue) }, "/1/x")
	expectLoss(t, `A`, func(root **parcel) { *root = nil }, "/x")

	type legacy struct {
		TrackingID
		Current parcel
	}
	expectLoss(t, `{"Current":A}`, func(s *legacy) { s.Current.Count++ }, `"x"`)
}

func TestEmbeddedMapCarriesUnknownFields(t *testing.T) {
	type carrier struct {
		ID    string                     `json:"id"`
		Other map[string]json.RawMessage `json:",embed"`
	}
	encoded, err := runStep(`[{"id":"a","x":1}]`, func(queue *[]carrier) {
		(*queue)[0].ID = "b"
		*queue = slices.Insert(*queue, 0, carrier{ID: "c"})
	})
	if expected := `[{"id":"c"},{"id":"b","x":1}]`; err != nil || encoded != expected {
		t.Fatalf("the state is %s (error: %v), expected %s", encoded, err, expected)
	}
}

// migrating replaces the stored field Dollars.
type migrating struct{ Cents int }

func (m *migrating) UnmarshalJSON(data []byte) error {
	var fields struct{ Cents, Dollars int }
	err := json.Unmarshal(data, &fields)
	m.Cents = fields.Cents + 100*fields.Dollars
	return err
}

func TestUnmarshalMethodKeepsOnlyUnreadFields(t *testing.T) {
	encoded, err := runStep(`{"Dollars":5,"x":1}`, func(state *migrating) { state.Cents++ })
	if expected := `{"Cents":501,"x":1}`; err != nil || encoded != expected {
		t.Fatalf("the state is %s (error: %v), expected %s", encoded, err, expected)
	}
}

func TestNestedUnmarshalMethodHidesNoUnknownField(t *testing.T) {
	type ledger struct {
		Entries []migrating
		Total   int
	}
	change := func(s *ledger) { s.Entries[0].Cents++ }
	expectState(t, `{"Entries":[{"Dollars":5},{"Dollars":0}]}`, change, `{"Entries":[{"Cents":501},{"Cents":0}],"Total":0}`)
	expectState(t, `{"Entries":[{"Dollars":5,"x":0}]}`, func(s *ledger) { s.Total++ }, `{"Entries":[{"Dollars":5,"x":0}],"Total":1}`)
	expectLoss(t, `{"Entries":[{"Dollars":5},{"Dollars":5,"x":false}]}`, change, "/Entries/1/x")
	expectLoss(t, `[{"x":true}]`, func(entries *[]migrating) { *entries = nil }, "/0/x")
}

// versioned stored dollars in Amount at version 1.
type versioned struct {
	Version, Amount int
	Last            *parcel `json:",omitempty"`
}

func (v *versioned) UnmarshalJSON(data []byte) error {
	type plain versioned
	err := json.Unmarshal(data, (*plain)(v))
	if v.Version == 1 {
		v.Version, v.Amount = 2, 100*v.Amount
	}
	return err
}

func TestMigrationIsStoredCompletely(t *testing.T) {
	change := func(s *versioned) { s.Amount++ }
	expectState(t, `{"Version":1,"Amount":5,"x":1}`, change, `{"Version":2,"Amount":501,"x":1}`)
	expectState(t, `{"Version":2,"Amount":5,"Last":A}`, change, `{"Version":2,"Amount":6,"Last":A}`)
	expectLoss(t, `{"Version":1,"Amount":5,"Last":A}`, change, "/Last/x")
}

// Release 0.1.0 stored any json.RawMessage that encoding/json accepts.
func TestStateWithMalformedRawMessageDecodes(t *testing.T) {
	type webhook struct {
		Body json.RawMessage
		Note string
	}
	for _, body := range []string{`{"a":1,"a":2}`, `"\ud800"`, "\"\xfc\""} {
		stored := `{"Body":` + body + `,"Note":""}`
		expectState(t, stored, func(s *webhook) { s.Note = "n" }, `{"Body":`+body+`,"Note":"n"}`)
		_, err := runStep(stored, func(s *webhook) { s.Note = "\xfc" })
		expectError(t, err, "invalid UTF-8")
		var queried webhook
		if err := For[webhook]().DecodeKnownFields([]byte(stored), &queried); err != nil || string(queried.Body) != body {
			t.Errorf("a query read %s (error: %v), expected %s", queried.Body, err, body)
		}
	}
}

// generated gives a missing ID a random value.
type generated struct {
	ID    string `json:"id"`
	Count int    `json:"n"`
}

func (g *generated) UnmarshalJSON(data []byte) error {
	type plain generated
	g.ID = rand.Text()
	return json.Unmarshal(data, (*plain)(g))
}

func TestGeneratedDefaultLosesNoUnknownField(t *testing.T) {
	expectState(t, `{"n":1,"x":9}`, func(state *generated) { state.ID = "a" }, `{"id":"a","n":1,"x":9}`)
	_, err := runStep(`{"Inner":{"n":1,"x":9}}`, func(state *struct{ Inner generated }) { state.Inner.Count++ })
	if err == nil || !strings.Contains(err.Error(), "/Inner/x") {
		t.Errorf("the error is %v, expected one that names the nested field", err)
	}
}

// renamedFlag reads the field "paid" as Settled, and gives a missing Group one of two values.
type renamedFlag struct {
	Settled bool
	Group   int
}

func (r *renamedFlag) UnmarshalJSON(data []byte) error {
	type plain renamedFlag
	decoded := struct {
		plain
		Paid bool `json:"paid"`
	}{plain: plain{Group: int(rand.Text()[0] % 2)}}
	err := json.Unmarshal(data, &decoded)
	*r = renamedFlag{decoded.Settled || decoded.Paid, decoded.Group}
	return err
}

func TestRandomDefaultNeitherBlocksMigrationNorLosesField(t *testing.T) {
	for range 100 {
		expectState(t, `{"paid":true,"x":9}`, func(state *renamedFlag) { state.Group = 2 }, `{"Settled":true,"Group":2,"x":9}`)
	}
}

// typedMap decodes all fields as V, and reads "old" as New.
type typedMap[V comparable] struct{ New V }

func (m *typedMap[V]) UnmarshalJSON(data []byte) error {
	var fields map[string]V
	err := json.Unmarshal(data, &fields)
	m.New = cmp.Or(fields["New"], fields["old"])
	return err
}

// rawMigration reads "old" as text, and generates a missing ID.
type rawMigration struct{ ID, New string }

func (m *rawMigration) UnmarshalJSON(data []byte) error {
	var decoded struct {
		ID, New string
		Old     json.RawMessage
	}
	err := json.Unmarshal(data, &decoded)
	*m = rawMigration{cmp.Or(decoded.ID, rand.Text()), cmp.Or(decoded.New, string(decoded.Old))}
	return err
}

func TestUntypedDecodersEraseOnlyFieldsThatTheyRead(t *testing.T) {
	expectState(t, `{"old":true,"x":true}`, func(state *typedMap[bool]) { state.New = false }, `{"New":false,"x":true}`)
	expectState(t, `{"old":"a","x":"b"}`, func(state *typedMap[string]) { state.New = "c" }, `{"New":"c","x":"b"}`)
	expectState(t, `{"old":5,"x":9}`, func(state *rawMigration) { state.ID = "a" }, `{"ID":"a","New":"5","x":9}`)
}

func TestDeferredBaselineGivesTheSameResult(t *testing.T) {
	changes := []func(*parcel){func(*parcel) {}, func(p *parcel) { p.Count = 0 }, func(p *parcel) { p.Count++ }}
	for _, stored := range []string{`{"id":"a","n":1}`, `{"n": 1, "id": "a"}`, `{"id":"a"}`, `{"ID":"a","n":0}`, `{"id":"a","n":1,"x":2}`, `null`} {
		for index, change := range changes {
			for _, hasOtherChanges := range []bool{false, true} {
				encodeStep := func(mayDefer bool) (encodings [2]string) {
					var state parcel
					before, decodeErr := For[parcel]().DecodeStateDeferred([]byte(stored), &state, mayDefer)
					change(&state)
					encoded, encodeErr := before.EncodeChange(&state, hasOtherChanges)
					if err := cmp.Or(decodeErr, encodeErr); err != nil {
						t.Fatal(err)
					}
					if encodings[0] = string(encoded); encoded == nil && !hasOtherChanges {
						encodings[1] = string(before.EncodeDefaults(&state))
					}
					return encodings
				}
				if actual, expected := encodeStep(true), encodeStep(false); actual != expected {
					t.Errorf("change %d of %s with hasOtherChanges=%v gives %q, expected %q", index, stored, hasOtherChanges, actual, expected)
				}
			}
		}
	}
}
