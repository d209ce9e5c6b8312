# Seeds and mutants of 0.6.0

**Problem.** The goal was 300,000 new seeds, a third of them with splits, and every mutant. 308,100 seeds ran in two samples, at idle priority beside other tests. **They ran on changing builds, and 16 failed.** The first sample had 192,900. A core ran 3.4 seeds a second.

## The sample

Batches of 100 seeds from 91000000000 on took 24 slots of flags in turn: 64,300 seeds had `-focus split`, alone or with other families, 16,100 had `-outages` and 8,100 `-impairments`.
The build followed the main branch from `f9b59e87` to `78980f9b`. 45,700 seeds ran on builds with fixes that had not landed yet, and 43,700 on `8c756072` or later.

No violation was a lost write or a wrong answer of the product. Each fixed seed passes on its own commit with the fix alone, or on the build that followed it.

| Seed | Flags | Cause |
|---|---|---|
| 91000028982 | `-focus split` | [A lost report of a drain's timeout left no primary](bugs/lost-report-of-drain-timeout-left-no-primary.md). Fixed |
| 91000104010 | `-impairments` | [A balancing copy kept a full voter](bugs/balancing-copy-kept-full-voter.md). Fixed |
| 91000009855, 91000019622 | `-outages`; `-focus split,rollback,rebuild,feed` | [A dead process's heartbeat restarted its successor](bugs/dead-process-restarted-its-successor.md). Fixed |
| 91000080569, 91000101232 | `-focus split,rollback,rebuild,feed` | [A copied node's own heartbeat renewed its suspicion](bugs/own-delayed-heartbeat-restarted-copied-node.md). Fixed |
| 91000020923, 91000047383 | `-focus placement,balance` | [Primaries kept returning to a busy primary zone](bugs/hot-partition-returned-to-saturate-its-zone.md). Fixed |
| 91000178436 | `-impairments` | [A repair waits for an unreachable spare](bugs/repair-waits-for-unreachable-spare.md). **Open** |
| 91000122487 | none | [Hot partitions keep moving among emptied nodes](bugs/hot-partitions-circulate-among-emptied-nodes.md). **Open** |
| 91000178903 | `-focus split,rollback,rebuild,feed`, at `fdae14cb` | A rebuild waits, as documented, for a silent voter that has reported an uncommitted entry. A learner has that entry too. The check takes it for a voter, because the lost manager had sent a promotion that named it. **The check is unchanged** |
| 91000143453 | none | The store's model expected no expired row beyond the cursor of a rebuild that replays an earlier horizon. Corrected |
| 91000158325 | `-focus worker,resend,steps,settings,checkpoint` | The check of reads took an overlay's delete for a put if the base had no rows. Corrected |

In 91000178903 the status also blames an outdated copy, while the partition's description names the reported entries.

## The second sample

115,200 seeds from 91001000000 on took the same flags, 38,400 of them with splits: 29,100 on `2ea130be`, 71,100 on `175709b7` and 15,000 on `c0e685dc`.

| Seed | Flags | Cause |
|---|---|---|
| 91001099277, 91001104037 | `-impairments` | [A one-way cut from a new primary was not reported](bugs/one-way-cut-from-new-primary-was-unreported.md). Fixed |
| 91001054498 | `-focus split,rollback,identity,restore`, at `175709b7` | The parent of a split is in doubt after a crash. It already was before, since a reboot, so the check's count of earlier doubts probably omits it. **That is not confirmed, and nothing has changed** |

After that fix, 7,518 further seeds with `-impairments` had one failure, 94000005721, which also fails without it. Its status resembles [the repair that waits for an unreachable spare](bugs/repair-waits-for-unreachable-spare.md); it is not traced.

## Earlier seeds

| Seed | On its own commit | Now |
|---|---|---|
| 77200012163 | Fails at `e52fa8eb`, and still at `f9b59e87` | [One slow sync emptied a busy node](bugs/one-slow-sync-emptied-busy-node.md). Fixed, and the seed passes |
| 77200032042 | Fails at `e52fa8eb` | The check was wrong: the parent had lost its progress record, so the copy was needed. `TestProgressThatIsLostAfterSplitExcusesCopy` has the schedule |
| 724 | Fails at `16a769e8` | Passes. [Its cause](bugs/primaries-move-near-saturation.md) has a fix and a test |
| 40053550030 | Fails at `3b983aee` with `-focus split`, and passes at `16a769e8`, which ended the regression. Its trace also has a false disk verdict | Passes |
| 40050290141 | Its flags were not recorded. It passes with 14 sets of them at `3b983aee` and `79cdc4b5` | Passes with four sets, which shows little |
| 9060241 | Its commit and flags are unknown | Passes without flags, which shows little |

## Mutants

All 615 ran at `f9b59e87`, in 43 minutes on four cores, or 122 minutes of CPU time. Eight were missed, and each is detected now:

| Mutant | Why it survived | Change |
|---|---|---|
| `abandoned-parent-serves` | The rebuild still waited, and sealed the parent as a leaf | A schedule that ends the wait first |
| `commit-before-config-entry` | The witness has a second guard | The schedule also runs at version 5 |
| `read-without-confirm` | It did not compile | Seeds detect it, but only after 700 to 900 |
| `rebuild-old-only`, `repair-fills-disks` | Each rule has a second guard | The mutants remove both. `full-target-hides-others` covers the first guard of the latter |
| `one-copy-of-bounds` | Its test reads logs that the product no longer writes | It names a test of the present format |
| `hot-partition-moves-by-count` | The hot partition stayed by chance, in 3 of 8 script seeds | The schedule tries five partitions |
| `created-replica-never-in-doubt` | 2,500 seeds did not reach it | It names a schedule |

497 of the 634 that existed then ran again, 310 at `b32e9eb2` and 220 just after `b320a066`. One was missed: the commit of the reported logs had given
`rebuild-forgets-reported-recovery` a second guard. It now removes both, and is detected.

All 634 ran again at `175709b7`. Six failed to build there, because their build cache was trimmed meanwhile, and ran at `c0e685dc`. Each was detected.

## Exemptions

| Exemption | Before | Now |
|---|---|---|
| Damage excuses a child's copy | For the rest of the run | Only if the parent was not intact when `SPLIT` was written, or its store was damaged later |
| A rollback may lose entries | In any run with a rebuild, or that began before version 6 | Only if the last committed entry precedes that rebuild or its primary's finalization. A restore of the manager still excuses the whole run |
| A fork exempts the keys that it touches | For the rest of the run | Operations on items after the last fork are checked, for any subset of the earlier writes. Workflows and discarded keys stay exempt |

`oracle_exemption_test.go` shows that each ends there. The waiver for a destroyed sector was already gone. Those for a doubt after a reboot, a parent's learner, wrong clocks and liveness stay, because no fix has removed their causes.
