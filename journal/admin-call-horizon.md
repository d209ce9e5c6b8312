# Admin calls carry a horizon

## Problem

The manager kept records of its last 4,096 calls, and treated an attempt without a record as new. A paused node can forward
an attempt at any later time, and a waiting client repeats its own. After a manager rebuild or 4,096 other calls, such an attempt
[reverted a later setting](bugs/waiting-update-applied-twice.md), or created a dropped table again. Three methods were pinned to a
table ID. `MovePrimary`, `ForceRecover` and `DiscardLostRanges` were not, and neither was anything sent through `Client.Do`.

## Decision

Before its first attempt the client calls `GetAdminHorizon`, which returns the generation and the index of the latest record. The
answer waits for a commit, so the count is never too high. The call's own record gets a higher index. An attempt without a record
runs only if the generation is the same, and the manager has every record beyond the count. Otherwise its outcome is unknown.
A count above the manager's shows that all members were rolled back, and is refused too.

| Option | Result |
|---|---|
| Keep records for a time, as writes do | Needs a clock at the manager, and a rebuild still loses them |
| Name the latest record instead of counting | Needs no stored field, so it works before `finalize-upgrade`. But the named call may come from an old client, run again after its eviction, and so make the log look complete. One paused node delays both calls, so that is no coincidence |
| A total in the snapshot | Members that restored a snapshot of version 4 would have different totals |
| An index in each record (chosen) | The leader assigns it, so all members agree. It is written from cluster version 5 on |

| Where the table's ID comes from | Result |
|---|---|
| The horizon | One round trip, but a leader of 0.4.0 has no such method, so a new client would lose the protection that an old one has |
| `ListTables`, into the request's `table_id` (chosen) | A second round trip unless the caller sets it. An HTTP client can set it too. The client finds the field in the descriptor, so a new method needs no code |

The horizon is in `Session`, because a node of 0.4.0 forwards that message whole, and rebuilds `Invocation` from the fields that it knows.

## Further ways to run twice

Reading the handlers showed that a horizon alone is not enough, because some record their call only at its end.

- **Two attempts at once.** `ForceRecover` inspects the replicas first. Two attempts both passed the lookup of the record, and the
  recovery count rose by 2. A new attempt now ends the waiting ones of its call.
- **`DeleteQuarantine` across a leader change.** The ID of a quarantined replica names only its node and partition. The call now commits
  its target before it deletes, and a further attempt deletes no other. `DiscardLostRanges` commits its ranges likewise.
- **`AddManager` and `RemoveManager` across a leader change.** The change and its record are separate log entries. Such a call now records its start,
  and an attempt without a result is refused once a later call has concerned the same member.
- **`MovePrimary` across a leader change** could undo a later move, and now follows the same rule for its partition. Comparing the configuration number instead
  would have refused every move that a failover interrupts.

## What remains

- Before `finalize-upgrade`, only the generation and the table's ID protect a call. Clients of 0.4.0 send no horizon.
- An HTTP client that sends a request again makes a new call.
- A call that waits across a rebuild, such as a drop, now ends with an unknown outcome instead of continuing.
- `InitCluster` and `RebuildManager` have no leader to ask. Each acts only on empty members.
- `DeleteSuffix` records only its result. A suffix's name determines its content, so a second deletion removes nothing else.

## Tests

`TestDelayedAttemptRevertsNoLaterChange` covers both sides of the eviction, a rebuild and a leader change. The simulator repeats one
`CreateTable` until its faults end, and requires that all answers name one table. Eight mutants remove one rule each.

In an independent test on real processes, 12 clients changed settings and schedules 6,063 times, during 26 pauses of a node, 7 of them across a manager rebuild. Ten calls
failed, and none of 15,257 reads showed a reverted value.
