package conformance

import (
	"encoding/json"
	"errors"
	"log/slog"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

const valuesType = "conformance_values"

type valuesState struct {
	Cents int64 `json:"cents"`
	Owner struct {
		Name    string                     `json:"name"`
		Visits  int                        `json:"visits"`
		Unknown map[string]json.RawMessage `json:",embed"`
	} `json:"owner"`
	Parcels []struct {
		ID      string                     `json:"id"`
		Visits  int                        `json:"visits"`
		Unknown map[string]json.RawMessage `json:",embed"`
	} `json:"parcels"`
}

type visitInput struct {
	Cents int64   `json:"cents"`
	Name  *string `json:"name,omitempty"`
}

// newValuesType returns the Go version of the type in README.md.
func newValuesType() *workflow.Type[valuesState] {
	type step = workflow.Step[valuesState]
	values := workflow.NewType[valuesState](valuesType)
	visit := workflow.NewMethod[visitInput, struct{}](valuesType, "visit")
	workflow.Handle(values, visit, func(step *step, input visitInput) (struct{}, error) {
		step.State.Cents += input.Cents
		step.State.Owner.Visits++
		if input.Name != nil {
			step.State.Owner.Name = *input.Name
		}
		for index := range step.State.Parcels {
			step.State.Parcels[index].Visits++
		}
		return struct{}{}, nil
	})
	workflow.Handle(values, workflow.NewMethod[struct{}, struct{}](valuesType, "store_lossy_value"), func(step *step, _ struct{}) (struct{}, error) {
		step.State.Owner.Name = "Z\xfcrich"
		return struct{}{}, nil
	})
	workflow.Handle(values, workflow.NewMethod[int, struct{}](valuesType, "schedule"), func(step *step, year int) (struct{}, error) {
		step.SetTimerAt("due", time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC), visit.With(visitInput{Cents: 1}))
		return struct{}{}, nil
	})
	return values
}

const corpusType = "conformance_corpus"

type corpusState struct {
	Any     any        `json:"any"`
	Float   float64    `json:"float"`
	Integer int64      `json:"integer"`
	Text    string     `json:"text"`
	Data    []byte     `json:"data"`
	Time    *time.Time `json:"time"`
	Visits  int        `json:"visits"`
}

// newCorpusType returns the Go version of the type in README.md.
func newCorpusType(workerName string) *workflow.Type[corpusState] {
	type step = workflow.Step[corpusState]
	corpus := workflow.NewType[corpusState](corpusType)
	workflow.Handle(corpus, workflow.NewMethod[struct{}, corpusState](corpusType, "visit_"+workerName), func(step *step, _ struct{}) (corpusState, error) {
		step.State.Visits++
		return step.State, nil
	})
	workflow.Handle(corpus, workflow.NewMethod[corpusState, corpusState](corpusType, "store_"+workerName), func(step *step, input corpusState) (corpusState, error) {
		step.State = input
		return step.State, nil
	})
	return corpus
}

func newRawType(name string) *workflow.Type[[]byte] {
	raw := workflow.NewType[[]byte](name)
	workflow.Handle(raw, workflow.NewMethod[[]byte, struct{}](name, "replace_state"), func(step *workflow.Step[[]byte], state []byte) (struct{}, error) {
		step.State = state
		return struct{}{}, nil
	})
	return raw
}

