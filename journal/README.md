# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the code of its time, and
[docs/](../docs) describes the present. [bugs/](bugs) has a note on each single bug.

## Replication and failover

- [The manager is the commit point of every reconfiguration](reconfiguration-protocol.md)
- [Reads are confirmed by a quorum, not by a lease](reads-without-leases.md)
- [Choosing the source and the primary of a promotion](promotion-pairs.md)
- [A voter votes before its data has caught up](vote-before-catch-up.md)
- [Deduplication by issue time](deduplication.md)
- [Requests that a proxy resends](resent-requests.md)
- [Failure detection](failure-detection.md)
- [The stall after a crash, with an AIO context](crash-detection-with-aio.md)
- [The latency of a planned restart](planned-restarts.md)
- [The exceptions to a primary within 30 s](failover-gaps.md)
- [Healing: when to change a configuration, and how it is tested](healing.md)

## Old, copied and damaged disks

- [Judging a restart by local evidence](restart-evidence.md)
- [Rollbacks that no high-water mark shows](replicas-in-doubt.md), revised in [restart-evidence.md](restart-evidence.md)
- [Rollbacks and copies that no protocol can detect](undetectable-rollbacks.md)
- [A witness for each commit](witness.md)
- [A manager that is rolled back](manager-rollback.md)
- [An unreadable range stays in its run](unreadable-ranges.md)
- [Verdicts about directories](directory-verdicts.md)
- [Keeping the losing history](quarantine.md)
- [Counters that go back when disks are restored](restored-disks.md)
- [Repairing a damaged key range](range-repair.md)
- [Damaged tables: salvage the file, not the key range](damaged-tables.md), revised in [range-repair.md](range-repair.md)
- [What a discard must leave behind](discard.md)
- [A disk without inodes or quota](inodes-and-quotas.md)

## The manager

