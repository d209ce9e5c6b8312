package workflow_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
	"github.com/dilworth-freight/keelson/workflow/workflowtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type counter struct{ Total int }

var (
	run      = workflow.NewMethod[struct{}, int]("counter", "run")
	getTotal = workflow.NewMethod[struct{}, int]("counter", "get")
)

// startCounter starts a type whose method "run" calls body, and returns the total.
func startCounter(t *testing.T, body func(*workflow.Step[counter]) error, configure ...func(*workflow.Type[counter])) *workflowtest.Harness {
	counterType := workflow.NewType[counter]("counter")
	workflow.Handle(counterType, run, func(step *workflow.Step[counter], _ struct{}) (int, error) {
		err := body(step)
		return step.State.Total, err
	})
	workflow.HandleQuery(counterType, getTotal, func(state counter, _ struct{}) (int, error) { return state.Total, nil })
	for _, change := range configure {
		change(counterType)
	}
	worker := workflow.NewWorker(workflow.Config{})
	worker.Register(counterType)
	return workflowtest.Start(t, worker)
}

func expectTotal(t *testing.T, harness *workflowtest.Harness, expected int) {
	t.Helper()
	if total, err := getTotal.Call(t.Context(), harness, "a", struct{}{}); err != nil || total != expected {
		t.Fatalf("the total is %d (error: %v), expected %d", total, err, expected)
	}
}

func TestFailedStepChangesNothing(t *testing.T) {
	for expected, fail := range map[string]func(*workflow.Step[counter]) error{
		"the cause":           func(*workflow.Step[counter]) error { return errors.New("the cause") },
		"*errors.errorString": func(*workflow.Step[counter]) error { return errors.New("") },
		"panic: the value":    func(*workflow.Step[counter]) error { panic("the value") },
		"*fs.PathError":       func(*workflow.Step[counter]) error { return (*fs.PathError)(nil) },
		"goroutine exited":    func(*workflow.Step[counter]) error { runtime.Goexit(); return nil },
		"encode the payload":  func(step *workflow.Step[counter]) error { step.Emit("sink", make(chan int)); return nil },
		"the limit is":        func(step *workflow.Step[counter]) error { step.PutItem("k", make([]byte, 9<<20)); return nil },
		`of type "other"`: func(step *workflow.Step[counter]) error {
			step.SetTimer("t", 0, workflow.NewMethod[int, int]("other", "m").With(0))
			return nil
		},
	} {
		t.Run(expected, func(t *testing.T) {
			harness := startCounter(t, func(step *workflow.Step[counter]) error {
				step.State.Total++
				return fail(step)
			})
			if _, err := run.Call(t.Context(), harness, "a", struct{}{}); !errors.Is(err, client.ErrHandlerFailed) || !strings.Contains(err.Error(), expected) {
				t.Fatalf("the call returned %v, expected a handler error with %q", err, expected)
			}
			expectTotal(t, harness, 0)
		})
	}
}

func TestUndecodableOutputIsNotReportedAsNotApplied(t *testing.T) {
	harness := startCounter(t, func(step *workflow.Step[counter]) error { step.State.Total++; return nil })
	_, err := workflow.NewMethod[struct{}, string]("counter", "run").Call(t.Context(), harness, "a", struct{}{})
	if !client.IsOutcomeUnknown(err) || !errors.Is(err, client.ErrAlreadyExists) {
		t.Errorf("the error of the committed call is %v, expected %v with an unknown outcome", err, client.ErrAlreadyExists)
	}
	_, err = workflow.NewMethod[chan int, int]("counter", "run").Call(t.Context(), harness, "a", nil)
	if !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("the error for an invalid input is %v, expected %v", err, client.ErrInvalidArgument)
	}
	expectTotal(t, harness, 1)
}

func TestUndecodableOutputOfReadOnlyCallIsDefiniteError(t *testing.T) {
	harness := startCounter(t, func(*workflow.Step[counter]) error { return nil })
	_, err := workflow.NewMethod[struct{}, string]("counter", "run").Call(t.Context(), harness, "a", struct{}{}, workflow.WithReadOnly())
	if client.IsOutcomeUnknown(err) || !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("the error of the read-only call is %v, expected %v with a known outcome", err, client.ErrInvalidArgument)
	}
}

