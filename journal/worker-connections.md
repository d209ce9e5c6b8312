# Which workers connect to which nodes

## Problem

Every primary needs a worker for each type, with 2 workers or 1,000, on 1,000 nodes, and with the manager down. All-to-all
connections would be a million sockets with heartbeats. A silent worker must be noticed within about a second.

## Options (on paper)

| Option | Why not |
|---|---|
| The manager assigns workers to nodes | Puts the manager on the data path of every worker restart. |
| A fixed number of nodes for each worker; other nodes relay | A strict bound, but a second round trip for most steps when workers are few, and a relay's failure fences other nodes' activations. |
| A node without a worker probes random nodes | With one worker on 32 of 1,000 nodes it takes about 30 probes, each a new connection. |
| Assigned nodes, three directory nodes, and invitations on demand (chosen) | The bound for one worker depends on the ratio of nodes to workers. |

A worker connects to 32 nodes chosen by rendezvous hashing and to the three live nodes with the lowest IDs. A node with
waiting work asks those three, and they invite the same two workers. From the second round on it also asks four random
nodes, in case the directory nodes died while the manager was down. Nodes compute the assignment, so an SDK needs no
routing table.

## Measured

In-process, with 1,000 hubs (`go test ./internal/workerhub -v`):

| Workers | Most connections of one worker | Rounds until every node has a worker |
|---|---|---|
| 1 | 1,000 | 1 |
| 10 | 195 | 1 |
| 100 | 38 | 1 |
| 1, with all directory nodes unreachable | | 5 |

With 120 node processes, one worker and the manager killed, 2,400 first calls spread over all nodes finished in 531 ms,
and in 1.72 s when the machine had a load average of about 400.

## Liveness

A directory node has every worker, so fast heartbeats on all connections would cost it 8,000 packets/s at 1,000 workers. The
node pings once a second, and after 200 ms of silence only while the worker has unanswered tasks. It closes the connection
700 ms after an unanswered ping. Both ends count ticks instead of reading a clock, so a process that was itself paused
suspects nobody, and time spent waiting for a shard's lock is not held against the worker. A false suspicion costs a new
activation and never a wrong answer. Measured from SIGSTOP to the replacement's commit: 918 and 979 ms.

## A TypeScript handler that blocks the event loop

A test of the SDK once timed out on a busy machine. Beside four busy loops on one core it failed again: its handler blocked the event loop beyond
the ping timeout, lost its stream, and ran again with the same result. Any synchronous handler of a second could never commit, although its timeout is 30 s.

| Option | Verdict |
|---|---|
| A fixed ping timeout of 10 s, as in Python | Every silent failure of a TypeScript worker would cost 10 s instead of 1 s |
| The node waits for the handler's timeout once a task was lost twice | Each such call would still end all streams twice, and a dead worker of any SDK could cost 30 s |
| The streams on a worker thread | A further hop for every task, and a hung main thread would look alive |
| **After a stall has ended a stream, the worker registers four times that stall, up to 20 s** | Chosen. It costs one lost attempt for each process, and nothing for a worker that never stalls |

The worker's own timeout of 3 s was a timer, which fires after a stall before the input is read. It now counts checks, as in the other SDKs.
