# The command line and the development cluster

## Children that die with `keelson dev`

A killed `keelson dev` must not leave ten processes on its ports. Options:

- A process group only. It covers Ctrl-C, but not SIGKILL of the parent.
- A pipe that each child watches. It needs code in the servers, and the `argv` in `cluster.json` would then behave
  differently when a user runs it.
- Linux's parent-death signal. Chosen. The kernel sends it when the forking *thread* exits, and Go ends the thread of a
  goroutine that exits while locked to it, which a test that enters a network namespace may do. All children are
  therefore forked from one goroutine that is locked to a thread forever.

Known gap: a node that retires its store replaces itself with `exec`. Done from another thread than the first, that
loses the parent-death signal. SIGINT and SIGTERM still stop such a node.

## Free ports for parallel tests

Listening on port 0 does not work: a restarted process needs its old port, and while it is down an outgoing connection
can take any ephemeral port. Ports are drawn below the ephemeral range instead, and the UDP port of the same number is
held as a lock across test processes.

Two mistakes followed:

- The probe listener was closed, and the next probe of that port failed with "address already in use". The probable
  cause is a concurrent fork, which holds a copy of the socket until its exec. Probes now hold `syscall.ForkLock`.
- Reopening a directory drew new ports, and the managers refused to start, because a member's address is its identity.
  The ports are now stored in `layout.json`.

## JSON output

protojson prints 64-bit integers as strings and varies its white space on purpose. `keelson status --json` must have
numbers, so the CLI converts messages itself, by reflection, with no code per message.

Neither `encoding/json` nor `slog`'s JSON handler escapes C1 controls or bidirectional overrides. I assumed that JSON logs
were safe on a terminal; a test with U+009B and U+202E in a workflow ID found them in a node's log. One writer now escapes
them for both.

## Rolling upgrades

`node upgrade` cannot restart a process on another machine, so it runs the operator's command. The node's name is passed in
an environment variable, because a name is not safe to paste into a shell command. "The node is up" does not show that it
restarted: a command such as `systemctl restart --no-block` returns before the old process has stopped. The tool waits
for a new incarnation. It plans again before each batch, because a plan is safe only while no other node fails.

`TestRollingUpgrade` restarts 5 nodes under a recorded load. In two runs on a busy 32-core machine it saw 0 errors in 636
and 1,092 operations, a worst latency of 27 and 25 ms, and no copy.

## Timings

Medians of 5 runs on a 32-core machine with a load average above 100, against `keelson dev`:

| Command | Time |
|---|---|
| `keelson dev` until `cluster.json` exists, new and reopened | 501 ms (worst 543), 276 ms |
| `version`, which is the process start alone | 18 ms |
| `get`, `put` | 19 ms, 20 ms |
| `put` of 100 kB and of 1 MB | 26 ms, 33 ms |
| `scan --json` of 10,000 and of 100,000 items | 98 ms, 570 ms |
| `scan` of 10,000 and of 100,000 items | 97 ms, 971 ms |

The text scan was the worst gap: `tabwriter` issues a write for every cell. Buffering its output gave 745 ms for 100,000
items and no change for 10,000; the two builds were not run alternately, and the load varied.