- [The manager leader decides on a copy, and the log carries only values](manager-leader.md)
- [Manager members on etcd's Raft](manager-members.md)
- [A manager leader that cannot reach a node](leader-proxy.md)
- [Cluster creation and the store list](store-list.md)
- [Table drops and linearizable admin calls](table-drop.md)
- [Splits in the manager, the routing and the client](split-manager.md)
- [Admin calls carry a horizon](admin-call-horizon.md)
- [Operator mistakes that stopped a cluster](operator-mistakes.md)
- [Which voters work](working-voters.md)
- [Half-broken machines and the witness on 50 machines](half-broken-machines-at-scale.md)
- [One list of problems, and the busiest keys](problems-and-traffic.md)

## Placement and repair

- [Peers measure which node is slow](late-acknowledgements.md)
- [Every copy needs room and progress](copy-progress.md)
- [Copies of every run's stored blocks](slices-in-copies.md)
- [Placement in cells, and balancing from above the mean to below it](placement.md)
- [Zones](zones.md)
- [Replicas follow the disks](disk-balance.md)
- [Primaries follow a weight that compares each node with its peers](load-balancing.md)
- [A host that pauses its node](paused-hosts.md)
- [What a rolling upgrade waits for, and balancing at 1,000 nodes](upgrade-pace.md)
- [A replacement inherits its predecessor's cell](cell-repair.md)
- [One fetcher, and chunks in the run format](fetcher.md)
- [Pacing a rack's repair](repair-pacing.md)
- [A repair within twice the usual p99](repair-roofline.md)
- [Copies send extents as they are stored](stored-extents-in-copies.md)
- [The rate of a repair](repair-deadline.md)
- [Replicas of 20 GB: refused writes, and where a copy's time goes](large-replicas.md)
- [A node's part in a split](split-node.md)

## Storage

- [One shared WAL, written in page-aligned batches](wal.md)
- [One sync for a commit](one-sync.md)
- [The storage engine: per-partition runs](storage-engine.md)
- [Merges that follow the reads which they save](merge-policy.md)
- [Conditions and request IDs without a disk read](absent-items.md)
- [A write-back row cache in front of Pebble](row-cache.md)
- [Data ten times larger than memory](cold-reads.md)
- [Load, then execute](load-then-execute.md)
- [Admitting loads by their bytes](load-budget.md)

## The request path

- [One event loop for a lone client and a full load](event-loop.md)
- [One core with the second sync](second-sync-and-one-core.md)
- [The event loop on many cores](loop-on-many-cores.md)
- [The request path on one core, and what is missing to 20,000 ops/s](one-core-request-path.md)
- [Where the time goes on one core, and why the slowest requests are slow](where-the-time-goes-one-core.md)
- [Batch cycles on a busy node](batch-loop.md)
- [How a node schedules requests](request-dispatch.md)
- [The client's cost per operation](client-fast-path.md)
- [The cost of the HTTP gateway and of TLS](gateway.md)
- [Transport: sends that never block, dead connections and connection floods](transport.md)
- [Packets on small machines](packets.md)
- [The collector set the p99 of `tracking-large`](garbage-and-tail-latency.md)
- [The CPU time of storage, part by part](storage-costs.md)
- [Write buffers, row caches and read buffers outside the Go heap](off-heap-memory.md)
- [Which runtime tricks still pay](runtime-tuning.md)
- [The CPU time of an idle node](idle-cost.md)
- [The roofline of `tracking`, and why it is missed](tracking-roofline.md)

## Overload and isolation

- [An overload of the network must end with its cause](saturated-links.md), revised in [Who knows that a link is overloaded](overload-signals.md)
- [Goodput at three times the peak load](overload.md)
- [A saturated network must not collapse the cluster](overload-collapse.md), revised in [saturated-links.md](saturated-links.md)
- [How a client finds a new primary without a retry storm](client-retries.md)
- [Isolation on a node: log, descriptors, tables, slow disks and retries](isolation.md)
- [Sharing a node among tables](table-fairness.md)
- [Limits in proportion to the harm](table-pressure.md)

## Time and expiry

- [One steady time and one committed offset](steady-time.md)
- [Age and cluster time](cluster-time.md), revised in [steady-time.md](steady-time.md)
- [Time to live](expiry.md)
- [Purge and erasure](purge.md)
- [Hiding items after an outage](hidden-items.md)

## Workflows

- [A window for tasks that time out in a worker's queue](backlog-window.md)
- [Where a step of `shipment-steps` goes](cold-steps.md)
- [A state as a base and a delta](state-deltas.md), undone
- [A worker's start queue](start-queue.md)
- [The change feed](change-feed.md)
- [The workflow model](workflow-model.md)
- [Timers, inboxes and outboxes in storage](workflow-schedule.md)
- [Idempotency keys from causes, and dead letters](effect-keys.md)
- [A request is a delayed message that its result replaces](requests.md)
- [A step's history is one expiring row in its own log entry](history.md)
- [Where the CPU time of a step, a request and a feed goes](step-cost.md)
- [Metadata for tracing, and options of a call](request-metadata.md)
- [Budgets and blame for workflows](workflow-budgets.md), revised in [lost-workers.md](lost-workers.md)
- [A lost worker costs time, and never parks a workflow](lost-workers.md)
- [Failed deliveries have a queue of their own](retry-queue.md)
- [Finding stuck workflows](stuck-workflows.md)
- [Which workers connect to which nodes](worker-connections.md)
- [Users' values in the SDKs](values.md)

## Backups

- [Backups of a table that splits](backup-of-splits.md)
- [Backups from snapshots and the log](backup.md)
- [Claims own a backup URL](backup-claims.md)
- [A paced scrub verifies backups](backup-scrub.md)
- [A second reading of backups and table settings](backup-review.md)
- [The foreground latency during a restore](restore-latency.md)
- [Table scans, export and import](export-and-import.md)

## Versions

- [The cluster version](cluster-version.md)
- [Retiring cluster versions 1 to 3](offline-migration.md)
- [Conversion to format 3: copy beside Pebble, switch with one record](format-conversion.md), revised in [offline-migration.md](offline-migration.md)

## Interfaces

- [The command line and the development cluster](command-line.md)
- [The dashboard and the TypeScript SDK](dashboard-and-typescript.md)
- [The Python SDK](python-sdk.md)
- [The CPU time of a call from TypeScript](typescript-client-cost.md)
- [Where grants are stored](credentials.md)
- [Names of the project's tools](tool-names.md)

## Code structure

- [Package layout, names and statement style](layout.md)
- [The manager's leader is nine packages](manager-packages.md)
- [Dividing the replica](replica-division.md)
- [The workflow engine is eight packages](workflow-packages.md)
- [One node core for the server and the simulator](node-core.md)
- [A type for each peer message](typed-peer-messages.md)
- [At most 60 methods a type](type-limit.md)

## Testing

- [Simulating the whole cluster](simulation.md)
- [The real engine in the simulator](simulated-engine.md)
- [Seeds and mutants after splits, the feed and one sync](seeds-after-splits.md)
- [How wide the simulator's exemptions may be](oracle-exemptions.md)
- [Checking that no needed copy is deleted](deletion-oracle.md)
- [Testing the run engine](engine-testing.md)
- [Injecting faults into real processes](fault-harness.md)
- [The tests of real processes run after the others](test-phases.md)
- [Checking histories](history-checker.md)
- [An independent check of the promises](promise-check.md)
- [An independent check of backups, expiry, purges and table scans](promise-check-lifecycle.md)
- [An independent check of requests, history, the feed, splits, zones and the assumptions](promise-check-features.md)
- [Call options, automatic splits and the other SDKs in the promise check](promise-check-sdks.md)
- [The last promise check of 0.6.0](last-promise-check-of-0.6.0.md)
- [Seeds and mutants of 0.6.0](seeds-of-0.6.0.md)
- [A second reading of four changes to tests](review-of-changed-tests.md)
- [A second reading of the changed tests](second-reading-of-changed-tests.md)
- [A second reading of the tests that changed in 0.6.0](second-reading-of-0.6.0.md)
- [The reproduction scripts at the end of 0.5.0 and 0.6.0](reproductions.md)

## Measurements

- [The baseline commit](baseline.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)
- [Benchmark method](benchmark-method.md)
- [Benchmarks for data beyond memory](large-benchmarks.md)
- [The comparison with the peers on the run engine](peer-comparison.md)
- [The tracking workloads beside release 0.2.0](tracking-comparison.md)
- [The figures of the releases on Pebble](figures-on-pebble.md)
- [What the run engine and the event loop cost elsewhere](regressions-of-the-run-engine.md)
- [What the correctness fixes cost in throughput](cost-of-correctness-fixes.md)
- [What the redesigns of 0.5.0 cost, and how they were checked together](checks-after-the-redesigns.md)

## Scale

- [600 node processes on one machine](control-plane-at-scale.md)
- [Runs on 600 and 1,000 machines](scale-runs.md)
- [Scale on real machines](real-machine-scale.md)
- [Faults and a 20 GB rebuild on real machines](real-machine-faults.md)
- [One unattended run for the scale target, rehearsed on 50 and 200 machines](scale-rehearsal.md)
- [Overload control and balancing on real machines, and how long a call waits in its client](rehearsal-with-balancing.md)
- [Where the time goes at the target's load, on 500 machines](where-the-time-goes-at-scale.md)
- [The tail at full size: the brief's fleet and its failures on 500 machines](tail-at-full-size.md)
- [The last build of 0.6.0 on 50 machines](last-run-on-50-machines.md)
- [Fleet scenarios on one machine](fleet-scripts.md)
