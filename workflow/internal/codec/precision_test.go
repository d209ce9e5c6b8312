package codec

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func expectEncodingError(t *testing.T, value any, expectedText string) {
	t.Helper()
	if encoded, err := EncodeAny(value); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the encoding of %v is %s with the error %v, expected an error with %q", value, encoded, err, expectedText)
	}
}

func TestUnknownProtobufFieldsAreRefused(t *testing.T) {
	// One message is of another module, and one of the main module.
	for _, message := range []proto.Message{&timestamppb.Timestamp{}, &keelsonv1.GetRequest{}} {
		testutil.RequireNoError(t, proto.Unmarshal([]byte{0xf8, 0x07, 1}, message))
		expectEncodingError(t, message, "unknown protobuf fields")
		expectEncodingError(t, map[string]any{"nested": message}, "unknown protobuf fields")
		message.ProtoReflect().SetUnknown([]byte{})
		_, err := EncodeAny(message)
		testutil.RequireNoError(t, err)
	}
}

func TestTimeWithChangingOffsetIsRefused(t *testing.T) {
	newYork, err := time.LoadLocation("America/New_York")
	testutil.RequireNoError(t, err)
	pickup := time.Date(2031, time.March, 8, 9, 0, 0, 0, newYork)
	expectEncodingError(t, struct{ Pickup time.Time }{pickup}, "America/New_York")
	_, err = EncodeAny([]time.Time{pickup.UTC(), pickup.Local(), pickup.In(time.FixedZone("", 3600)), time.Time{}.In(newYork)})
	testutil.RequireNoError(t, err)
}

func TestNumberInInterfaceKeepsItsValue(t *testing.T) {
	for literal, isFloat := range map[string]bool{
		"1234.567890123456789012": false, "9007199254740993.0": false, "1e-400": false, "0.10000000000000001": false,
		"0.30000000000000004": true, "1.50": true, "-0.0": true, "1.25E+2": true, "100": true,
	} {
		var value any
		testutil.RequireNoError(t, DecodeAny([]byte(literal), &value))
		_, isDecodedAsFloat := value.(float64)
		testutil.RequireValue(t, literal+" is a float64", isDecodedAsFloat, isFloat)
	}
}
