package codec

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

var sampleDay = time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)

// Each list holds the sample values of one type.
var (
	keySamples = [][]any{
		{"", "a", "A", "<é\x00😀\u2028\ufffd>", "null", "12"}, {0, -1, 10, 9, math.MaxInt64}, {uint8(0), uint8(200)},
		{status(0), status(2)}, {currency(""), currency("eur")}, {zone(0), zone(7)}, {json.Number("1.10"), json.Number("9007199254740993")},
		{sampleDay, sampleDay.Add(1)}, {netip.IPv6Loopback()}, {endpoint{netip.IPv6Loopback(), "dock-4"}}, {date{sampleDay}},
		{TrackingID(""), TrackingID("T1")}, {time.Duration(0), time.Hour},
	}
	valueSamples = append([][]any{
		{false, true}, {0.0, 1e21, 1e-7, -0.1}, {float32(0), float32(0.1), float32(1e21)}, {[]byte(nil), []byte{}, []byte{0xff}},
		{json.RawMessage(`{"a":1.0}`), json.RawMessage(`"b"`)}, {big.NewInt(7)}, {Tags(nil), Tags{"a"}}, {Audit{}, Audit{&Owner{"ada"}, 1}},
		{url.URL{}, url.URL{Scheme: "https", Host: "example.com"}}, {&timestamppb.Timestamp{}, &timestamppb.Timestamp{Seconds: 1, Nanos: 2}},
		{struct{}{}}, {migrating{5}},
	}, keySamples...)
	embeddedTypes = []reflect.Type{reflect.TypeFor[TrackingID](), reflect.TypeFor[Tags](), reflect.TypeFor[Audit](), reflect.TypeFor[*Owner]()}
	tagFormats    = []string{
		``, `json:"f%d"`, `json:"f%d,omitempty"`, `json:"f%d,omitzero"`, `json:"f%d,string"`, `json:"$a-%d <b>,string,omitempty"`,
		`json:"é%d,"`, `json:"f%d, omitempty"`, `json:"f%d,omitEmpty"`, `json:"f%d,inline"`,
	}
)

type generator struct{ *rand.Rand }

func pickOne[T any](g generator, choices []T) T { return choices[g.IntN(len(choices))] }

func (g generator) makeType(depth int) reflect.Type {
	if depth == 0 {
		return reflect.TypeOf(pickOne(g, valueSamples)[0])
	}
	switch element := g.makeType(g.IntN(depth)); g.IntN(10) {
	case 0:
		return reflect.PointerTo(element)
	case 1:
		return reflect.SliceOf(element)
	case 2:
		return reflect.ArrayOf(2, element)
	case 3, 4:
		return reflect.MapOf(reflect.TypeOf(pickOne(g, keySamples)[0]), element)
	case 5:
		return reflect.TypeFor[any]()
	}
	var fields []reflect.StructField
	for index := range 1 + g.IntN(3) {
		field := reflect.StructField{Name: fmt.Sprint("F", index), Type: g.makeType(g.IntN(depth))}
		if format := pickOne(g, tagFormats); format != "" {
			field.Tag = reflect.StructTag(fmt.Sprintf(format, index))
		}
		fields = append(fields, field)
	}
	if g.IntN(3) == 0 {
		embedded := pickOne(g, embeddedTypes)
		fields = append(fields, reflect.StructField{Name: removePointer(embedded).Name(), Type: embedded, Anonymous: true})
	}
	return reflect.StructOf(fields)
}

func (g generator) makeValue(valueType reflect.Type) reflect.Value {
	for _, samples := range valueSamples {
		if reflect.TypeOf(samples[0]) == valueType {
			return reflect.ValueOf(pickOne(g, samples))
		}
	}
	value := reflect.New(valueType).Elem()
	switch kind := valueType.Kind(); {
	case kind == reflect.Struct:
		for index := range valueType.NumField() {
			value.Field(index).Set(g.makeValue(valueType.Field(index).Type))
		}
	case kind == reflect.Array:
		for index := range valueType.Len() {
			value.Index(index).Set(g.makeValue(valueType.Elem()))
		}
	case g.IntN(5) == 0: // It stays nil.
	case kind == reflect.Interface:
		value.Set(g.makeValue(g.makeType(g.IntN(3))))
	case kind == reflect.Pointer:
		value.Set(reflect.New(valueType.Elem()))
		value.Elem().Set(g.makeValue(valueType.Elem()))
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(valueType, 0, 0))
		for range g.IntN(3) {
			value.Set(reflect.Append(value, g.makeValue(valueType.Elem())))
		}
	case kind == reflect.Map:
		value.Set(reflect.MakeMap(valueType))
		for range g.IntN(4) {
			value.SetMapIndex(g.makeValue(valueType.Key()), g.makeValue(valueType.Elem()))
		}
	}
	return value
}

