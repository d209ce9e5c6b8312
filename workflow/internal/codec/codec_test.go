package codec

import (
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"net/netip"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"
)

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}

type (
	identified  struct{ ID string }
	labelled    struct{ ID string }
	withPrivate struct{ total int }
	mixed       struct {
		ID    string
		total int //nolint:unused // Only its name matters.
	}
	stamped struct {
		time.Time
		Note string
	}
	stampedWithMethods struct {
		time.Time
		Note string
	}
	writeOnly struct{ Cents int }
)

func (stampedWithMethods) MarshalJSON() ([]byte, error) { return []byte("1"), nil }
func (*stampedWithMethods) UnmarshalJSON([]byte) error  { return nil }
func (writeOnly) MarshalJSON() ([]byte, error)          { return []byte("1"), nil }

func TestLossyTypesAreRefused(t *testing.T) {
	for expected, refused := range map[string]*Codec{
		"withPrivate.total is unexported":          For[withPrivate](),
		"[][].total is unexported":                 For[map[string][]*withPrivate](),
		"inherits the marshal method":              For[stamped](),
		"marshal method of the embedded time.Time": For[struct{ stamped }](),
		"embedded time.Time, which omits": For[struct {
			time.Time `json:"-"`
			Cents     int
		}](),
		"inherits the unmarshal method": For[struct {
			migrating
			Balance int
		}](),
		"mixed.total is unexported": For[mixed](),
		"which encoding/json ignores": For[struct {
			Price int `json:"€"`
		}](),
		"no unmarshal method":    For[writeOnly](),
		"interface type error":   For[struct{ Cause error }](),
		"JSON cannot represent":  For[struct{ Events []chan int }](),
		"unexported pointer":     For[struct{ *identified }](),
		"Mutex.mu is unexported": For[struct{ sync.Mutex }](),
		`same JSON name "ID"`: For[struct {
			identified
			labelled
		}](),
	} {
		expectError(t, refused.CheckRoundTrip(), expected)
	}
	type accepted struct {
		identified
		cache  []int `json:"-"` //nolint:unused // Only its tag matters.
		Next   *accepted
		Custom stampedWithMethods
	}
	if err := For[accepted]().CheckRoundTrip(); err != nil {
		t.Error(err)
	}
}

func TestLossyValuesAreRefused(t *testing.T) {
	for expected, value := range map[string]any{
		"invalid UTF-8":           identified{"Z\xfcrich"},
		"UTF-8":                   map[string]int{"\xff": 1},
		"NaN":                     math.NaN(),
		"year":                    time.Date(300_000, 1, 1, 0, 0, 0, 0, time.UTC),
		"total is unexp":          map[string]any{"nested": []any{withPrivate{1}}},
		"Userinfo.username":       struct{ Link url.URL }{url.URL{User: url.User("ada")}},
		"Userinfo.password":       []any{url.URL{User: url.UserPassword("", "secret")}},
		"not restore the map key": map[currency]int{"EUR": 1},
		"errorString.s":           struct{ Cause error }{errors.New("cause")},
	} {
		_, err := EncodeAny(value)
		expectError(t, err, expected)
	}
}

func TestEncodingEqualsThatOfEncodingJSON(t *testing.T) {
	type everything struct {
		identified
		Text     string            `json:"text"`
		Omitted  int               `json:",omitempty"`
		Zero     time.Time         `json:",omitzero"`
		Quoted   int64             `json:"quoted,string"`
		Nil      []int             `json:"nil"`
		Keys     map[int]string    `json:"keys"`
		Bytes    []byte            `json:"bytes"`
		Digest   [2]byte           `json:"digest"`
		Duration time.Duration     `json:"duration"`
		Time     time.Time         `json:"time"`
		Address  netip.Addr        `json:"address"`
		Number   json.Number       `json:"number"`
		Raw      json.RawMessage   `json:"raw"`
		Dynamic  any               `json:"dynamic"`
		Large    *big.Int          `json:"large"`
		Floats   []float64         `json:"floats"`
		Empty    map[string]string `json:"empty"`
	}
	value := everything{
		identified: identified{"a"}, Text: "<é\x00😀\u2028>", Quoted: math.MaxInt64, Keys: map[int]string{10: "a", 9: "b"}, Bytes: []byte{0xff},
		Digest: [2]byte{1, 2}, Duration: time.Second, Time: time.Unix(1, 1).UTC(), Address: netip.IPv6Loopback(), Number: "1.10",
		Raw: json.RawMessage(`{"a":1}`), Dynamic: map[string]any{"small": 1.0, "large": json.Number("9007199254740993")},
		Large: big.NewInt(7), Floats: []float64{1e21, 1e-7, 0.1}, Empty: map[string]string{},
	}
	expected, _ := json.Marshal(value)
	encoded, err := For[everything]().Encode(&value)
	if err != nil || string(encoded) != string(expected) {
		t.Fatalf("the encoding is %s (error: %v), expected %s", encoded, err, expected)
	}
	var decoded everything
	if err := For[everything]().DecodeInput(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, value) {
		t.Fatalf("decoded %+v (error: %v), expected %+v", decoded, err, value)
	}
}

func TestValuesThatEncodingJSONAltersSurvive(t *testing.T) {
	type fragile struct {
		Balances map[string]big.Int
		Founded  time.Time
	}
	value := fragile{map[string]big.Int{"a": *big.NewInt(7)}, time.Date(1880, 1, 1, 0, 0, 0, 0, time.FixedZone("LMT", 3208))}
	encoded, err := EncodeAny(value)
	var decoded fragile
	if err := errors.Join(err, DecodeAny(encoded, &decoded)); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(decoded.Balances, value.Balances) || !decoded.Founded.Equal(value.Founded) {
		t.Fatalf("%s decodes to %v, expected %v", encoded, decoded, value)
	}
}

func TestLossyInputsAreRefused(t *testing.T) {
	type charge struct {
		Cents int64
		Note  string
		Pair  [2]int
		Tags  []string
	}
	for input, expected := range map[string]string{
		`{"amount_cents":500}`:   "has no field for /amount_cents",
		``:                       "it is empty",
		`null`:                   "null would become",
		`{"cents":null}`:         "null would become",
		`{"tags":[null]}`:        "null would become",
		`{"cents":1,"Cents":2}`:  "duplicate",
		`{"cents":1.5}`:          "1.5",
		`{"cents":1}{"cents":2}`: "after top-level value",
		`{"pair":[1,2,3]}`:       "too many array elements",
		`{"note":"\ud800"}`:      "surrogate",
		"{\"note\":\"\xfc\"}":    "invalid UTF-8",
	} {
		expectError(t, DecodeAny([]byte(input), &charge{}), expected)
	}
	type optional struct {
		Note string `json:",omitempty"`
	}
	err := errors.Join(DecodeAny([]byte("\ufeff"+`{"cents":5,"tags":null,"note":"null"}`), &charge{}),
		DecodeAny(nil, &struct{}{}), DecodeAny([]byte("null"), &struct{}{}), DecodeAny(nil, &optional{}), DecodeAny(nil, new(*charge)))
	if err != nil {
		t.Error(err)
	}
}
