// Package transportmetrics exports the connection counts of transport.Serve to Prometheus. It is apart from package
// transport so that the client libraries do not link Prometheus.
package transportmetrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Metrics implements transport.Metrics.
type Metrics struct {
	connections *prometheus.GaugeVec
	refusals    prometheus.Counter
}

// New registers the metrics with registerer.
func New(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		connections: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "keelson_accepted_connections", Help: "Open accepted connections of the native protocol, by the remote's role.",
		}, []string{"role"}),
		refusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "keelson_refused_connections_total", Help: "Connections closed for a failed handshake or a protocol violation.",
		}),
	}
}

// AddConnections implements transport.Metrics.
func (m *Metrics) AddConnections(role wire.Role, delta int) {
	m.connections.WithLabelValues(role.String()).Add(float64(delta))
}

// CountRefusal implements transport.Metrics.
func (m *Metrics) CountRefusal() { m.refusals.Inc() }
