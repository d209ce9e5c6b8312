package promises

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/dilworth-freight/keelson/client"
)

// transport executes one attempt through one of the public interfaces.
type transport struct {
	name    string
	execute func(method string, body request, timeout time.Duration) result
}

func newNativeTransport(name string, native *client.Client) transport {
	return transport{name, func(method string, body request, timeout time.Duration) result {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		response, err := executeNative(ctx, native.SelectTable(body.Table), method, body)
		if err != nil {
			code := cmp.Or(string(client.GetCode(err)), "unclassified")
			// For a shed request ID, only earlier attempts are unknown. This one is checked as not applied.
			isShedWithID := code == codeExhausted && body.RequestID != ""
			return result{Code: code, Message: err.Error(), IsUnknown: client.IsOutcomeUnknown(err) && !isShedWithID}
		}
		return response
	}}
}

func executeNative(ctx context.Context, table *client.Client, method string, body request) (response result, err error) {
	message := client.Message{
		Type: body.Type, ID: body.WorkflowID, Method: body.Method, Input: body.Input, RequestID: body.RequestID,
		ReadOnly: body.ReadOnly, RequireExisting: body.RequireExisting, Metadata: body.Metadata.mapEntries(),
	}
	switch method {
	case methodGet:
		found, err := table.Get(ctx, body.PartitionKey, body.SortKey)
		if found.Exists() {
			response.Item = item{found.SortKey, found.Value, found.Version}
		}
		return response, err
	case methodScan:
		page, err := table.Scan(ctx, body.PartitionKey, client.ScanOptions{
			StartKey: body.StartKey, EndKey: body.EndKey, Reverse: body.Reverse, Limit: body.Limit, PageToken: body.PageToken,
		})
		for _, found := range page.Items {
			response.Items = append(response.Items, item{found.SortKey, found.Value, found.Version})
		}
		response.NextPageToken = page.NextPageToken
		return response, err
	case methodWrite:
		written, err := table.Write(ctx, convertWrite(body))
		for _, counter := range written.Counters {
			response.Counters = append(response.Counters, strconv.FormatInt(counter, 10))
		}
		response.Version = written.Version
		return response, err
	case methodCall:
		called, err := table.Call(ctx, message)
		return result{Output: called.Output, ActivationNumber: called.ActivationNumber}, err
	default:
		message.Delay = parseDelay(body)
		return response, table.Send(ctx, message)
	}
}

// parseDelay returns 0 if body has no delay.
func parseDelay(body request) time.Duration {
	delay, _ := time.ParseDuration(body.Delay)
	return delay
}

func convertWrite(body request) client.Write {
	write := client.Write{PartitionKey: body.PartitionKey, RequestID: body.RequestID}
	for _, current := range body.Conditions {
		write.Conditions = append(write.Conditions, client.Condition(current))
	}
	for _, current := range body.Mutations {
		switch {
		case current.Put != nil:
			write.Mutations = append(write.Mutations, client.Put(current.Put.SortKey, current.Put.Value))
		case current.Delete != nil:
			write.Mutations = append(write.Mutations, client.Delete(current.Delete.SortKey))
		default:
			write.Mutations = append(write.Mutations, client.Increment(current.Increment.SortKey, current.Increment.Delta))
		}
	}
	return write
}

// newHTTPTransport uses only net/http and encoding/json, and interprets errors as docs/reference/api.md prescribes.
func newHTTPTransport(name, baseURL string, httpClient *http.Client) transport {
	// responseMargin lets the node report its own deadline before the connection is abandoned.
	const responseMargin = 200 * time.Millisecond
	return transport{name, func(method string, body request, timeout time.Duration) result {
		ctx, cancel := context.WithTimeout(context.Background(), timeout+responseMargin)
		defer cancel()
		if body.RequestID == "" && requiresRequestID(method, body) {
			body.RequestID = rand.Text() // No other attempt has it, so the operation still has no deduplication by the caller.
		}
		response, err := executeHTTP(ctx, httpClient, baseURL+"/keelson.v1."+method, body, timeout)
		if err != nil {
			return result{Code: codeNoResponse, Message: err.Error(), IsUnknown: true}
		}
		return response
	}}
}

func requiresRequestID(method string, body request) bool {
	return method == methodSend || method == methodCall && body.Method != queryMethod && !body.ReadOnly ||
		slices.ContainsFunc(body.Mutations, func(current mutation) bool { return current.Increment != nil })
}

func executeHTTP(ctx context.Context, httpClient *http.Client, url string, body request, timeout time.Duration) (decoded result, _ error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encodeJSON(body)))
	if err != nil {
		return decoded, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	httpRequest.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(timeout.Milliseconds(), 10))
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return decoded, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&decoded); err != nil || response.StatusCode == http.StatusOK {
		return decoded, err
	}
	outcome := response.Header.Get("Keelson-Outcome")
	decoded.IsUnknown = outcome == "unknown" || outcome == "" && isIndefiniteCode(decoded.Code)
	return decoded, nil
}

func isIndefiniteCode(code string) bool {
	return code == "unavailable" || code == "deadline_exceeded" || code == "canceled" || code == codeNoResponse
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

// decodeJSON returns the zero value for invalid data, which then fails the check that reads it.
func decodeJSON[T any](data []byte) (value T) {
	_ = json.Unmarshal(data, &value)
	return value
}
