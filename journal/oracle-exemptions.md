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
