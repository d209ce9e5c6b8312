package promises

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// sdkProgram is the client and the worker of another language. Its worker mirrors runWorker.
type sdkProgram struct {
	command []string
	// hasMillisecondTimes is set if the SDK's times have no microseconds.
	hasMillisecondTimes bool
}

// sdkPrograms has a function for each language whose build tag is set. It fails the test if the SDK is missing.
var sdkPrograms = map[string]func(*testing.T) *sdkProgram{}

// TestPromisesHoldInOtherSDKs runs the short lifecycle test with only the workers of an SDK, and with its clients for most
// operations. With -promises.duration, it runs all lifecycleScenarios.
func TestPromisesHoldInOtherSDKs(t *testing.T) {
	if len(sdkPrograms) == 0 {
		t.Skip("this test requires the build tag python or typescript")
	}
	t.Parallel()
	for language, findProgram := range sdkPrograms {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			scenarios := listShortScenarios()
			if *duration > 0 {
				scenarios = slices.Clone(lifecycleScenarios)
			}
			run := combinedRun{nodeCount: 3, scenariosPerRound: 4, lifecycle: restoresUnderFaults, sdk: findProgram(t)}
			run.checkScenarios(t, scenarios)
		})
	}
}

func (f *fixture) formatHTTPEndpoints() string {
	var addresses []string
	for _, node := range f.ListNodes() {
		addresses = append(addresses, node.HTTPAddress)
	}
	return strings.Join(addresses, ",")
}

// sdkRequest and sdkResponse are the lines of the standard input and output of an SDK's client.
type sdkRequest struct {
	ID        int
	Method    string
	Body      request
	TimeoutMs int64
}

type sdkResponse struct {
	ID     int
	Result result
}

// sdkClient is a client process, which executes its requests concurrently.
type sdkClient struct {
	inputMutex sync.Mutex
	requests   *json.Encoder
	// mutex guards results, which has a channel for each request, by its ID.
	mutex   sync.Mutex
	results []chan result
}

// startSDKTransport starts a client process. commandPrefix selects its network namespace.
func (f *fixture) startSDKTransport(name string, commandPrefix []string) transport {
	argv := slices.Concat(commandPrefix, f.sdk.command, []string{"client", f.formatHTTPEndpoints()})
	process := exec.CommandContext(f.t.Context(), argv[0], argv[1:]...)
	process.Stderr = f.t.Output()
	input, err := process.StdinPipe()
	f.requireNoError(err)
	output, err := process.StdoutPipe()
	f.requireNoError(err)
	f.requireNoError(process.Start())
	c := &sdkClient{requests: json.NewEncoder(input)}
	var reading sync.WaitGroup
	reading.Go(func() { c.readResponses(json.NewDecoder(output)) })
	f.t.Cleanup(func() {
		reading.Wait()
		_ = process.Wait() // The end of the test has killed it.
	})
	return transport{name, func(method string, body request, timeout time.Duration) result {
		// The SDKs hide page tokens, so one more item shows whether a page is the last.
		limit := body.Limit
		if limit > 0 {
			body.Limit++
		}
		var response result
		select {
		case response = <-c.sendRequest(sdkRequest{Method: method, Body: body, TimeoutMs: timeout.Milliseconds()}):
		case <-time.After(timeout + recoveryLimit):
			f.t.Errorf("client %s has not ended %s within %v after its timeout of %v", name, method, recoveryLimit, timeout)
			return result{Code: codeNoResponse, IsUnknown: true}
		case <-f.t.Context().Done():
			return result{Code: codeNoResponse, IsUnknown: true}
		}
		if limit > 0 && len(response.Items) == body.Limit {
			response.Items, response.NextPageToken = response.Items[:limit], "hidden"
		}
		response.IsFromSDKProgram = true
		return response
	}}
}

func (c *sdkClient) sendRequest(line sdkRequest) <-chan result {
	response := make(chan result, 1)
	c.mutex.Lock()
	line.ID, c.results = len(c.results), append(c.results, response)
	c.mutex.Unlock()
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if err := c.requests.Encode(line); err != nil {
		return nil // The process has ended, which the caller's timeout reports.
	}
	return response
}

func (c *sdkClient) readResponses(responses *json.Decoder) {
	for {
		var response sdkResponse
		if responses.Decode(&response) != nil {
			return
		}
		c.mutex.Lock()
		c.results[response.ID] <- response.Result
		c.results[response.ID] = nil
		c.mutex.Unlock()
	}
}
