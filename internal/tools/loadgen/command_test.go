package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

func executeCommand(t *testing.T, command *cobra.Command, arguments string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	command.SilenceUsage = true
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCommandLoadsGatewayProtocols(t *testing.T) {
	routes := http.NewServeMux()
	routes.Handle(keelsonv1connect.NewStoreServiceHandler(newMemoryTarget()))
	server := httptest.NewUnstartedServer(routes)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	for _, protocol := range []string{"grpc", "http"} {
		output, err := executeCommand(t, NewCommand(),
			"-w kv --keys 50 -c 4 -d 300ms --warmup 0 --json --protocol "+protocol+" --http-endpoints "+server.Listener.Addr().String())
		var report Report
		if err = errors.Join(err, json.Unmarshal([]byte(output), &report)); err != nil {
			t.Fatalf("%s: %v", protocol, err)
		}
		if summary := report.Result.Summarize(); summary.SuccessCount == 0 || summary.ErrorCount > 0 {
			t.Errorf("%s: got %d successes and %d errors, expected only successes", protocol, summary.SuccessCount, summary.ErrorCount)
		}
	}
}

type fixedSystem struct{ target Target }

func (fixedSystem) BindFlags(*pflag.FlagSet) {}

func (f fixedSystem) OpenTarget(context.Context, int) (Target, error) { return f.target, nil }

func TestCommandFailsAfterWrongAnswer(t *testing.T) {
	target := newMemoryTarget()
	target.corruptValues = true
	output, err := executeCommand(t, NewSystemCommand("load", fixedSystem{target}), "-w kv --keys 50 -c 4 -d 100ms --warmup 0")
	if !errors.Is(err, ErrWrongAnswer) || !strings.Contains(output, "wrong answers") {
		t.Errorf("got error %v and output %q, expected a wrong answer and a report", err, output)
	}
}

// overloadedTarget sheds every second write.
type overloadedTarget struct {
	*memoryTarget
	writeCount atomic.Int64
}

func (o *overloadedTarget) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	if o.writeCount.Add(1)%2 == 1 {
		return nil, &client.Error{Code: client.ErrResourceExhausted}
	}
	return o.memoryTarget.Write(ctx, request)
}

func TestPreloadRetriesOverloadAndWritesItsShare(t *testing.T) {
	target := &overloadedTarget{memoryTarget: newMemoryTarget()}
	_, err := executeCommand(t, NewSystemCommand("load", fixedSystem{target}),
		"-w kv --keys 5 -c 1 --phases preload --generator-index 1 --generator-count 2")
	if err != nil || len(target.items) != 2 || target.items["keelson.kv-1"] == nil || target.items["keelson.kv-3"] == nil {
		t.Errorf("got error %v and items %v, expected kv-1 and kv-3", err, target.items)
	}
}

func TestCommandNamesInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"-w unknown":                   `unknown workload "unknown"`,
		"-d 0":                         "duration 0s",
		"--rate -5":                    "rate -5",
		"--rate NaN":                   "rate NaN",
		"-w kv -c -1":                  "concurrency -1",
		"--clients -1":                 "client count -1",
		"--phases load":                `unknown phase "load"`,
		"--generator-index 1":          "generator index 1",
		"--rate-change 5":              `rate change "5"`,
		"-w kv --rate-change 1s=5":     "requires --rate",
		"-w kv --protocol smtp":        `unknown protocol "smtp"`,
		"-w kv --value-size 999999999": "value size 999999999",
	} {
		// An empty endpoint list keeps a command that passes validation from dialling the default addresses.
		if _, err := executeCommand(t, NewCommand(), "--endpoints= "+arguments); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected one with %q", arguments, err, expected)
		}
	}
}
