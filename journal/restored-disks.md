# Counters that go back when disks are restored

The independent check restored whole clusters from disk snapshots under running clients. Two things that were assumed to
rise only did not.

## A client's routing

Routing versions and configuration numbers go back with the manager's disk. A running Go client ignored every update and
every hint as old, and failed for minutes on a healthy cluster, while new clients worked.

A precise trigger, such as "the supposed primary names a lower number", misses a table that no longer exists, one that
exists again, and deltas on a reused version. So the trigger is the symptom: no primary for 2 s, or longer in a large cluster.
The client then replaces its routing with a full table. In an ordinary outage that costs about 30 KB/s for each client that
is affected, by arithmetic from 10 bytes a partition.

## Messages between workflows

A receiver drops a message whose (version, index) is not above the sender's last one. With snapshots that were taken 3 s
apart, a sender went back further than its receiver, used versions again, and 47 *new* messages were acknowledged and dropped.
An undetectable rollback would do the same.

| Option | Verdict |
|---|---|
| Raise the recovery count, which is the high part of a version, in every manager rebuild | It also means "the other replicas are abandoned", and it misses rollbacks without a rebuild |
| Compare causes | A cause has no order, so the receiver would keep all of them |
| Put the step's configuration number before the version | Chosen. A history that has lost a suffix always continues under a higher number |

Records and messages without a number compare as before, so nothing is migrated.
