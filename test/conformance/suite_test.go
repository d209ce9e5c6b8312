// Package conformance checks worker SDKs against a real cluster. README.md specifies the program under test.
package conformance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const goWorkerArgument = "conformance-worker"

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == goWorkerArgument {
		if err := runGoWorker(os.Args[2]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	harness.Main(m)
}

func TestGoSDK(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for _, transport := range []string{"native", "grpc"} {
		t.Run(transport, func(t *testing.T) { runSuite(t, []string{executable, goWorkerArgument, transport}) })
	}
}

// suite is a cluster with two workers that run the program under test.
type suite struct {
	*testing.T
	cluster   *harness.Cluster
	client    *client.Client
	directory string
}

// startSuite starts a cluster with one worker for each command. A worker without an entry in names has that of its process.
func startSuite(t *testing.T, names []string, commands [][]string) suite {
	directory := t.TempDir()
	var environment []string
	remainingCommands := commands
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 6},
		Configure: func(spec *devcluster.Spec) {
			if spec.Role == devcluster.RoleWorker {
				name := spec.Name
				if len(names) > 0 {
					name, names = names[0], names[1:]
				}
				spec.Command, remainingCommands = remainingCommands[0], remainingCommands[1:]
				spec.Environment = slices.Concat(spec.Environment, environment, []string{"CONFORMANCE_WORKER=" + name})
			}
		},
	})
	var httpEndpoints []string
	for _, node := range cluster.ListNodes() {
		httpEndpoints = append(httpEndpoints, node.HTTPAddress)
	}
	environment = []string{
		"KEELSON_ENDPOINTS=" + strings.Join(cluster.ListEndpoints(), ","), "KEELSON_HTTP_ENDPOINTS=" + strings.Join(httpEndpoints, ","),
		"CONFORMANCE_DIRECTORY=" + directory,
	}
	cluster.AddProcesses(devcluster.RoleWorker, len(commands))
	shared := suite{t, cluster, cluster.NewClient(), directory}
	shared.waitForWorkers(len(commands))
	return shared
}

// runSuite checks the worker program that command starts. It calls t.Parallel.
func runSuite(t *testing.T, command []string) {
	t.Parallel()
	shared := startSuite(t, nil, [][]string{command, command})
	shared.startStateWriter(2)
	t.Run("cases", func(t *testing.T) {
		for name, check := range independentCases {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				check(suite{t, shared.cluster, shared.client, shared.directory}, name)
			})
		}
	})
	checkResidentAndDrain(shared)
	checkAttemptInTransit(shared)
}

func (s suite) waitUntil(description string, check func() error) {
	s.Helper()
	for deadline := time.Now().Add(harness.RecoveryTimeout); ; time.Sleep(10 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("wait until %s: %v", description, err)
		}
	}
}

func (s suite) waitForWorkers(expected int) {
	s.Helper()
	for _, node := range s.cluster.ListNodes() {
		s.waitUntil("the workers are connected", func() error {
			if count, err := node.ReadMetric("keelson_workflow_workers"); err != nil || int(count) != expected {
				return errors.Join(err, fmt.Errorf("%v has %v workers, expected %d", node, count, expected))
			}
			return nil
		})
	}
}

func (s suite) callWorkflow(workflowID string, actions ...action) output {
	s.Helper()
	result, err := execute.Call(s.Context(), s.client, workflowID, append([]action{}, actions...))
	if err != nil {
		s.Fatalf("call workflow %q: %v", workflowID, err)
	}
	return result
}

func (s suite) sendMessage(workflowID string, actions ...action) {
	s.Helper()
	if err := execute.Send(s.Context(), s.client, workflowID, actions); err != nil {
		s.Fatalf("send to workflow %q: %v", workflowID, err)
	}
}

func (s suite) expectFailure(workflowID string, code client.Code, text string, actions ...action) {
	s.Helper()
	if _, err := execute.Call(s.Context(), s.client, workflowID, actions); !errors.Is(err, code) || !strings.Contains(err.Error(), text) {
		s.Fatalf("call of workflow %q returned %v, expected %v with %q", workflowID, err, code, text)
	}
}

func compareStrings(actual []string, expected ...string) error {
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("found %.80q, expected %.80q", actual, expected)
	}
	return nil
}

func (s suite) expectStrings(actual []string, expected ...string) {
	s.Helper()
	if err := compareStrings(actual, expected...); err != nil {
		s.Fatal(err)
	}
}

func (s suite) waitForLog(workflowID string, expected ...string) {
	s.Helper()
	s.waitUntil("the log of "+workflowID+" is complete", func() error { return compareStrings(s.callWorkflow(workflowID).Log, expected...) })
}

func (s suite) describeWorkflow(workflowType, workflowID string) (*keelsonv1.DescribeResponse, error) {
	return s.client.DescribeWorkflow(context.Background(), &keelsonv1.DescribeRequest{Type: workflowType, Id: workflowID})
}

func (s suite) waitForDescription(workflowType, workflowID string, isExpected func(*keelsonv1.DescribeResponse) bool) (result *keelsonv1.DescribeResponse) {
	s.Helper()
	s.waitUntil("the description of "+workflowID+" is as expected", func() (err error) {
		if result, err = s.describeWorkflow(workflowType, workflowID); err == nil && !isExpected(result) {
			err = fmt.Errorf("the description is {%v}", result)
		}
		return err
	})
	return result
}

func (s suite) listEvents(name, workflowID string) (events []event) {
	s.Helper()
	data, err := os.ReadFile(filepath.Join(s.directory, "events.jsonl"))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.Fatal(err)
	}
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		var recorded event
		if err := json.Unmarshal(line, &recorded); err != nil {
			s.Fatalf("event %q: %v", line, err)
		}
		if recorded.Event == name && recorded.WorkflowID == workflowID {
			events = append(events, recorded)
		}
	}
	return events
}

func (s suite) waitForEvents(name, workflowID string, count int) (events []event) {
	s.Helper()
	s.waitUntil("the workers record "+name, func() error {
		if events = s.listEvents(name, workflowID); len(events) < count {
			return fmt.Errorf("found %d events, expected %d", len(events), count)
		}
		return nil
	})
	return events
}
