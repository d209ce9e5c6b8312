package gateway

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// FuzzJSONWrite compares the decoder with protojson. Each # in the input stands for a long run of base64.
func FuzzJSONWrite(f *testing.F) {
	for _, seed := range []string{
		`{"mutations":[{"put":{"sortKey":"a\\","value" : "#"}},{"delete":{}},{"put":{"value":"#QQ=="}},{"put":{"value":"QQ=="}}]}`,
		`{"mutations":[{"put":{"value":"#QQ"}},{"put":{"value":"#-_-_"}},{"put":{"value":"#QQ\/Q"}}]}`,
		`{"mutations":[{"put":{"sortKey":"value","value":"#"}}],"partitionKey":"#"}`,
		`{"partitionKey":"\"value\":\"#"}`, `{"value":"#"}`, `{"mutations":[{"put":{"value":"#"`, `{"mutations":[{"put":{"value":"#`,
		"{\"mutations\":[{\"put\":{\"value\":\"#\n\n\n\n\"}}]}",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, template string) {
		data := []byte(strings.Replace(template, "#", strings.Repeat("a2V5", minExtractedBytes), 10))
		actual, expected := &keelsonv1.WriteRequest{}, &keelsonv1.WriteRequest{}
		actualError, expectedError := jsonCodec{}.Unmarshal(data, actual), protojson.Unmarshal(data, expected)
		if len(template) < 4096 && ((actualError == nil) != (expectedError == nil) || expectedError == nil && !proto.Equal(actual, expected)) {
			t.Fatalf("decoded %.200v with error %v, expected %.200v with error %v", actual, actualError, expected, expectedError)
		}
	})
}

// FuzzJSONItems compares the encoder with protojson.
func FuzzJSONItems(f *testing.F) {
	f.Add("", []byte{}, uint64(0))
	f.Add("<a>\"\\\x00\u2028é{", []byte{0xff, 0xfe}, uint64(1<<64-1))
	f.Add("", []byte("v"), uint64(1))
	f.Fuzz(func(t *testing.T, text string, value []byte, version uint64) {
		text = strings.ToValidUTF8(text, "?")
		item := &keelsonv1.Item{SortKey: text, Value: value, Version: version}
		if version != 0 {
			item.ExpireTime = &timestamppb.Timestamp{Seconds: int64(version >> 32), Nanos: int32(version%1e6) * 1000}
		}
		for _, message := range []proto.Message{
			&keelsonv1.GetResponse{}, &keelsonv1.GetResponse{Item: item},
			&keelsonv1.ScanResponse{NextPageToken: text}, &keelsonv1.ScanResponse{Items: []*keelsonv1.Item{item, item}, NextPageToken: text},
		} {
			encoded, err := jsonCodec{}.Marshal(message)
			var actual, expected any
			if err != nil || json.Unmarshal(encoded, &actual) != nil || json.Unmarshal([]byte(protojson.Format(message)), &expected) != nil ||
				!reflect.DeepEqual(actual, expected) {
				t.Fatalf("encoded %s with error %v, expected %v", encoded, err, expected)
			}
		}
	})
}

func TestJSONEncoderCoversAllFields(t *testing.T) {
	for message, fieldCount := range map[proto.Message]int{&keelsonv1.Item{}: 4, &keelsonv1.GetResponse{}: 1, &keelsonv1.ScanResponse{}: 2} {
		if descriptor := message.ProtoReflect().Descriptor(); descriptor.Fields().Len() != fieldCount {
			t.Errorf("%s has %d fields, and jsonCodec encodes %d", descriptor.Name(), descriptor.Fields().Len(), fieldCount)
		}
	}
}

func BenchmarkJSONValue(b *testing.B) {
	value := make([]byte, 1<<20)
	response := &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: value, Version: 1}}
	request := []byte(protojson.Format(&keelsonv1.WriteRequest{
		Mutations: []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: value}}}},
	}))
	buffer := make([]byte, 0, 2<<20)
	for name, run := range map[string]func() error{
		"decode/protojson": func() error { return protojson.Unmarshal(request, &keelsonv1.WriteRequest{}) },
		"decode/gateway":   func() error { return jsonCodec{}.Unmarshal(request, &keelsonv1.WriteRequest{}) },
		"encode/protojson": func() error { _, err := protojson.MarshalOptions{}.MarshalAppend(buffer, response); return err },
		"encode/gateway":   func() error { _, err := jsonCodec{}.MarshalAppend(buffer, response); return err },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
