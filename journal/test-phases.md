# The tests of real processes run after the others

## Problem

`go test ./...` starts one package for each core. For its first three minutes, the simulator, the manager's models and the compiler kept the load average of a 32-core machine
near 100, while up to 16 clusters of real processes ran. `Options.Exclusive` kept other clusters away from a test, but none of those.

`TestOverloadOfLinksEndsWithItsCause` failed in that period with one verdict of death, 5 s after its overload of the links had ended. The node was up again 150 ms later.
A node without a processor for 350 ms equals a paused one, and must be declared dead, so the test's set-up did not provide what its assertion assumes.

## Options

| Option | Verdict |
|---|---|
| Allow one verdict, or repeat a failed test | Rejected: the test would no longer detect the fault that it was written for |
| A higher priority for the servers | Needs root |
| **Two phases, and no other cluster beside that test** | Chosen. No assertion, limit or workload changes |

The cause is inferred from the time of the verdict; the node's scheduling was not traced.

## Two failures that the load did not cause

A full run beside other work failed two more tests. Both were faults of the product.

| Test | Cause |
|---|---|
| `TestClientStartStormOnSlowDisks` | It needed 28 to 32 of its 30 s, also on five reserved cores, because [a follower's window held only one batch](overload.md#slow-disks) |
| `TestClusterRecoversFromCopiesOfQuorum` | `cluster recover` refused at once to abandon a survivor that had been started a second earlier. It now waits 10 s for it |

## The storm on ordinary disks

`TestClientStartStorm` once needed 32 of its 30 s, beside 15 other clusters on a machine with a load average of 230. Its nodes reported syncs of 240 ms and queue delays of 500 ms.
At the same load without those clusters, it took 4.4 to 4.7 s in three runs, and 3.9 to 4.8 s on the code from before the latest changes to the client and the followers. It now runs alone, like the storm on slow disks, with the same assertions.
