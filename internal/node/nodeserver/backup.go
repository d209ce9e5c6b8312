package nodeserver

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/backupserver"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// createBackupService runs before the core and the control plane exist.
func (n *node) createBackupService() {
	n.backups = backupserver.New(backupserver.Config{
		Logger: n.logger, MemoryBytes: n.config.MemoryBytes, CoreCount: n.coreCount, GetClient: n.getClient,
		GetWALState: func() (end, retentionBytes uint64) { return n.core.GetWALState() },
		PostToShard: func(partitionID id.Partition, action func(*shard.Shard)) {
			n.postToShards(1<<n.findShard(uint64(partitionID)).index, func(runner *shardRunner) { action(runner.shard.Shard) })
		},
		ReadRouting:       func(read func(*routing.Table)) { n.control.ReadRouting(read) },
		GetClusterVersion: func() id.ClusterVersion { return n.core.GetClusterVersion() },
		GetClusterID:      func() uint64 { return n.core.GetClusterID() },
		ReadClock:         func() clustertime.Reading { return n.core.ReadClock() },
		ReserveBandwidth:  func(byteCount int) time.Duration { return n.core.ReserveBackupBandwidth(byteCount) },
	})
}

func (c *clientConnection) handleBackupRequest(request *wire.Request) {
	respond := func(response *wire.Response) { c.sendResponse(request, response) }
	var denial error
	if request.Admin != nil {
		denial = c.node.auditor.AuditAdmin(c.conn.GetCaller(), request.Admin)
	} else if denial = c.conn.GetIdentity().AuthorizeCluster(security.RoleNode); denial != nil {
		c.node.auditor.AuditDenial(c.conn.GetCaller(), request.GetWorkflow().GetMethod())
	}
	if denial != nil {
		respond(c.node.makeRefusal(request, denial))
	} else {
		c.node.backups.HandleRequest(request, respond)
	}
}
