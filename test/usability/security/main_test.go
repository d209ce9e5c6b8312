// Package security_test checks credentials, resource limits and bad input on clusters of real processes.
package security_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func checkErrorText(t *testing.T, description string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: error = %.300v, expected the text %q", description, err, expected)
	}
}

// sendHTTP sends a GET request if body is empty, and otherwise a JSON POST. It returns the status line and the body,
// or the text of a transport error.
func sendHTTP(t *testing.T, httpClient *http.Client, url, body string, headers map[string]string) string {
	t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for key, value := range headers {
		request.Header.Set(key, value)
	}
	request.Host = headers["Host"]
	response, err := httpClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return response.Status + " " + string(content)
}

func checkText(t *testing.T, description, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%s: result = %.300q, expected the text %q", description, actual, expected)
	}
}

// parseLog requires every line of a log to be one JSON object without a raw control character.
func parseLog(t *testing.T, log []byte) (records []map[string]any) {
	t.Helper()
	for line := range bytes.Lines(log) {
		if !bytes.HasSuffix(line, []byte("\n")) {
			break // The process is still writing this line.
		}
		var record map[string]any
		if err := json.Unmarshal(line, &record); err != nil {
			t.Fatalf("log line %q: %v", line, err)
		}
		records = append(records, record)
	}
	return records
}
