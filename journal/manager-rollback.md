# One configuration number names one history

A manager that is restored together with a node issues numbers again that a silent voter holds. Logs then match by number and index although their entries differ ([the bug](bugs/restored-manager-reuses-numbers.md)). The restored manager cannot know this: a volume snapshot equals a power loss.

## Options

| Option | Verdict |
|---|---|
| Quarantine a store that lists processes which the manager has never admitted | It misses a holder that has not restarted, and quarantines every node if the manager alone is restored |
| A new generation after each doubtful start of the manager | There are 1,022, and every power loss of the site would take one |
| A random value in each ConfigChange entry, alone | It detects the conflict, but the lost history can have the higher number. That one then supersedes the present primary, and receivers of messages and consumers of the feed drop new entries as old |
| Numbers from the wall clock | 28 bits last 8 years at one a second, and a wrong clock would use them up |
| A skip of numbers at each fork, alone | The lost history can have skipped too. The first version of `TestRestoredCleanStopRecordsFork` did so by accident: a start after a clean stop, beside a voter that was down |
| A random skip at each fork, and an ID in the fork | Chosen. The skip makes the existing rules apply, and the ID covers two histories that have both skipped |

A promotion that can lose entries already recorded a fork, with one exception: the restored record of a clean stop ended the doubt. Waiting there would stop a cluster that was moved without one node, so such a failover records a fork and does not wait. The replica stores that state until it has met a primary, or a crash would erase it. That now applies [only to file copies](bugs/restored-clean-stop-cancels-suspicion.md#a-snapshot-of-a-clean-stop).

Only committed forks are evidence. Crashes alone can leave a fork on one replica, and a higher ConfigChange entry without it on another. Any later entry of a term proves that its first one has committed, so this does not depend on the recorded commit index.

## Wrong guesses

- The skip seemed free of side effects. It hid the rollback from the check for higher promises: a holder that returned within the wait had a finalized configuration, perhaps with other voters, below the new counter. The manager now also checks for finalized numbers above its own.
- A rebuild seemed an acceptable answer to a lost history that has skipped further. That has a chance of one half for each partition after an ordinary cold start, and stops all reconfigurations. The record therefore names its latest fork, and the partition continues above the foreign promise.
- The attempt after the skip first took a new slot of the window for a second. With three windows of partitions, the last one began its wait after 4.1 s instead of under 3 s, and that delay grows with the cluster. It now continues its predecessor's slot (`TestSkipTakesNoSecondSlot`).

## Cost

| | |
|---|---|
| A failover that records a fork | One more commit of the manager and one more round of Seal. After a reboot, they overlap the wait of 20 s |
| A start after a clean stop and a reboot, while a voter is late | The same, without a wait to overlap, and up to 100 ms for a voter that is reachable. Two state records for each replica |
| Any other failover, reads and writes | Unchanged |
| A partition's record | 8 more bytes in the state, and 16 in the leader's copy |

One run of `go test ./test/durability/rollback -run Measure -measure`, on 4 cores of a busy machine, matches [the earlier times](restart-evidence.md#measurements): 20.4 s after a reboot of all machines without one rack (20.3 to 20.4 s before), and 22.8 s if the leader also restarts (23.0 to 23.3 s). The cost in a large cluster is not measured.

## What is left

- If the lost history has skipped further, the numbers are lower than its until its holder returns. A consumer that has seen those takes new changes for old ones meanwhile.
- A primary that has run since before the snapshot needs no promotion if a restored voter completes its quorum. No fork exists then. The rebuild that the holder's return causes keeps the holder's history, and quarantines the other.
- Below cluster version 6 there is only the skip.
