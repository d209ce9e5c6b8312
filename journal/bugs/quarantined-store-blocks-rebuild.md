# A quarantined store leaves no space for its own replacement

This bug is open.

## Symptom

An independent test of the core corrupted the WAL of one of three nodes whose disk was 60% full. The node quarantined its store, the copies filled the disk, and after 75 s three of four
partitions still had two replicas.

## Cause

The store is deleted only after full redundancy, which needs its space. An obsolete replica on the only possible repair target has an exception, and a store has none.
The operator must add a node or space, or run `keelson quarantine delete`.

## Failed attempt

Commit fdadc81 let an intact majority suffice once the node had reported a full disk and no other node was eligible. It
[deleted a store while a spare node restarted](store-deleted-while-spare-restarts.md), and was reverted. Another attempt must count every node that
may return as a target, and needs a deletion oracle that checks each condition of the rule.

## Test

`TestStoreThatBlocksRepairIsDeleted` is expected to fail.
