package client

import (
	"context"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Admin has the methods of keelson.v1.AdminService, which admin.proto documents. Any node forwards them to the manager
// leader.
type Admin struct{ client *Client }

// GetAdmin returns the cluster's administration methods.
func (c *Client) GetAdmin() Admin { return Admin{c} }

// GetStatus calls AdminService.GetStatus.
func (a Admin) GetStatus(ctx context.Context, request *keelsonv1.GetStatusRequest) (*keelsonv1.GetStatusResponse, error) {
	return invokeMethod[keelsonv1.GetStatusResponse](ctx, a.client, destination{}, "GetStatus", request)
}

// GetTraffic calls AdminService.GetTraffic.
func (a Admin) GetTraffic(ctx context.Context, request *keelsonv1.GetTrafficRequest) (*keelsonv1.GetTrafficResponse, error) {
	return invokeMethod[keelsonv1.GetTrafficResponse](ctx, a.client, destination{}, "GetTraffic", request)
}

// GetPartitionMap calls AdminService.GetPartitionMap.
func (a Admin) GetPartitionMap(ctx context.Context, request *keelsonv1.GetPartitionMapRequest) (*keelsonv1.GetPartitionMapResponse, error) {
	return invokeMethod[keelsonv1.GetPartitionMapResponse](ctx, a.client, destination{}, "GetPartitionMap", request)
}

// ListOperations calls AdminService.ListOperations.
func (a Admin) ListOperations(ctx context.Context, request *keelsonv1.ListOperationsRequest) (*keelsonv1.ListOperationsResponse, error) {
	return invokeMethod[keelsonv1.ListOperationsResponse](ctx, a.client, destination{}, "ListOperations", request)
}

// CreateTable calls AdminService.CreateTable.
func (a Admin) CreateTable(ctx context.Context, request *keelsonv1.CreateTableRequest) (*keelsonv1.CreateTableResponse, error) {
	return invokeMethod[keelsonv1.CreateTableResponse](ctx, a.client, destination{}, "CreateTable", request)
}

// ListTables calls AdminService.ListTables.
func (a Admin) ListTables(ctx context.Context, request *keelsonv1.ListTablesRequest) (*keelsonv1.ListTablesResponse, error) {
	return invokeMethod[keelsonv1.ListTablesResponse](ctx, a.client, destination{}, "ListTables", request)
}

// SetReplicas calls AdminService.SetReplicas.
func (a Admin) SetReplicas(ctx context.Context, request *keelsonv1.SetReplicasRequest) (*keelsonv1.SetReplicasResponse, error) {
	return invokeMethod[keelsonv1.SetReplicasResponse](ctx, a.client, destination{}, "SetReplicas", request)
}

// UpdateTable calls AdminService.UpdateTable.
func (a Admin) UpdateTable(ctx context.Context, request *keelsonv1.UpdateTableRequest) (*keelsonv1.UpdateTableResponse, error) {
	return invokeMethod[keelsonv1.UpdateTableResponse](ctx, a.client, destination{}, "UpdateTable", request)
}

// DropTable calls AdminService.DropTable.
func (a Admin) DropTable(ctx context.Context, request *keelsonv1.DropTableRequest) (*keelsonv1.DropTableResponse, error) {
	return invokeMethod[keelsonv1.DropTableResponse](ctx, a.client, destination{}, "DropTable", request)
}

// ListNodes calls AdminService.ListNodes.
func (a Admin) ListNodes(ctx context.Context, request *keelsonv1.ListNodesRequest) (*keelsonv1.ListNodesResponse, error) {
	return invokeMethod[keelsonv1.ListNodesResponse](ctx, a.client, destination{}, "ListNodes", request)
}

// DrainNode calls AdminService.DrainNode.
func (a Admin) DrainNode(ctx context.Context, request *keelsonv1.DrainNodeRequest) (*keelsonv1.DrainNodeResponse, error) {
	return invokeMethod[keelsonv1.DrainNodeResponse](ctx, a.client, destination{}, "DrainNode", request)
}

// UndrainNode calls AdminService.UndrainNode.
func (a Admin) UndrainNode(ctx context.Context, request *keelsonv1.UndrainNodeRequest) (*keelsonv1.UndrainNodeResponse, error) {
	return invokeMethod[keelsonv1.UndrainNodeResponse](ctx, a.client, destination{}, "UndrainNode", request)
}

// RemoveNode calls AdminService.RemoveNode.
func (a Admin) RemoveNode(ctx context.Context, request *keelsonv1.RemoveNodeRequest) (*keelsonv1.RemoveNodeResponse, error) {
	return invokeMethod[keelsonv1.RemoveNodeResponse](ctx, a.client, destination{}, "RemoveNode", request)
}

// AcceptTime calls AdminService.AcceptTime.
func (a Admin) AcceptTime(ctx context.Context, request *keelsonv1.AcceptTimeRequest) (*keelsonv1.AcceptTimeResponse, error) {
	return invokeMethod[keelsonv1.AcceptTimeResponse](ctx, a.client, destination{}, "AcceptTime", request)
}

// FinalizeUpgrade calls AdminService.FinalizeUpgrade.
func (a Admin) FinalizeUpgrade(ctx context.Context, request *keelsonv1.FinalizeUpgradeRequest) (*keelsonv1.FinalizeUpgradeResponse, error) {
	return invokeMethod[keelsonv1.FinalizeUpgradeResponse](ctx, a.client, destination{}, "FinalizeUpgrade", request)
}

// PlanUpgrade calls AdminService.PlanUpgrade.
func (a Admin) PlanUpgrade(ctx context.Context, request *keelsonv1.PlanUpgradeRequest) (*keelsonv1.PlanUpgradeResponse, error) {
	return invokeMethod[keelsonv1.PlanUpgradeResponse](ctx, a.client, destination{}, "PlanUpgrade", request)
}

// DescribePartition calls AdminService.DescribePartition.
func (a Admin) DescribePartition(ctx context.Context, request *keelsonv1.DescribePartitionRequest) (*keelsonv1.DescribePartitionResponse, error) {
	return invokeMethod[keelsonv1.DescribePartitionResponse](ctx, a.client, destination{}, "DescribePartition", request)
}

// MovePrimary calls AdminService.MovePrimary.
func (a Admin) MovePrimary(ctx context.Context, request *keelsonv1.MovePrimaryRequest) (*keelsonv1.MovePrimaryResponse, error) {
	return invokeMethod[keelsonv1.MovePrimaryResponse](ctx, a.client, destination{}, "MovePrimary", request)
}

// SplitPartition calls AdminService.SplitPartition.
func (a Admin) SplitPartition(ctx context.Context, request *keelsonv1.SplitPartitionRequest) (*keelsonv1.SplitPartitionResponse, error) {
	return invokeMethod[keelsonv1.SplitPartitionResponse](ctx, a.client, destination{}, "SplitPartition", request)
}

// SplitTable calls AdminService.SplitTable.
func (a Admin) SplitTable(ctx context.Context, request *keelsonv1.SplitTableRequest) (*keelsonv1.SplitTableResponse, error) {
	return invokeMethod[keelsonv1.SplitTableResponse](ctx, a.client, destination{}, "SplitTable", request)
}

// ForceRecover calls AdminService.ForceRecover.
func (a Admin) ForceRecover(ctx context.Context, request *keelsonv1.ForceRecoverRequest) (*keelsonv1.ForceRecoverResponse, error) {
	return invokeMethod[keelsonv1.ForceRecoverResponse](ctx, a.client, destination{}, "ForceRecover", request)
}

// DiscardLostRanges calls AdminService.DiscardLostRanges.
func (a Admin) DiscardLostRanges(ctx context.Context, request *keelsonv1.DiscardLostRangesRequest) (*keelsonv1.DiscardLostRangesResponse, error) {
	return invokeMethod[keelsonv1.DiscardLostRangesResponse](ctx, a.client, destination{}, "DiscardLostRanges", request)
}

// ListQuarantine calls AdminService.ListQuarantine.
func (a Admin) ListQuarantine(ctx context.Context, request *keelsonv1.ListQuarantineRequest) (*keelsonv1.ListQuarantineResponse, error) {
	return invokeMethod[keelsonv1.ListQuarantineResponse](ctx, a.client, destination{}, "ListQuarantine", request)
}

// DeleteQuarantine calls AdminService.DeleteQuarantine.
func (a Admin) DeleteQuarantine(ctx context.Context, request *keelsonv1.DeleteQuarantineRequest) (*keelsonv1.DeleteQuarantineResponse, error) {
	return invokeMethod[keelsonv1.DeleteQuarantineResponse](ctx, a.client, destination{}, "DeleteQuarantine", request)
}

// ListSuffixes calls AdminService.ListSuffixes.
func (a Admin) ListSuffixes(ctx context.Context, request *keelsonv1.ListSuffixesRequest) (*keelsonv1.ListSuffixesResponse, error) {
	return invokeMethod[keelsonv1.ListSuffixesResponse](ctx, a.client, destination{}, "ListSuffixes", request)
}

// GetSuffix calls AdminService.GetSuffix.
func (a Admin) GetSuffix(ctx context.Context, request *keelsonv1.GetSuffixRequest) (*keelsonv1.GetSuffixResponse, error) {
	return invokeMethod[keelsonv1.GetSuffixResponse](ctx, a.client, destination{}, "GetSuffix", request)
}

// DeleteSuffix calls AdminService.DeleteSuffix.
func (a Admin) DeleteSuffix(ctx context.Context, request *keelsonv1.DeleteSuffixRequest) (*keelsonv1.DeleteSuffixResponse, error) {
	return invokeMethod[keelsonv1.DeleteSuffixResponse](ctx, a.client, destination{}, "DeleteSuffix", request)
}

// InitCluster calls AdminService.InitCluster.
func (a Admin) InitCluster(ctx context.Context, request *keelsonv1.InitClusterRequest) (*keelsonv1.InitClusterResponse, error) {
	return invokeMethod[keelsonv1.InitClusterResponse](ctx, a.client, destination{}, "InitCluster", request)
}

// ListManagers calls AdminService.ListManagers.
func (a Admin) ListManagers(ctx context.Context, request *keelsonv1.ListManagersRequest) (*keelsonv1.ListManagersResponse, error) {
	return invokeMethod[keelsonv1.ListManagersResponse](ctx, a.client, destination{}, "ListManagers", request)
}

// AddManager calls AdminService.AddManager.
func (a Admin) AddManager(ctx context.Context, request *keelsonv1.AddManagerRequest) (*keelsonv1.AddManagerResponse, error) {
	return invokeMethod[keelsonv1.AddManagerResponse](ctx, a.client, destination{}, "AddManager", request)
}

// RemoveManager calls AdminService.RemoveManager.
func (a Admin) RemoveManager(ctx context.Context, request *keelsonv1.RemoveManagerRequest) (*keelsonv1.RemoveManagerResponse, error) {
	return invokeMethod[keelsonv1.RemoveManagerResponse](ctx, a.client, destination{}, "RemoveManager", request)
}

// RebuildManager calls AdminService.RebuildManager.
func (a Admin) RebuildManager(ctx context.Context, request *keelsonv1.RebuildManagerRequest) (*keelsonv1.RebuildManagerResponse, error) {
	return invokeMethod[keelsonv1.RebuildManagerResponse](ctx, a.client, destination{}, "RebuildManager", request)
}

// ContinueRebuild calls AdminService.ContinueRebuild.
func (a Admin) ContinueRebuild(ctx context.Context, request *keelsonv1.ContinueRebuildRequest) (*keelsonv1.ContinueRebuildResponse, error) {
	return invokeMethod[keelsonv1.ContinueRebuildResponse](ctx, a.client, destination{}, "ContinueRebuild", request)
}
