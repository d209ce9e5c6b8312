# One list of problems, and the busiest keys

## Status, metrics and alerts disagreed

The status had sentences, the metrics had gauges, and the alerts used a few of those. Each new condition needed three edits, and usually got one:
quarantine, damage, a lost range and a pending clock step had no alert, and a dead manager member had nothing.

| Option | Decision |
|---|---|
| A gauge and a rule for each condition | This is what had drifted |
| One gauge with the number of warnings | No severity, no runbook, and a standing warning hides the next |
| **Each warning has a kind; one table gives each kind its severity and runbook** | Chosen. One metric and one rule carry those as labels, and a test resolves each runbook |

The status took the first 10 warnings of all nodes. Ten expiring certificates could thus hide a lost range, so the limit is now for each kind. Heartbeats
keep their sentences and add the kinds in a second list, which lets both releases read each other during an upgrade. The alerts on a node's own disk
stay, because they work without a manager leader. Damage is usually repaired before any rule's delay ends, so it also has an alert on its counters.

An unmounted volume cannot be told from a replaced disk. Its problem lasts while any partition still lists the earlier store.

## Hot keys

| Option | Decision |
|---|---|
| `keelson top` asks every node | 1,000 connections for one screen, and the dashboard can reach only its own node |
| Exact counters for keys, such as Space-Saving | A hash and a heap update for every request |
| **A reservoir of 1,024 from the 1 request in 16 whose latency is measured anyway** | Chosen. It holds no pointer, and is sorted once in 3 s |

Each heartbeat carries the summary: 4 keys, 4 partitions, 16 tables and five histograms. An idle node sends an empty message and allocates no reservoir.
The leader adds histograms, not quantiles. Below some hundred requests a second the figures are coarse, since one sample stands for 5 requests a second.
