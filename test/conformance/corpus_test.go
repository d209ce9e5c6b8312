//go:build python && typescript

package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
)

// corpusValue is the JSON text of one field of the type conformance_corpus.
type corpusValue struct {
	field, text string
	// refusingSDKs must fail the step. All others must keep the value.
	refusingSDKs string
}

var corpus = []corpusValue{
	{"any", `null`, ""},
	{"any", `[true,false,null,[],{},"",0,-1.5,[[[{"":1}]]]]`, ""},
	{"any", `{"__proto__":{"a":1},"constructor":2,"toJSON":3,"10":4,"9":5,"a":6,"A":7}`, ""},
	{"any", `[0.1,0.30000000000000004,1.50,1E2,5e-324,1.7976931348623157e308,9007199254740992,1e21]`, ""},
	{"any", `9007199254740993`, "typescript"},
	{"any", `-123456789012345678901234567890`, "typescript"},
	{"any", `1234.567890123456789012`, "typescript python"},
	{"any", `9007199254740993.0`, "typescript python"},
	{"any", `1e-400`, "typescript python"},
	{"any", `1e400`, "typescript python"},
	{"unknown", `{"a":[null,0.1,"\u00e9"],"b":{}}`, ""},
	{"unknown", `[9007199254740993]`, "typescript"},
	{"unknown", `{"balance":1234.567890123456789012}`, "typescript"},
	{"unknown", `1e-400`, "typescript"},
	{"float", `0.1`, ""},
	{"float", `3`, ""},
	{"float", `1.2345678901234567e19`, ""},
	{"float", `1e-7`, ""},
	{"float", `1e400`, "go typescript python"},
	{"integer", `-9007199254740991`, ""},
	{"integer", `9223372036854775807`, "typescript"},
	{"integer", `9223372036854775808`, "go typescript"},
	{"integer", `1.5`, "go python"},
	{"text", `"\u0000\"\\/<&>\u2028\ufeff\ufffd\ud83d\ude00é"`, ""},
	{"text", `"12345678901234567890 ,1e999"`, ""},
	{"data", `""`, ""},
	{"data", `"/wD+"`, ""},
	{"data", `"not base64"`, "go python"},
	{"time", `null`, ""},
	{"time", `"0001-01-01T00:00:00Z"`, ""},
	{"time", `"2031-03-04T05:06:07.123456789Z"`, ""},
	{"time", `"2031-03-04T05:06:07.00000001-03:30"`, ""},
	{"time", `"9999-12-31T23:59:59.5+14:00"`, ""},
	{"time", `"2031-03-04T05:06:07"`, "go python"},
}

// TestCorpusThroughEveryPairOfSDKs needs what TestPythonSDK and TestTypeScriptSDK need.
func TestCorpusThroughEveryPairOfSDKs(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	sdks := []string{"go", "typescript", "python"}
	s := startSuite(t, sdks, [][]string{{executable, goWorkerArgument, "native"}, findTypeScriptWorker(t), findPythonWorker(t)})
	s.startStateWriter(len(sdks))
	for index, value := range corpus {
		for _, first := range sdks {
			for _, second := range sdks {
				s.checkPair(fmt.Sprint(index, first, second), value, first, second)
			}
		}
	}
}

// checkPair passes value from first to second in a state, and then as an output that becomes an input.
func (s suite) checkPair(workflowID string, value corpusValue, first, second string) {
	if _, err := s.callMethod(corpusType, workflowID, "replace_state", fmt.Sprintf(`{%q:%s}`, value.field, value.text)); err != nil {
		s.Fatal(err)
	}
	runStep := func(sdk, method, input string) (output []byte, isCommitted bool) {
		description := fmt.Sprintf("%s %s from %s to %s: %s_%s", value.field, value.text, first, second, method, sdk)
		output, err := s.callMethod(corpusType, workflowID, method+"_"+sdk, input)
		if mustRefuse := slices.Contains(strings.Fields(value.refusingSDKs), sdk); mustRefuse && !errors.Is(err, client.ErrHandlerFailed) || !mustRefuse && err != nil {
			s.Errorf("%s returned %v, but the refusing SDKs are %q", description, err, value.refusingSDKs)
		}
		stored, describeErr := s.describeWorkflow(corpusType, workflowID)
		if describeErr != nil {
			s.Fatal(describeErr)
		}
		if !value.isIn(stored.State) {
			s.Errorf("%s left the state %s", description, stored.State)
		}
		if err == nil && value.field != "unknown" && !value.isIn(output) {
			s.Errorf("%s returned %s", description, output)
		}
		return output, err == nil
	}
	output, isCommitted := runStep(first, "visit", "")
	runStep(second, "visit", "")
	if isCommitted && value.field != "unknown" {
		runStep(second, "store", string(output))
	}
}

// isIn reports whether the JSON object has the field with an equal value.
func (v corpusValue) isIn(object []byte) bool {
	var fields map[string]json.RawMessage
	return json.Unmarshal(object, &fields) == nil && fields[v.field] != nil &&
		reflect.DeepEqual(v.parseText(string(fields[v.field])), v.parseText(v.text))
}

// exactNumber is a reduced fraction.
type exactNumber string

func (v corpusValue) parseText(text string) (value any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		return err
	}
	return v.normalizeValue(value)
}

func (v corpusValue) normalizeValue(value any) any {
	switch typed := value.(type) {
	case json.Number:
		fraction, _ := new(big.Rat).SetString(string(typed))
		return exactNumber(fraction.String())
	case string:
		if instant, err := time.Parse(time.RFC3339, typed); err == nil && v.field == "time" {
			return instant.Format(time.RFC3339Nano)
		}
	case []any:
		for index := range typed {
			typed[index] = v.normalizeValue(typed[index])
		}
	case map[string]any:
		for name := range typed {
			typed[name] = v.normalizeValue(typed[name])
		}
	}
	return value
}
