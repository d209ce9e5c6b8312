# A power loss that destroyed a sector blocked a failover

An independent test of restored and damaged disks found it. One voter was dead, a second one lost power with a random 4 KiB page after its last batch, and the primary's process restarted.
No put succeeded in 45 s. The same followed a destroyed first page of `synced-bounds`.

**Cause.** With [one sync](../one-sync.md), a destroyed sector of an unacknowledged batch equals later damage of an acknowledged one, so the restart was suspected. And all eight copies of the
bounds shared one sector of 4 KiB.

**Fix.** Each commit syncs its end again, so any invalid batch beyond that end is torn. From cluster version 6 on, the same write covers a second page of the bounds. The exception in guarantee 5 and
the simulator's waiver are gone. The wait after a copy of the files stays.

| Rejected | Why |
|---|---|
| Two pages, written alternately or the second one rarely | Damage to the newer page and to the last batch would pass for a torn write, and lose it |
| The second page before finalization | After a rollback, 0.5.0 leaves it stale. A destroyed first page would then make an intact log corrupt |

A full disk postpones the second page, and no commit waits for it.

**A second bug.** The new model test starts from logs that 0.5.0 wrote, and allows no doubt. It found one: a recovery wrote the shortened stamped range and ended before its sync, the next recovery read that
from the page cache and truncated the segment, and a power loss brought the long range back. Recovery now always syncs the range first.

**Cost.** See [the dropped sector](dropped-sector-loses-write.md).

**Tests.** `TestPowerLossThatDestroysSectorLeavesNoDoubt` was an expected failure, and now covers every sector of the batch and of the bounds. `TestStampedLogContinuesAfterCrashes`,
`TestSecondBoundsPageStaysCurrentAfterOpen`, `TestFullDiskPostponesSecondBoundsPage`. The tests of the stamps' writer went with it.
