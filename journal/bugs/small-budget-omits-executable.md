# Below 160 MiB, `--memory` did not cover the executable

**Found by** arithmetic, while measuring one core. Under values of 100 kB, the peak resident sizes were 87 of 64 MiB, 107 of 96, 133 of 128 and 162 of 160.

**Cause.** The reserve for the executable's 31 to 34 MiB grew only from 128 MiB on, so that a small heap would not keep the collector running.

**Fix.** The reserve is whole at every size, and the store gives up what the heap needs. The same load peaks at 89 of 100 MiB, 119 of 128 and 141 of 160.
Budgets from 224 MiB on are unchanged.

**Cost.** At 100 MiB the store has 8 MiB instead of 26. In one run of 10 s each, that did 15% fewer small operations and 35% fewer large ones than 96 MiB had.
There was no clear difference at 128 and 160 MiB.

**Left.** Below 96 MiB the resident size can still reach about 90 MiB: the heap needs 48 MiB, the store 8 MiB, and the executable the rest. Refusing those
sizes would stop nodes that run today, for no gain. The executable's pages are shared and reclaimable, so in cgroups of 85, 128, 170 and 213 MiB with the
default `--memory`, no node was killed under that load, before or after the fix.

**Tests.** `TestMemoryBudgetCoversTheExecutable`, and `TestSmallestMemoryBudgetCoversTheExecutable`, which is expected to fail.
