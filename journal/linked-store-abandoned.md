# A store behind a symbolic link was abandoned after one start without its volume

An independent test of the operator's tools moved each node's `store-ID` to another volume and left a link. After one start without those
volumes, no partition had a primary again, although all three stores were intact and mounted.

## Cause

`os.Stat` follows a link, so a dangling one looked like a deleted store. The node wrote a new store ID to its identity, and from then on the
old store counted as quarantined. An unmounted data directory has no such problem, because the identity is hidden and returns with it.

## Fix

A node or manager member refuses to start, and writes nothing, if its store or an entry of it is a link to a missing or empty directory. An empty
target is a link to the mount point itself. Keelson creates no links, so no crash leads there.

| Alternative | Why not |
|---|---|
| Run on a new store, and switch back when the old one returns | Repairs can move a quorum to the interim stores. The switch would quarantine those, and unmounting again would not bring them back |
| Wait in the process | A supervisor's restart does the same, and an exit is easier to notice |

**Cost.** After the loss of such a volume, an operator has to delete the link. The error says so.

**Not covered.** A volume that is mounted directly on `store-ID` leaves a plain empty directory, which is also what a new or an erased store
looks like. That store is still replaced, and its data is quarantined when it returns.

## Test

`TestLinkedStoreSurvivesStartWithoutItsVolume`. Its four cases fail without the fix.

`TestStoreAtMountPointSurvivesStartWithoutItsVolume` shows the case that is not covered, and is expected to fail. It is a unit test: a rename
replaces the mount, and the test itself applies the manager's order to quarantine the empty store.