func TestPeriodicTimerSurvivesFailover(t *testing.T) {
	harness := startCounter(t, func(step *workflow.Step[counter]) error {
		step.State.Total++
		step.SetTimer("tick", time.Hour, run.With(struct{}{}))
		return nil
	})
	if err := run.Send(t.Context(), harness, "a", struct{}{}, workflow.WithDelay(time.Hour)); err != nil {
		t.Fatal(err)
	}
	harness.Advance(10 * time.Hour)
	harness.FailOver()
	harness.Advance(14*time.Hour - time.Second)
	expectTotal(t, harness, 23)
}

func TestParkedWorkflowResumes(t *testing.T) {
	failure := errors.New("the cause")
	harness := startCounter(t, func(step *workflow.Step[counter]) error { step.State.Total++; return failure })
	if err := run.Send(t.Context(), harness, "a", struct{}{}); err != nil {
		t.Fatal(err)
	}
	harness.Advance(time.Hour)
	if description := harness.Describe("counter", "a"); description.Status != keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED || description.FailureCount != 10 {
		t.Fatalf("the description is {%v}, expected a parked workflow with 10 failures", description)
	}
	failure = nil
	harness.Retry("counter", "a")
	expectTotal(t, harness, 1)
}

func TestHandlerRunsAgainAfterItemChanges(t *testing.T) {
	var harness *workflowtest.Harness
	harness = startCounter(t, func(step *workflow.Step[counter]) error {
		item, err := step.GetItem("k")
		if !item.Exists() {
			harness.PutItem("a", "k", []byte("outside"))
		}
		step.PutItem("k", append(item.Value, "+step"...))
		return err
	})
	if _, err := run.Call(t.Context(), harness, "a", struct{}{}); err != nil {
		t.Fatal(err)
	}
	if value := string(harness.GetItem("a", "k").Value); value != "outside+step" {
		t.Fatalf("the item is %q, expected %q", value, "outside+step")
	}
}

func TestResidentCommitsAndIsFenced(t *testing.T) {
	results, refusal := make(chan error), errors.New("the step is refused")
	harness := startCounter(t, nil, func(counterType *workflow.Type[counter]) {
		counterType.SetRun(func(ctx context.Context, resident *workflow.Resident[counter]) error {
			increment := func(step *workflow.Step[counter]) error { step.State.Total++; return nil }
			err := resident.Commit(func(step *workflow.Step[counter]) error { return errors.Join(increment(step), refusal) })
			if !errors.Is(err, refusal) {
				t.Errorf("Commit returned %v, expected the error of its body", err)
			}
			results <- resident.Commit(increment)
			<-ctx.Done()
			if err := resident.Commit(increment); !errors.Is(err, workflow.ErrFenced) {
				t.Errorf("Commit after the fence returned %v, expected ErrFenced", err)
			}
			return nil
		}, "a")
	})
	for expected := 1; expected <= 3; expected++ {
		if expected > 1 {
			harness.FailOver()
		}
		if err := <-results; err != nil {
			t.Fatal(err)
		}
		expectTotal(t, harness, expected)
	}
}

func TestRawStateCanChangeInPlace(t *testing.T) {
	increment := workflow.NewMethod[[]byte, []byte]("raw", "increment")
	rawType := workflow.NewType[[]byte]("raw")
	workflow.Handle(rawType, increment, func(step *workflow.Step[[]byte], input []byte) ([]byte, error) {
		step.State = append(step.State, input...)
		step.State[0]++
		return step.State, nil
	})
	worker := workflow.NewWorker(workflow.Config{})
	worker.Register(rawType)
	harness := workflowtest.Start(t, worker)
	for index, input := range []string{"0", "", ""} {
		if output, err := increment.Call(t.Context(), harness, "a", []byte(input)); err != nil || string(output) != fmt.Sprint(index+1) {
			t.Fatalf("call %d returned %q, %v", index, output, err)
		}
	}
}

func TestRunRefusesInvalidConfig(t *testing.T) {
	for expected, config := range map[string]workflow.Config{
		"no endpoints": {}, "HOST:PORT": {Endpoints: []string{"node"}}, "absent.crt": {Endpoints: []string{"127.0.0.1:0"}, CAFile: "absent.crt"},
	} {
		worker := workflow.NewWorker(config)
		worker.Register(workflow.NewType[counter]("counter"))
		if err := worker.Run(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run returned %v, expected an error with %q", err, expected)
		}
	}
}
