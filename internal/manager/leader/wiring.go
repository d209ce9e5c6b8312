package leader

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/admin"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// NewLeader starts a term. committed may still lack commands: the Leader waits until its own first command is
// applied. It assumes that nodes keep the liveness that committed records until SetAlive says otherwise.
//
// Each part depends only on those that are created before it.
func NewLeader(
	now time.Duration, committed *state.State, options view.Options, output view.Output, random *rand.Rand,
) *Leader {
	l := &Leader{}
	l.term = view.NewTerm(now, committed, options, output, random)
	l.work = view.NewWorkQueue(l.term)
	l.lists = view.NewStoreLists(l.term)
	l.nodes = view.NewNodeSet(l.term, l.work, l.lists)
	l.tables = view.NewTableSet(l.term, l.work, l.lists, l.nodes)
	l.sender = view.NewSender(l.term, l.work, l.nodes)
	l.clock = nodes.NewClock(l.term, l.lists, l.nodes, l.tables)
	l.restarts = nodes.NewRestartTracker(l.term, l.nodes, l.tables)
	l.registry = nodes.NewRegistry(l.term, l.work, l.nodes, l.tables, l.restarts)
	l.witness = nodes.NewWitness(l.term, l.nodes, l.registry)
	selector := promotion.NewSelector(l.term, l.work, l.nodes, l.tables, l.sender, l.registry)
	l.window = reconfigure.NewWindow(l.term, l.work, l.nodes)
	l.stalls = reconfigure.NewStallLimiter(l.term, l.work, l.nodes)
	l.repairQueue = scheduler.NewRepairQueue(l.term, l.work, l.nodes)
	l.reconfigurer = reconfigure.NewReconfigurer(
		l.term, l.work, l.lists, l.nodes, l.tables, l.sender, selector, l.window, l.stalls, l.repairQueue,
	)
	l.repairer = scheduler.NewRepairer(l.term, l.work, l.nodes, l.tables, l.sender, l.repairQueue, l.reconfigurer)
	l.balancer = scheduler.NewBalancer(
		l.term, l.work, l.lists, l.nodes, l.tables, l.window, l.repairQueue, l.reconfigurer, l.repairer,
	)
	redundancy := scheduler.NewRedundancyTracker(l.term, l.work, l.nodes, l.tables)
	l.maintainer = scheduler.NewMaintainer(
		l.term, l.work, l.nodes, l.tables, l.sender, l.window, l.stalls, l.repairQueue, l.reconfigurer, l.repairer,
		redundancy,
	)
	l.handovers = scheduler.NewHandoverTracker(l.term, l.work, l.nodes)
	l.splitter = split.NewSplitter(l.term, l.work, l.lists, l.nodes, l.tables, l.sender, l.reconfigurer)
	l.planner = split.NewPlanner(l.term, l.nodes, l.tables, l.repairQueue, l.splitter)
	l.parents = split.NewParentCollector(l.term, l.nodes, l.tables, l.sender, redundancy, l.repairer)
	l.resolver = recovery.NewSplitResolver(l.term, l.work, l.lists, l.nodes, l.tables, l.sender)
	l.dropper = recovery.NewDropper(l.term, l.nodes, l.tables, l.sender, l.registry)
	l.publisher = recovery.NewPublisher(l.term, l.work, l.lists, l.nodes, l.tables, l.registry, l.dropper)
	l.rebuilder = recovery.NewRebuilder(
		l.term, l.work, l.lists, l.nodes, l.tables, l.sender, l.reconfigurer, l.publisher, l.resolver,
	)
	l.inventories = recovery.NewInventoryScanner(
		l.term, l.work, l.lists, l.nodes, l.tables, l.sender, l.reconfigurer, l.rebuilder,
	)
	l.collector = recovery.NewStoreCollector(l.term, l.tables, redundancy, l.repairer)
	l.admitter = nodes.NewAdmitter(l.term, l.nodes, l.rebuilder.IsStoreAwaited)
	l.calls = admin.NewCalls(l.term, l.nodes, l.tables, l.sender, l.dropper)
	l.tableHandler = admin.NewTableHandler(l.term, l.lists, l.nodes, l.tables, l.dropper, l.publisher, l.calls)
	l.nodeHandler = admin.NewNodeHandler(l.term, l.nodes, l.tables, l.repairer, l.publisher)
	l.partitionHandler = admin.NewPartitionHandler(
		l.term, l.work, l.lists, l.nodes, l.tables, l.sender, selector, l.repairer, l.balancer, l.calls,
	)
	l.quarantineHandler = admin.NewQuarantineHandler(
		l.term, l.nodes, l.tables, l.sender, l.repairer, l.inventories, l.collector,
	)
	suffixHandler := admin.NewSuffixHandler(l.term, l.nodes, l.tables)
	recoveryHandler := admin.NewRecoveryHandler(
		l.term, l.work, l.lists, l.nodes, l.tables, l.sender, l.reconfigurer, l.publisher, l.rebuilder, l.calls,
		l.partitionHandler, l.quarantineHandler,
	)
	clockHandler := admin.NewClockHandler(l.term, l.nodes, l.tables, l.clock)
	l.reporter = admin.NewReporter(
		l.term, l.work, l.lists, l.nodes, l.tables, l.stalls, l.repairQueue, l.dropper, l.publisher, l.rebuilder,
		l.nodeHandler, l.partitionHandler, l.quarantineHandler, clockHandler, l.planner,
	)
	l.dispatcher = admin.NewDispatcher(
		l.calls, l.tableHandler, l.nodeHandler, l.partitionHandler, l.quarantineHandler, suffixHandler, recoveryHandler,
		clockHandler, l.reporter, admin.NewSplitHandler(l.term, l.planner),
	)
	l.RaiseClusterVersion(cmp.Or(options.ClusterVersion, id.NewestClusterVersion))
	l.term.Commands.RunAfterCommit(l.loadState)
	return l
}