// compareWithStandard requires the bytes of encoding/json, and that they decode as a state and as an input.
func compareWithStandard(valueType reflect.Type, value reflect.Value) error {
	c, pointer := forType(valueType), reflect.New(valueType)
	pointer.Elem().Set(value)
	expected, err := json.Marshal(pointer.Interface())
	if err != nil {
		return fmt.Errorf("encoding/json: %w", err)
	}
	if encoded, err := c.Encode(pointer.Interface()); err != nil || c.CheckRoundTrip() != nil || string(encoded) != string(expected) {
		return fmt.Errorf("the encoding is %s (errors: %v, %v), expected %s", encoded, err, c.CheckRoundTrip(), expected) //nolint:errorlint // They may be nil.
	}
	state, input, standard := reflect.New(valueType).Interface(), reflect.New(valueType).Interface(), reflect.New(valueType).Interface()
	if _, err := c.DecodeState(expected, state); err != nil {
		return fmt.Errorf("decode the state %s: %w", expected, err)
	}
	if err := c.DecodeInput(expected, input); err != nil {
		return fmt.Errorf("decode the input %s: %w", expected, err)
	}
	// In an interface the codec keeps the integers that encoding/json rounds.
	isExact := !strings.Contains(valueType.String(), "interface {}")
	if json.Unmarshal(expected, standard) != nil {
		// encoding/json cannot read its own output for a key of type date, or for text with the option "string".
		standard, isExact = pointer.Interface(), false
	}
	for _, decoded := range []any{state, input} {
		if !reflect.DeepEqual(decoded, standard) && (isExact || !reflect.DeepEqual(convertToGeneric(decoded), convertToGeneric(standard))) {
			return fmt.Errorf("%s decodes to %+v, expected %+v", expected, decoded, standard)
		}
	}
	return nil
}

// convertToGeneric returns value as maps, slices and float64s. It omits null fields, as omitempty does in a round trip.
func convertToGeneric(value any) (generic any) {
	encoded, err := json.Marshal(value)
	if err := errors.Join(err, json.Unmarshal(encoded, &generic)); err != nil {
		panic(err)
	}
	removeNullFields(generic)
	return generic
}

func removeNullFields(generic any) {
	object, _ := generic.(map[string]any)
	array, _ := generic.([]any)
	maps.DeleteFunc(object, func(_ string, field any) bool { return field == nil })
	for _, child := range slices.AppendSeq(array, maps.Values(object)) {
		removeNullFields(child)
	}
}

func TestRandomTypesConvertLikeEncodingJSON(t *testing.T) {
	failureCount := 0
	for seed := uint64(0); seed < 20_000 && failureCount < 10; seed++ {
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		valueType := g.makeType(1 + g.IntN(4))
		if valueType == reflect.TypeFor[[]byte]() {
			continue // It is not JSON.
		}
		if err := compareWithStandard(valueType, g.makeValue(valueType)); err != nil {
			t.Errorf("seed %d, type %v: %v", seed, valueType, err)
			failureCount++
		}
	}
}

func expectDecoding[T any](t *testing.T, expected T, storedForms ...string) {
	t.Helper()
	for _, stored := range storedForms {
		var decoded T
		if _, err := For[T]().DecodeState([]byte(stored), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("%s decodes to %+v (error: %v), expected %+v", stored, decoded, err, expected)
		}
	}
}

// The first form is that of release 0.1.0, and the second that of 0.2.0.
func TestStatesOfBothReleasesDecode(t *testing.T) {
	expectDecoding(t, map[status]int{2: 5}, `{"2":5}`, `{"delivered":5}`)
	expectDecoding(t, map[currency]int{"eur": 5}, `{"eur":5}`, `{"EUR":5}`)
	expectDecoding(t, map[date]int{{sampleDay}: 5}, `{"2027-01-02T00:00:00Z":5}`, `{"2027-01-02":5}`)
	expectDecoding(t, struct {
		ID json.Number `json:"id,string"`
	}{"9007199254740993"}, `{"id":"9007199254740993"}`, `{"id":9007199254740993}`)
	expectDecoding(t, endpoint{Addr: netip.IPv6Loopback()}, `"::1#"`, `"::1"`)
	expectState(t, `{"delivered":C,"1":A}`, func(m *map[status]parcel) { (*m)[0] = parcel{"c", 3} }, `{"0":C,"1":A,"2":C}`)
}

func TestProtobufMessageEncodesAfterUse(t *testing.T) {
	message := &timestamppb.Timestamp{Seconds: 1}
	_ = proto.Size(message) // It sets unexported fields.
	if encoded, err := EncodeAny(message); err != nil || string(encoded) != `{"seconds":1}` {
		t.Errorf("the encoding is %s (error: %v)", encoded, err)
	}
}
