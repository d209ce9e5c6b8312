# Failure detection

## Problem

A silent rack must be noticed in about 350 ms on 1,000 nodes, without loading the manager, waking idle nodes often, or
evicting nodes that are only slow. Figures are from one shared 32-core VM.

## Who watches whom

| Option | Cost | Verdict |
|---|---|---|
| Heartbeats to the leader every 100 ms | 20,000 packets/s at the leader, a 1-core machine's limit | Rejected on paper. |
| Watchers ping their subjects | Two messages for each check; both sides must agree on the pairs | Rejected on paper. |
| Each node pushes beacons to two watchers that it chooses | One message for each check; no agreement | Chosen. |

Watchers are the next nodes of other racks on the ring of IDs. The load is uneven (two subjects on average, at most six in
a test with 600 nodes), but a registration changes the watchers of only a few nodes.

Followers only record suspicions. Letting them probe would save a new leader 100 ms, but they would also have to learn of
every return. With 100 processes, a paused rack was declared dead after 435 ms without the leader and 442 ms with it,
including the polling of the status.

## Overload and flapping

A fixed timeout is either slow or wrong under load, and an accrual detector learns only from beacons that were already
late. Each node instead measures its own timer lateness and sends it in its beacons. In the flapping test this alone hid
all 16 pauses of 450 ms. The test therefore also uses pauses of 1.3 s, which do not count as overload and exercise the
doubling penalty.

Known weakness: the first delay of an overload is unannounced. With hundreds of processes on a few cores, single nodes
were declared dead at the onset of a burst and returned within a second.

## SIGKILL

The write stall after SIGKILL was 172 ms, against an expected few. Timing a plain socket to the victim showed that the
verdict came 1 to 7 ms after the socket closed, and that the rest passed before that: Linux frees a process's memory
before it closes its files.

| 280 MB heap, three alternating runs | Socket closed after |
|---|---|
| 4 KiB pages | 60, 84, 100 ms |
| `MADV_HUGEPAGE` on the heap above 48 MiB | 16, 21, 20 ms |

Go has no setting for this, and it maps new heap with `MAP_FIXED`, which clears the advice. The node therefore allocates its
budget once without touching it, advises that range and frees it. One large allocation is dangerous, because the runtime
clears all of it if its first page was used before, so it allocates 48 MiB pieces. The cost is 2 MiB on an idle node.
A helper process with a parent-death signal would not depend on the heap size, but adds a process to every node.

## The check of a restarted node during a rebuild

A restarted node asks its peers for marks, and takes them from the routing table. The simulator found that a rebuilt
manager has no table for some seconds, so a rolled-back node asked nobody. Waiting 500 ms for the relay's old table still
failed in 1.3% of seeds, when the relay had restarted too. The leader now sends its list of registered nodes. That left 2
of 30,000 seeds, in which the witness had not reached the new manager, so the node also fetches the lost generation's table
from up to five nodes.

## One verdict for a silent rack

On 600 machines the 40 verdicts of a rack were spread over up to 0.85 s. Each node's reported lag counts six times, at its
watcher and at the leader, so the worst of 40 decided, and each verdict started its own small batch of failovers.

| Option | Verdict |
|---|---|
| A lower `lagMultiplier` | Rejected on paper: it protects single overloaded nodes. |
| Collect verdicts for 25 ms | Rejected on paper: the verdicts are up to 0.5 s apart. |
| When a quarter of a rack is suspected, probe all of it, with the lowest lag of the suspects | Chosen. |

Any message from the rack ends that probe, and its nodes then get their own timeouts. A wrong verdict therefore needs a
whole rack of at least 8 nodes that is silent for about 275 ms. With dropped packets, all verdicts came in one step, 0.23 to
0.28 s after the failure of 20 nodes (six runs) and 0.29 s after that of 40.

## Two subjects for every watcher

On the ring of IDs a node watched up to six others, and each costs ten wake-ups a second. The ring now orders nodes by their
rank within their rack, so racks of equal size give nearly every node two. A registration shifts the watchers of more nodes
than before, but a failure does not, because dead nodes keep their positions. The worst of 600 idle nodes went from 1.36% of
a core to 0.66%, and the median from 0.93% to 0.40%. The earlier run shared its cores with other jobs, so the gain of
the ring itself is unproven: the ratio of worst to median did not improve (1.5, then 1.65), although with 120 nodes it is 1.2.

## Extensions in proportion

The leader used to add a flat second to every probe once 8 nodes had answered late. That started only after 8 wrong verdicts, and it then
cost a real failure its 2 s, although the late answers had taken about 110 to 200 ms.

- A suspect that answers in time now counts as late too, because its beacon was. That switches the extension on before the first wrong verdict.
- The extension is twice the upper quartile of the delays.
- A rack gets at most the time of 8 of its heartbeats. Congestion delays a stream of messages, but leaves no long gap in it.
- One of five rack losses on one machine still had a wrong verdict, 0.6 s after the failure, in the burst of failovers. The leader causes
  that burst, so it now extends the probes that start in it. No later rack loss with that extension had one.

These were measured only together: [repair pacing](repair-pacing.md) has them with and without the pacing.