// startStateWriter runs a further worker, which stands for another version of the code: it stores any state. It also
// has the type of newRequesterType.
func (s suite) startStateWriter(otherWorkerCount int) {
	worker := workflow.NewWorker(workflow.Config{Endpoints: s.cluster.ListEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	worker.Register(newRawType(valuesType), newRawType(corpusType), newRequesterType())
	var running sync.WaitGroup
	running.Go(func() {
		if err := worker.Run(s.Context()); err != nil {
			s.Error(err)
		}
	})
	s.Cleanup(running.Wait)
	s.waitForWorkers(otherWorkerCount + 1)
}

// callMethod waits for a worker that has method. While those reconnect, the node falls back to the others.
func (s suite) callMethod(workflowType, workflowID, method, input string) (output []byte, err error) {
	s.Helper()
	var result client.CallResult
	s.waitUntil("a worker has the method "+method, func() error {
		result, err = s.client.Call(s.Context(), client.Message{Type: workflowType, ID: workflowID, Method: method, Input: []byte(input)})
		if err != nil && strings.Contains(err.Error(), "has no method") {
			return err
		}
		return nil
	})
	return result.Output, err
}

func (s suite) callValues(workflowID, method, input string) error {
	s.Helper()
	_, err := s.callMethod(valuesType, workflowID, method, input)
	return err
}

func (s suite) mustCallValues(workflowID, method, input string) {
	s.Helper()
	if err := s.callValues(workflowID, method, input); err != nil {
		s.Fatalf("call of %s with input %q: %v", method, input, err)
	}
}

func (s suite) expectRefusal(workflowID, method, input, expectedText string) {
	s.Helper()
	if err := s.callValues(workflowID, method, input); !errors.Is(err, client.ErrHandlerFailed) || !strings.Contains(err.Error(), expectedText) {
		s.Errorf("call of %s with input %q returned %v, expected a handler error with %q", method, input, err, expectedText)
	}
}

func (s suite) expectState(workflowID, expected string) {
	s.Helper()
	parseJSON := func(text string) (value any) {
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		if err := decoder.Decode(&value); err != nil {
			s.Fatalf("state %q: %v", text, err)
		}
		return value
	}
	stored := s.waitForDescription(valuesType, workflowID, func(*keelsonv1.DescribeResponse) bool { return true }).State
	if !reflect.DeepEqual(parseJSON(string(stored)), parseJSON(expected)) {
		s.Fatalf("the state is %s, expected %s", stored, expected)
	}
}

func checkUnknownFields(s suite, workflowID string) {
	const template = `{"cents":N,"duty_billed":true,"owner":{"name":"ada","visits":N,"tags":["a",{"b":null}]},
		"parcels":[{"id":"p1","visits":N,"duty_billed":true},{"id":"p2","visits":N}]}`
	s.mustCallValues(workflowID, "replace_state", strings.ReplaceAll(template, "N", "1"))
	s.mustCallValues(workflowID, "visit", `{"cents":1}`)
	s.expectState(workflowID, strings.ReplaceAll(template, "N", "2"))

	// An SDK whose numbers cannot hold this one must fail the step.
	large := `{"cents":N,"owner":{"name":"","visits":N},"parcels":[],"account":9007199254740993}`
	s.mustCallValues(workflowID, "replace_state", strings.ReplaceAll(large, "N", "1"))
	expectedCount := "2"
	if err := s.callValues(workflowID, "visit", `{"cents":1}`); errors.Is(err, client.ErrHandlerFailed) {
		expectedCount = "1"
	}
	s.expectState(workflowID, strings.ReplaceAll(large, "N", expectedCount))
}

func checkDefaults(s suite, workflowID string) {
	s.mustCallValues(workflowID, "replace_state", `{"owner":{"name":"ada"},"parcels":[]}`)
	s.mustCallValues(workflowID, "visit", `{"cents":5}`)
	s.expectState(workflowID, `{"cents":5,"owner":{"name":"ada","visits":1},"parcels":[]}`)
}

func checkInputs(s suite, workflowID string) {
	s.mustCallValues(workflowID, "replace_state", `{"parcels":[]}`)
	s.mustCallValues(workflowID, "visit", "\ufeff"+`{"cents":5,"name":"Zürich"}`)
	for input, expectedText := range map[string]string{
		``: "empty", `null`: "null", `{"amount_cents":500}`: "cents", `{"cents":1,"cents":2}`: "duplicate", `{"cents":1e999}`: "1e999",
		`{"cents":1,"name":"\ud800"}`: "surrogate", "{\"cents\":1,\"name\":\"Z\xfcrich\"}": "UTF-8",
	} {
		s.expectRefusal(workflowID, "visit", input, expectedText)
	}
	s.expectState(workflowID, `{"cents":5,"owner":{"name":"Zürich","visits":1},"parcels":[]}`)
}

func checkLossyState(s suite, workflowID string) {
	s.expectRefusal(workflowID, "store_lossy_value", "", "name")
}

func checkTimerRange(s suite, workflowID string) {
	for _, year := range []string{"9999", "270000", "300000", "-270000"} {
		s.expectRefusal(workflowID, "schedule", year, "100 years")
	}
	s.mustCallValues(workflowID, "schedule", "2100")
	timers := s.waitForDescription(valuesType, workflowID, func(*keelsonv1.DescribeResponse) bool { return true }).Timers
	if expected := time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC); len(timers) != 1 || !timers[0].Time.AsTime().Equal(expected) {
		s.Fatalf("the timers are %v, expected one at %v", timers, expected)
	}
}
