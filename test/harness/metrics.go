package harness

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// FetchPage returns the body of path on the HTTP port of the process. A status other than 200 is an error.
func (p *Process) FetchPage(path string) (string, error) {
	return p.FetchPageWithin(adminAttemptTimeout, path)
}

// FetchPageWithin is FetchPage with another timeout.
func (p *Process) FetchPageWithin(timeout time.Duration, path string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.GetURL()+path, nil)
	if err != nil {
		return "", err
	}
	response, err := p.credentials.httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers %s with %s: %s", p, path, response.Status, body)
	}
	return string(body), err
}

// ReadMetric returns the sum of the samples of a Prometheus metric. A name with labels selects those labels.
func (p *Process) ReadMetric(name string) (float64, error) {
	return p.ReadMetricWithin(adminAttemptTimeout, name)
}

// ReadMetricWithin is ReadMetric with another timeout.
func (p *Process) ReadMetricWithin(timeout time.Duration, name string) (float64, error) {
	page, err := p.FetchPageWithin(timeout, "/metrics")
	if err != nil {
		return 0, err
	}
	sum := 0.0
	sampleCount := 0
	for line := range strings.Lines(page) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			if err != nil {
				return 0, err
			}
			sum += value
			sampleCount++
		}
	}
	if sampleCount == 0 {
		return 0, fmt.Errorf("%s has no metric %s", p, name)
	}
	return sum, nil
}
