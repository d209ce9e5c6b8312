package manager

import (
	"cmp"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/traffic"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const defaultTrafficLimit = 10

func (l *Leader) handleGetTraffic(call *adminCall, request *keelsonv1.GetTrafficRequest) {
	var reports []traffic.NodeReport
	for _, n := range l.nodes {
		if n.condition.isReachable {
			reports = append(reports, traffic.NodeReport{TrafficReport: n.traffic, NodeName: n.getName()})
		}
	}
	tableNames := map[id.Table]string{}
	for _, t := range l.tables {
		tableNames[id.Table(t.info.Id)] = t.info.Name
	}
	call.respondWithResult(traffic.Summarize(reports, tableNames, int(min(cmp.Or(request.Limit, defaultTrafficLimit), maxOperationLimit))))
}
