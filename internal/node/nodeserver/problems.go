package nodeserver

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/node/loadmeter"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (d coreDriver) ListProblems() (problems problem.List) {
	problems.Add(problem.StuckHandler, d.hub.ListStuckHandlers()...)
	d.hub.AddProblems(&problems)
	problems.Add(problem.Credentials, d.config.Security.ListWarnings()...)
	problems.Add(problem.AuditLog, security.ListAuditWarnings(d.logger)...)
	problems.Add(problem.Backup, d.backups.ListWarnings()...)
	if d.engine.IsCongested() {
		problems.Add(problem.StorageDebt, "Merges are so far behind that writes are refused.")
	}
	if d.database.IsShortOfMemory() {
		problems.Add(problem.StorageDebt, "The indexes leave too little of --memory for the caches.")
	}
	return problems
}

func (d coreDriver) GetTraffic() *wire.TrafficReport {
	d.metrics.samplerMutex.Lock()
	defer d.metrics.samplerMutex.Unlock()
	return d.metrics.sampler.GetReport(d.getMonotonicTime())
}

func (d coreDriver) GetLoad() *wire.LoadReport {
	segments := map[id.Node]loadmeter.Segments{}
	for node, conn := range d.mesh.ListNodeConns() {
		state := conn.ReadOutputState()
		segments[node] = loadmeter.Segments{SentCount: state.SegmentCount, LostCount: state.LostCount}
	}
	d.metrics.samplerMutex.Lock()
	defer d.metrics.samplerMutex.Unlock()
	return d.metrics.load.GetReport(d.getMonotonicTime(), segments)
}
