package rig

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// PageClient reads the HTTP pages of servers, without a proxy.
type PageClient struct {
	scheme string
	client *http.Client
}

// PlainPages is the PageClient for servers without TLS.
var PlainPages = PageClient{"http://", &http.Client{Transport: &http.Transport{}}}

// NewPageClient returns a PageClient for servers with TLS.
func NewPageClient(config *tls.Config) PageClient {
	return PageClient{"https://", &http.Client{Transport: &http.Transport{TLSClientConfig: config}}}
}

// FetchPage returns the body of a GET of path at address.
func (c PageClient) FetchPage(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.scheme+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s: %.200s", request.URL, response.Status, body)
	}
	return body, err
}

// SaveCPUProfile profiles the server with the HTTP address for almost duration, and writes the profile to path.
func (c PageClient) SaveCPUProfile(ctx context.Context, address string, duration time.Duration, path string) error {
	profile, err := c.FetchPage(ctx, address, fmt.Sprint("/debug/pprof/profile?seconds=", max(int(duration.Seconds()-0.5), 1)))
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o644)
}

// FetchCounters returns the Prometheus counters of the server with the HTTP address, summed over their labels.
// It adds the sums and counts of histograms, and the gauges with gaugeNames.
func (c PageClient) FetchCounters(ctx context.Context, address string, gaugeNames ...string) (map[string]float64, error) {
	page, err := c.FetchPage(ctx, address, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	counters := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if counter := metric.GetCounter(); counter != nil {
				counters[name] += counter.GetValue()
			} else if histogram := metric.GetHistogram(); histogram != nil {
				counters[name+"_sum"] += histogram.GetSampleSum()
				counters[name+"_count"] += float64(histogram.GetSampleCount())
			} else if slices.Contains(gaugeNames, name) {
				counters[name] += metric.GetGauge().GetValue()
			}
		}
	}
	return counters, err
}
