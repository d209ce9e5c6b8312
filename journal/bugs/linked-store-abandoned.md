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

## A volume mounted directly on the store

The first fix left this case open: an unmounted mount point is a plain empty directory, which is also what a new or an erased store looks like.
Refusing every empty store would need an operator after each disk replacement. The missing fact is that the directory *was* a mount point, so each start now
records that in `mount-points`, outside the store. An empty directory that is listed there and is no mount point is refused. An empty volume that is mounted
is a replaced disk, and needs no operator. A comparison of device numbers was rejected, because it misses bind mounts.

A store is protected from its first start with this release on.

## Tests

`TestLinkedStoreSurvivesStartWithoutItsVolume` and `TestStoreAtMountPointSurvivesStartWithoutItsVolume`. All their cases fail without the fixes.
The second was a unit test in which a rename stood for the mount. It now runs a real node on a FUSE mount, and also covers `wal` and a replaced volume.
