# The real engine in the simulator

## Problem

The simulator gave the replicas an ordered map that imitated write-back, flushes, cache misses and damage. It tested them against the
store's contract, but not the code that keeps the contract. That was tolerable above Pebble, and not above an engine written here.
The imitation also differed from it: damage was reported at the moment of the fault, a flush never met a full disk, and a key that
had never been written needed no load.

## Choices

**The map stays, as a model that no node reads.** Every read of the store is compared with it. When a node stops, the files are opened
read-only, and the model undoes unflushed calls until it equals them; running out of calls is a violation. The other oracles keep
reading the model, so they did not change. Letting them read the store would have trusted the code under test, and their reads would
have found damage that no node had found.

**Blocking work runs in coroutines** (`iter.Pull`). With each background step as one event, no commit could fall inside a merge, and a flush
could not wait for space. A merge now yields in each write to a file, and `Sleep` yields. At first it yielded in `GetBackgroundCores`, which deadlocked
once the merge policy called that under the engine's mutex. Replay stays exact, because a coroutine runs only within an event.
It does not yield inside a sync, which holds a mutex, so a commit during a sync is left to the engine's own concurrent test.

**A fault is tried on a copy of the disk first.** The guards must know which keys a flipped bit costs before they admit it. Parsing
manifests and indexes in the simulator would have duplicated the format. Instead the real engine reads all of the damaged copy. That result is
also the bound for what the node may report later, and before any fault the bound is empty, so a power loss that costs a key is a violation.
The price: the engine syncs before each such fault, so no fault hits an unsynced file.

**Scripts still overwrite an exact range,** through the real store and its damage log. A flipped bit costs a block, whose range
includes the gaps to its neighbours, and the schedules need one key lost on three nodes. The same function injects an outdated progress
record, which only Pebble's salvage produces.

**The engine's files have a simulated disk of their own.** `memdisk` syncs all directories at once, so on a shared one the WAL would
have hidden a missing directory sync.

Not injected: both manifests cut at record boundaries, or an emptied directory. The engine cannot tell those from an older or a new store.
Lost with the imitation: an overloaded store, which needs a backlog of 4 MiB. A test of package `store` covers it.

## Cost and reach

CPU seconds for 150 seeds, alternating on a busy machine: 17.0, 16.7 and 14.0 before, and 26.8, 21.3 and 25.1 after, so 1.3 to 1.8 times as much.
1,000 seeds execute 93% of the statements of `runengine` and of `store`, 92% of `run` and over 99% of `rowcache`. Asynchronous reads, pacing
and the store's goroutines are the main gaps.

## Samples

The focus was on damage in the first three, and on I/O errors, full disks and checkpoints in the last.

| Commit | All faults | With `-focus` | Outages | Violations |
|---|--:|--:|--:|--:|
| the first version | 102,000 | 21,000 | 30,000 | 6 |
| `d864c86` | 150,000 | 50,000 | 100,000 | 1 |
| `166e9ef` | 150,000 | 50,000 | 100,000 | 1 |
| `4661b81` | 100,000 | 50,000 | 100,000 | 0 |

**One was a defect of the engine** (seed 7061157). The sync of a run file failed during maintenance, which went on to a merge before it
returned the error. Meanwhile another sync found the file marked as synced, and recorded it in the manifest. A power loss then cost its rows. The engine's
own tests had missed it, and so had 450,000 seeds: it needs an I/O error, a second caller within one merge, and a later power loss.
A failed sync now fails all later ones, which alone makes the seed pass, and maintenance returns the error at once.

Outage seed 3019953 had two voters with the longest logs cut off, which simulation.md
describes; it passes with that fix alone. The others, and two of the first 600 seeds, were mistakes of the simulator:

| Seeds | Mistake |
|---|---|
| 184 | It removed both manifests after the only run file, which leaves a new store |
| 194 | A bit that seemed to hold no live row was in the output of a running merge |
| 1089749 | It predicted the cost of a fault from an unsynced manifest, which a power loss then undid |
| 2011809, 2005723 | A range that was lost, repaired and not yet acknowledged hid new damage to it from the guard |
| 2010144 | The guard admitted damage to a learner while a voter had undetected damage there. The learner became a voter, and the third voter needed a copy. It now counts the damaged replicas on all nodes |
| 1002906 | It judged the deletion of a quarantined file by a copy that had begun after the replicas released that file |
| 4119150 | It flipped the second byte of a manifest of one byte |

## Mutants

The engine and the store have 26. Seeds detect 23, most within the first ten; in the first run, a merge that ignores a concurrent deletion needed 78 seeds,
a snapshot that sees later commits 196, and a flush that ignores a full disk 304. Three survived 600 seeds at first:

- A file that is deleted during a read only made the read start again. "No damaged file without a fault" became a check.
- A cache that survives a chunk, and a queued deletion that hides nothing, need reads on a replica that is being copied. The store's model test
  detects both, and they now name it.

The old mutant `unbounded-backlog` stopped being detected. Each new request ID now needs a load, the simulated loads all waited for the stalled
disk, and so no write reached the WAL. A load that the filters answer now passes a stalled disk, as in a server.
`discard-despite-silent-voter` survived at one commit because four of its script's five calls happened to go through the stopped node. They now go
through the primary.
