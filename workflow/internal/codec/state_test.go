package codec

import (
	"encoding/json"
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
	encoded, err := before.EncodeChange(&state)
	return string(encoded), err
}

// expandFixture replaces the letters A to C with parcels that have the unknown field x.
var expandFixture = strings.NewReplacer("A", `{"id":"a","n":1,"x":"of a"}`, "B", `{"id":"b","n":2,"x":"of b"}`, "C", `{"id":"c","n":3}`).Replace

func TestUnknownFieldsSurvive(t *testing.T) {
	for name, test := range map[string]struct {
		stored   string
		change   func(*depot)
		expected string
	}{
		"unchanged":     {`{"x":1}`, func(*depot) {}, ``},
		"top level":     {`{ "x": [9007199254740993, {}], "Total": 1 }`, func(d *depot) { d.Total++ }, `{"total":2,"x":[9007199254740993,{}]}`},
		"omitted":       {`{"total":1,"x":1}`, func(d *depot) { d.Total = 0 }, `{"x":1}`},
		"hidden":        {`{"hidden":{"x":1}}`, func(d *depot) { d.Hidden.Count++ }, `{"hidden":{"id":"","n":1,"x":1}}`},
		"nested":        {`{"current":A}`, func(d *depot) { d.Current.Count++ }, `{"current":{"id":"a","n":2,"x":"of a"}}`},
		"cleared":       {`{"current":A}`, func(d *depot) { d.Current = nil }, `{}`},
		"map":           {`{"shelves":{"1":A,"2":B}}`, func(d *depot) { delete(d.Shelves, "1") }, `{"shelves":{"2":B}}`},
		"append":        {`{"queue":[A,B]}`, func(d *depot) { d.Queue = append(d.Queue, parcel{"c", 3}) }, `{"queue":[A,B,C]}`},
		"prepend":       {`{"queue":[A,B]}`, func(d *depot) { d.Queue = slices.Insert(d.Queue, 0, parcel{"c", 3}) }, `{"queue":[C,A,B]}`},
		"remove":        {`{"queue":[A,B,C]}`, func(d *depot) { d.Queue = slices.Delete(d.Queue, 0, 1) }, `{"queue":[B,C]}`},
		"reorder":       {`{"queue":[A,B,C]}`, func(d *depot) { slices.Reverse(d.Queue) }, `{"queue":[C,B,A]}`},
		"modify":        {`{"queue":[A,B]}`, func(d *depot) { d.Queue[0].Count++ }, `{"queue":[{"id":"a","n":2,"x":"of a"},B]}`},
		"modify target": {`{"done":[A,B]}`, func(d *depot) { d.Done[1].Count++ }, `{"done":[A,{"id":"b","n":3,"x":"of b"}]}`},
		"modify and append": {`{"queue":[A]}`, func(d *depot) {
			d.Queue[0].Count++
			d.Queue = append(slices.Clip(d.Queue), parcel{"c", 3})
		}, `{"queue":[{"id":"a","n":2,"x":"of a"},C]}`},
		"move": {`{"queue":[A,B]}`, func(d *depot) {
			d.Done = append(d.Done, &d.Queue[0])
			d.Queue = d.Queue[1:]
		}, `{"queue":[B],"done":[A]}`},
	} {
		encoded, err := runStep(expandFixture(test.stored), test.change)
		if expected := expandFixture(test.expected); err != nil || encoded != expected {
			t.Errorf("%s: the state is %s (error: %v), expected %s", name, encoded, err, expected)
		}
	}
}

func TestUncertainOwnerIsAnError(t *testing.T) {
	for name, test := range map[string]struct {
		stored string
		change func(*depot)
	}{
		"replace an element":  {`{"queue":[A]}`, func(d *depot) { d.Queue[0] = parcel{"c", 1} }},
		"replace the slice":   {`{"queue":[A]}`, func(d *depot) { d.Queue = []parcel{{"a", 7}} }},
		"remove one of twins": {`{"queue":[A,{"id":"a","n":1,"x":"other"}]}`, func(d *depot) { d.Queue = d.Queue[1:] }},
		"move and modify": {`{"current":A}`, func(d *depot) {
			d.Queue = []parcel{{d.Current.ID, 9}}
			d.Current = nil
		}},
		"move and refill": {`{"current":A}`, func(d *depot) {
			d.Previous = d.Current
			d.Current = &parcel{"c", 3}
		}},
		"move over another": {`{"current":C,"previous":A}`, func(d *depot) {
			d.Previous = d.Current
			d.Current = nil
		}},
		"reorder and modify": {`{"queue":[A,B]}`, func(d *depot) {
			d.Queue[0] = parcel{"b", 12}
			d.Queue[1] = parcel{"a", 11}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := runStep(expandFixture(test.stored), test.change)
			expectError(t, err, "/x is unknown to this worker")
		})
	}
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
