# How wide the simulator's exemptions may be

Faults beyond the redundancy need exemptions, and each family added its own. An exemption that is wider than its reason
hides bugs, so each was counted in seeds 0 to 2,999 and compared with the guarantees.

| Exemption | Seeds before | Decision | Seeds after |
|---|--:|---|--:|
| Liveness with a bare majority, all waivers | 392 | the next two rows | 143 |
| A damaged partition has an incomplete voter, and any voter is absent | 307 | A bare majority nearly always lacks a voter. Now waived only if it has no complete, intact one | |
| The manager refuses to continue a rebuild | 78 | The code under test decided this. The disks must now lack a majority too | |
| Some workflow has no final check | 243 of the 1,460 with workflows | One lost partition exempted all workflows. Now only its own, and the charges that it relays | not counted |
| Operations omitted after a fork or a discard | 110 | Everything before the first loss is now checked as a history of its own | 107 |
| A partition counts as unrecoverable | 396 | Kept. It waives liveness and a missing final read only. 261 of those 700 partitions still answered a final read | 391 |
| An abandoned quorum can still serve | at most 17, all with a forced recovery | Kept; nothing can reach that quorum | |
| The old-disk check is skipped after a rollback with stale marks | 13 | Kept; the check of each promotion covers the loss | |

## What the narrower checks found

- **A quarantine listing blocked a waiting rebuild**, in 21 of 3,000 seeds. Its inventory request did not ask for the store
  list, the answer replaced the earlier one, and the rebuild demanded `--allow-minority`. The waiver had accepted that refusal.
- **The waits before a failover added up** to more than 30 s, in 1 of 15,000 seeds. A holder's node that started on another
  store restarted the wait for the holder.
- A voter that has lost its data cannot be rebuilt from one that is behind its log. The guarantees name that.

## Wrong guesses

- A charge whose relay was rolled back was first given an unknown outcome, which allows at most one execution. The relay runs
  its step again and the receiver keeps both messages, in 6 of 100,800 seeds. The receiver is now omitted, but only if
  the handler really ran twice.
- A voter whose copy had no chunk yet counted as intact, because only its log showed the reset.
- The final cleanup was to drop tables without `--force` unless a quorum was lost. A rebuild can also recover a table whose
  partitions were never created, so it forces after any loss of the manager.

## A cause must be a fact of the world

The quarantine's waiver and its deleting operator applied after any promotion that the manager had marked as unverified. Every
crash beside a dead voter causes one, so the code under test granted its own exemption. The same mark excused a lost key range.
Both now need a promotion that has really lost a committed entry, or a forced recovery. Any other quarantine is a violation.

A lost write may leave its replica's log only once it is in a suffix file, and that file must still exist at the end. In 500,000
seeds at `f0af9a2`, 3,062 promotions lost entries to a rollback, and in 846 cases a suffix file took over lost writes.

Four checks were relaxed, each for one traced seed (simulation.md has the samples):

| Seed | What is now permitted | Bound |
|---|---|---|
| 12092221 | A silent primary commits an entry after the promotion that left it out, because an acknowledgement from before the rollback was in flight | Only indexes that the rolled-back voter held, and a primary for which the manager has waited. 9 of 500,000 seeds |
| 10107477 | An abandoned primary still serves when the final reads end, 260 ms after the heal | It must be deposed 2 s after the heal. The limit used to be whenever the run ended |
| 12012159 | A node exits for a clone that a leader has recorded but not answered | Only while the clone runs, and has another store than the node |
| 12495340 | The final cleanup forces the drop of a table | Only if the manager has never sent a command for one of its partitions |

## Review of the changed tests, up to the run engine's simulation

A model that wrote none of these changes read them. Five were weaker than their reasons, and the product passes the stricter forms:
2,500 seeds with `-focus damage,rollback` for the second to fourth row, and 2,000 seeds of each mode for all of the simulator's.

| Change | What it let through | Now |
|---|---|---|
| `55dc13f`, `DamageOnEveryNode` | It damaged only files of 4 MiB, and the runs there are smaller. A run injected nothing and passed | It damages values in files of any size (20 damaged files found), and a run that finds none fails. Flips near a file's end skip the padding |
| `8fb3ac7` | A restart that forgets its quarantine has the sequence 0, which passed as repaired. That mutant survived 700 seeds | The disk is checked again in that case. Seed 1 detects `quarantine-forgotten-at-restart` |
| `093f841`, the late commit | It needed 3 s even where the 20 s wait applies | It needs both. The samples did not reach this path |
| `766dc67` | Any read could skip its check by reporting a large row | The size must exceed the query's limit |
| `55dc13f`, `70326d8` | Pebble lost three faults on real processes, and the real disk its small files | They are back |

`-outages` has no waiver and no operator, but two gaps remained. A node's exit for corruption or `EIO` passed and restarted the 30 s; any exit is
now a violation. And while the manager's latest visible routes matched no known voter set, a partition counted as without a quorum, in 4 of
800 seeds; every candidate now decides.

Sound as they are: `946addf`, `7cddd10`, `9997ebf`, `cf7eb93`, `8fe2655`, the deposal's 2 s, the clone, the forced drop, and the guards of `8fb3ac7`.
`bf28ae2` still needs a complete linearization. The frames added to `test/shardlock` are further violations, not exemptions. The second edit of
`ignore-full-disk` removes the same rule from its new branch, and `TestFinishedCopyCausesFlush` has only a new name.
