// Package admin answers the calls of AdminService.
package admin

import (
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Dispatcher passes each admin call to its handler.
type Dispatcher struct {
	calls             *Calls
	tableHandler      *TableHandler
	nodeHandler       *NodeHandler
	partitionHandler  *PartitionHandler
	quarantineHandler *QuarantineHandler
	suffixHandler     *SuffixHandler
	recoveryHandler   *RecoveryHandler
	clockHandler      *ClockHandler
	reporter          *Reporter
	splitHandler      *SplitHandler
}

func NewDispatcher(
	calls *Calls, tableHandler *TableHandler, nodeHandler *NodeHandler, partitionHandler *PartitionHandler,
	quarantineHandler *QuarantineHandler, suffixHandler *SuffixHandler, recoveryHandler *RecoveryHandler,
	clockHandler *ClockHandler, reporter *Reporter, splitHandler *SplitHandler,
) *Dispatcher {
	return &Dispatcher{
		calls: calls, tableHandler: tableHandler, nodeHandler: nodeHandler, partitionHandler: partitionHandler,
		quarantineHandler: quarantineHandler, suffixHandler: suffixHandler, recoveryHandler: recoveryHandler,
		clockHandler: clockHandler, reporter: reporter, splitHandler: splitHandler,
	}
}

// DispatchInvocation starts the handler of call, or repeats its recorded result.
func (dp *Dispatcher) DispatchInvocation(call *Call, invocation *wire.Invocation) {
	dp.calls.interruptOtherAttempts(call)
	if refusal := dp.calls.findRefusal(call.session); refusal != nil {
		call.finishCall(refusal)
	} else if record := dp.calls.records.FindRecord(call.session); record.GetComplete() {
		dp.repeatCall(call, invocation, record)
	} else {
		dp.startHandler(call, invocation)
	}
}

func (dp *Dispatcher) startHandler(call *Call, invocation *wire.Invocation) {
	body := invocation.Body
	switch invocation.Method {
	case "GetAdminHorizon":
		dp.calls.handleGetAdminHorizon(call)
	case "GetStatus":
		call.respondWithResult(dp.reporter.MakeStatus())
	case "GetTraffic":
		invokeHandler(call, body, dp.reporter.handleGetTraffic)
	case "GetPartitionMap":
		invokeHandler(call, body, dp.reporter.handleGetPartitionMap)
	case "ListOperations":
		invokeHandler(call, body, dp.reporter.handleListOperations)
	case "CreateTable":
		invokeHandler(call, body, dp.tableHandler.handleCreateTable)
	case "ListTables":
		dp.tableHandler.handleListTables(call)
	case "SetReplicas":
		invokeHandler(call, body, dp.tableHandler.handleSetReplicas)
	case "UpdateTable":
		invokeHandler(call, body, dp.tableHandler.handleUpdateTable)
	case "GetLatestRestore":
		invokeHandler(call, body, dp.tableHandler.handleGetLatestRestore)
	case "CreateRestoredTable":
		invokeHandler(call, body, dp.tableHandler.handleCreateRestoredTable)
	case "FinishRestore":
		invokeHandler(call, body, dp.tableHandler.finishRestore)
	case "HoldSplits":
		invokeHandler(call, body, dp.splitHandler.handleHoldSplits)
	case "DropTable":
		invokeHandler(call, body, dp.tableHandler.handleDropTable)
	case "ListNodes":
		call.respondWithResult(dp.nodeHandler.ListNodes())
	case "DrainNode":
		invokeHandler(call, body, dp.nodeHandler.handleDrainNode)
	case "UndrainNode":
		invokeHandler(call, body, dp.nodeHandler.handleUndrainNode)
	case "RemoveNode":
		invokeHandler(call, body, dp.nodeHandler.handleRemoveNode)
	case "AcceptTime":
		invokeHandler(call, body, dp.clockHandler.handleAcceptTime)
	case "PlanUpgrade":
		invokeHandler(call, body, dp.nodeHandler.handlePlanUpgrade)
	case "DescribePartition":
		invokeHandler(call, body, dp.partitionHandler.handleDescribePartition)
	case "MovePrimary":
		invokeHandler(call, body, dp.partitionHandler.handleMovePrimary)
	case "SplitPartition":
		invokeHandler(call, body, dp.splitHandler.handleSplitPartition)
	case "SplitTable":
		invokeHandler(call, body, dp.splitHandler.handleSplitTable)
	case "ListQuarantine":
		dp.quarantineHandler.handleListQuarantine(call)
	case "DeleteQuarantine":
		invokeHandler(call, body, dp.quarantineHandler.handleDeleteQuarantine)
	case "ListSuffixes":
		invokeHandler(call, body, dp.suffixHandler.handleListSuffixes)
	case "GetSuffix":
		invokeHandler(call, body, dp.suffixHandler.handleGetSuffix)
	case "DeleteSuffix":
		invokeHandler(call, body, dp.suffixHandler.handleDeleteSuffix)
	case "ContinueRebuild":
		invokeHandler(call, body, dp.recoveryHandler.handleContinueRebuild)
	case "DiscardLostRanges":
		invokeHandler(call, body, dp.partitionHandler.handleDiscardLostRanges)
	case "ForceRecover":
		invokeHandler(call, body, dp.recoveryHandler.handleForceRecover)
	default:
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "unknown admin method %q", invocation.Method)
	}
}

// repeatCall answers a further attempt of a complete call.
func (dp *Dispatcher) repeatCall(call *Call, invocation *wire.Invocation, record *wire.AdminCallRecord) {
	switch invocation.Method {
	case "ForceRecover":
		invokeHandler(call, invocation.Body, func(call *Call, request *keelsonv1.ForceRecoverRequest) {
			dp.recoveryHandler.repeatForceRecover(call, request, record.Body)
		})
	case "AcceptTime":
		dp.clockHandler.awaitNodeClocks(call, record.Body)
	default:
		call.finishCall(&wire.Response{Body: record.Body})
	}
}

func invokeHandler[Request any, Pointer interface {
	*Request
	UnmarshalVT([]byte) error
}](call *Call, body []byte, handle func(*Call, Pointer)) {
	request := Pointer(new(Request))
	if err := request.UnmarshalVT(body); err != nil {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "malformed admin request: %v", err)
		return
	}
	handle(call, request)
}
