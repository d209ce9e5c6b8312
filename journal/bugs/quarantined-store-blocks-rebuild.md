# A quarantined store leaves no space for its own replacement

## Symptom

An independent test of the core corrupted the WAL of one of three nodes whose disk was 60% full. The node quarantined its store, the copies filled the disk, and after 75 s three of four
partitions still had two replicas.

## Cause

The store was deleted only after full redundancy, which needs its space. An obsolete replica on the only possible repair target had an exception, and a store had none.
The operator had to add a node or space, or run `keelson quarantine delete`.

## Failed attempt

Commit fdadc81 let an intact majority suffice once the node had reported a full disk and no other node was eligible. It
[deleted a store while a spare node restarted](store-deleted-while-spare-restarts.md), and was reverted. Another attempt must count every node that
may return as a target, and needs a deletion oracle that checks each condition of the rule.

## Fix

The store gets the rule of an obsolete replica, partition by partition. If its disk is full and no other node can take the repair, now or
after its return, the store first leaves that partition's voters. It is then an obsolete copy, and may go once all remaining voters are
intact and the primary has read all its data. The first attempt skipped the removal, and so needed an exemption in the oracle. This one needs none,
and the oracle has a further check: no store goes before its partition has three voters unless its disk has been full.

A disk that a copy fills gets the space back when the copy is cancelled, so "full" comes and goes. The evidence is therefore collected from the
first report on, and the deletion needs a report in the last 10 s.

The store is deleted whole. Deleting its runs one partition at a time would free space even if another partition still needs its copy. But it writes
a manifest on a full disk, in a store that is known to be damaged, and needs a durable mark so that no forced recovery starts from the emptied
replica. A store with a replica that only the operator may delete therefore still needs the operator. A disk that other files have filled
loses the store without gaining a repair.

## Tests

`TestStoreThatBlocksRepairIsDeleted`, `TestStoreOnFullDiskOfOnlyTargetIsDeleted` in the simulator, and `TestQuarantinedStoreMakesRoomForItsOwnRepair`
on real processes. Four mutants remove one condition each. An independent test filled and freed the disks of the holder and of a spare node at random for 70 s. The store stayed
while it had a table's only replica or another voter was down, and went without a loss otherwise.
