package admin

import (
	"cmp"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/traffic"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const defaultTrafficLimit = 10

func (re *Reporter) handleGetTraffic(call *Call, request *keelsonv1.GetTrafficRequest) {
	var reports []traffic.NodeReport
	for _, n := range re.nodes.All {
		if n.Condition.IsReachable {
			reports = append(reports, traffic.NodeReport{TrafficReport: n.Traffic, NodeName: n.GetName()})
		}
	}
	tableNames := map[id.Table]string{}
	for _, t := range re.tables.All {
		tableNames[id.Table(t.Info.Id)] = t.Info.Name
	}
	call.respondWithResult(traffic.Summarize(reports, tableNames,
		int(min(cmp.Or(request.Limit, defaultTrafficLimit), maxOperationLimit))))
}
