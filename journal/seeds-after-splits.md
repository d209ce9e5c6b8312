# Seeds and mutants after splits, the feed and one sync

**Problem.** Since the last large sample, time, rollbacks, backups and balancing were replaced, and splits were added. The goal was 300,000 new seeds, 200,000 of them with splits, and every mutant.
**The counts were missed:** 124,937 seeds ran, 72,939 with `-focus split`, on a machine that other tests kept at a load of 150 to 500. The unfocused and the outage seeds request splits too.

## The cost of a seed

A seed took about 0.35 s of CPU time and allocated 90 MB. The profile was flat: allocation had 21%, and no check had more than 4%, so the hoped-for factor of two was not there.
The table has the user and system time of 25 seeds with `-focus split` on one thread, in three rounds on the busy machine. Each round ran all three builds at once.

| Build | CPU seconds |
|---|---|
| Before | 8.5, 8.8, 7.0 |
| **Reused coroutines, no undo data for a file's growth, and a ballast with huge pages** | 7.7, 7.6, 5.5 |
| The same with profile-guided optimization and `GOAMD64=v3` | 7.4, 8.4, 6.5 |

The three changes were not timed apart. The event counts stayed equal. The long runs used processes of one thread, for 90 s each (`-duration`), so that a new build took over within minutes.

## The sample

Each process took a new range of 10,000 seeds from 40000010000 on, and ran its beginning. The build followed the main branch.

| Commit | Seeds | Violations |
|---|--:|--:|
| `0ee16620` | 6,789 | 1 |
| `df339d06`, `e293cfdc`, `9798703e` | 19,032 | 3 |
| `ad9fee8d`, `7f2f5168` | 20,631 | 3 |
| `3b983aee`, `79cdc4b5` | 30,151 | 2 |
| `16a769e8`, `d4c3b9e1`, `868f956e` | 41,668 | 2 |
| `5daef963` | 6,666 | 0 |

| Focus | Seeds without `split` | With it |
|---|--:|--:|
| None | 14,863 | 10,836 |
| `-outages` | 9,908 | |
| `clock`, `expiry`, `request` | 6,195 | 6,408 |
| `rollback`, `identity`, `restore` | 5,146 | 7,174 |
| `admin`, `table`, `backup`, `feed` | 4,196 | 9,028 |
| `placement`, `balance` | 3,633 | 4,578 |
| `recovery` or `rebuild`, with `feed`, `rollback`, `upgrade` or `process` | 8,057 | 24,122 |
| `damage` and `backfill`, or `process` and `network` | | 10,793 |

## Violations

None lost a write or gave a wrong answer.

| Seeds | Cause |
|---|---|
| 20008880, of the previous sample | [An idle primary counted a voter as in doubt for ever](bugs/idle-primary-keeps-follower-in-doubt.md). Fixed |
| 40047260075 | [A parent's repair released quarantined files early](bugs/clone-releases-quarantined-files.md). Fixed |
| 40049280042, 40049280086 | A regression kept primaries moving for ever. Fixed |
| 40054380093, 40058370111 | [Primaries move for over 5 minutes near saturation](bugs/primaries-move-near-saturation.md). Open |
| 40050290141, 40053550030 | Their weights take turns near saturation too. They ran with the regression, and were not repeated without it |
| 40000010101 | The check ignored that history records expire after 7 days of outages |
| 40046410040 | The check demanded a proven restart, although a delayed heartbeat had registered a process from before a reboot. The manager cannot tell that from a copy |
| 40048400063 | The check missed damage to a parent between its split and a node's clone |
| 40051720184 | The check measured a log hold from the position of an entry that a crash had lost |

A destroyed WAL sector failed none of the first 22,721 seeds. Since `9798703e` the bare majority may wait in [that case](one-sync.md#the-cost-in-availability), and those waivers were not counted.

Seeds 7730012953 and 5312000435 pass at `5daef963`, which shows little, because a seed's schedule changes with the code. Seed 4827900 belongs to the model of splits. Its case is `TestRebuildWithNewVotersBehindRetainedLog`.

## Mutants

At `e293cfdc`, 532 of 536 mutants were detected, 120 of them by seeds. The slowest needed seed 1,695. Ten new or changed ones ran later, and one of them survived. All five are detected now:

| Mutant | Why it survived | Change |
|---|---|---|
| `copy-from-conflicting-voter` | A later check restarts the copy in that schedule | The script requires that no chunk is installed |
| `longer-path-stays-throttled` | The window now yields before a call fails | The test requires an open window |
| `tombstone-votes` | The manager counts no tombstone either | It names the replica's test |
| `lost-bounds-hide-damage` | Recovery has two guards | Each has a mutant |
| `abandoned-store-deleted` | It did not compile | |

Four survivors were masked by a second mechanism, which only a run of the mutants shows: `TestEditsMatchTheSource` neither compiles nor runs them.
