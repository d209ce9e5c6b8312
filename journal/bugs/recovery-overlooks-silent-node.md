# `cluster recover --allow-empty` emptied a partition whose survivor was rebooting

**Found by** an independent test of the operator's commands.

**How it showed.** After a manager rebuild, the only survivor of a partition rebooted, and meanwhile the manager's leader changed. The plan had neither
a survivor nor an abandoned node, so the command restarted the partition empty, although that node was not in `--lost`.

**Cause.** Only the inventories show the replicas of a partition without voters, and a new leader collects them again. The recovery took
"no replica is known" for "no replica exists". The same held for a running node in the first moments of a term, for a node that had
started on another disk, and for one that was in `manager rebuild --missing` but not in `--lost`.

**Fix.** The recovery of such a partition waits for the inventories of the reachable nodes, up to 4 s from their or the leader's start. Its plan then lists
as abandoned every registered node that has sent none or has a former store that may return. It also lists the nodes
that a rebuild was told are missing. `cluster recover` refuses those that are not in `--lost`, and `expected_plan` binds the confirmed call.

**A failed attempt.** The first fix listed the missing nodes only for a partition without a survivor, on the guess that a survivor's configuration names the
holders. An independent test of that fix recovered from an obsolete replica, whose configuration lacked its successor; that node was down and not in `--lost`.

**Cost.** After a rebuild, any node that is down must be started or named, even if it holds no replica of the partition.

**Tests.** `TestRecoveryPlanOfNewLeaderNamesEveryPossibleHolder`, `TestRecoveryFromObsoleteSurvivorNamesMissingVoter`.
