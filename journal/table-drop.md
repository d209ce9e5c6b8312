# Table drops and linearizable admin calls

## Problem

In 0.1.0 a drop was one entry in the manager's log, and inventories found the replicas later. Primaries kept serving
meanwhile, and clients kept the old table ID, so writes to a "new" table went to the old one and were then deleted. On five
processes the first read after the first drop still succeeded. Routing was called a hint, but the client turned a
missing table in it into `not_found` after half a second.

## Options

| Option | Verdict |
|---|---|
| Wait until every node has the new routing | A client's cache is not a node's, and one silent node blocks every drop |
| Leases on routing | A promise would depend on a clock |
| Seal the partitions, free the name, delete later | A seal is undone by the next reconfiguration of a rebuilt manager, which knows nothing of the drop |
| Tombstones on a quorum of each partition, then free the name | Chosen. Every read and write needs a quorum, so nothing else has to know |

The linearization point is the commit that frees the name. While some partitions have tombstones and others serve, the
table must not be `not_found`: a client could see it missing and then read from it. So it stays listed and unavailable.

The first idea was to keep the drop only in the leader's memory and let a tombstone restart it. One tombstone on a node
that then dies would restart the drop days later, after the operator has seen the table alive and used it. The start is
now committed. Version 1 has no field for it and keeps the tombstone rule alone.

A drop also waits up to 0.5 s for reachable replicas beyond the quorum. Without that a client's next write could reach the old
primary, which can no longer commit, and end with an unknown outcome.

## More of the same kind

- **A deposed leader answered at once** if it had no change in flight, so `not_found` and lists could be stale. Each answer
  now waits for an empty log entry. The status is exempt, because it must work without a quorum.
- **Admin calls had sessions that nobody read.** A paused node forwards a drop after the client has repeated it elsewhere
  and created the table again. On 0.1.0 that drops the new table. The manager now keeps the last 4,096 results. Binding
  only the drop to a table ID would have left the same race for create, drain and the replica count. Adding and removing
  manager members goes through Raft's own membership changes and is still not deduplicated.
- **Residents were created once for each worker connection**, so a re-created table had none until a worker reconnected.
- **A wrong table name would have reached the manager with every call.** A node runs one lookup at a time for all its clients.
- **A rollback could remove a tombstone** in the second before the high-water marks are committed. They are now committed with the drop.

## Simulation

The family sends reads and writes for every table ID, old ones too, to every node, and requires that none succeeds
once any answer has shown the name to be free. Its first run had a drop refused for good: a new table had lost two of
its three first disks. That is the case for `--force`.
