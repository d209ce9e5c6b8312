# The workflow model

## Problem

Only one activation of a workflow may commit effects, a step should cost one replication round, and handlers should be
ordinary code in a process of their own. The peer to beat, Restate, was measured at 6,300 steps/s and 7.5 ms a step.

## Programming model (compared on paper)

| Option | Why not |
|---|---|
| Replay of a recorded history, as in Temporal | Handlers must be deterministic, code changes need version branches, and each activity is several log entries. |
| A journal entry for each action of a handler, as in Restate | A handler with a read, a write and a call pays several rounds. |
| Actors with a directory and their own storage calls, as in Orleans | A duplicate activation is found only when its write fails a version check, by which time it may have called the outside world. Fault case 14, where the new activation has only read, is not caught at all. |
| State in, one result out, committed as one entry (chosen) | A long procedure has to be written as a state machine with timers. In return there is nothing to replay, and the fence is one comparison on the primary. |

## Where the state lives between steps

The first plan was a cache in the worker, with a state version in each result. That needs messages for activation,
deactivation, cache misses and reconciliation, a rollback after each handler error, and a memory bound in every SDK.

Instead each task carries the state, and the worker keeps nothing. The state is already written whole to three replicas in
each step, so one more copy adds little. What this bought:

- An activation is an entry in the primary's table and belongs to one connection. Reconciliation after a reconnect is
  therefore total and needs no list: the node has fenced everything, and the worker cancels everything and reports the count.
- A move to another worker costs one confirmation round and no write, so balancing and rollouts happen at the next step.
- The state version needs no check of its own. One task is outstanding for each activation, and everything else that
  changes the state fences first.

The price is that a handler has no memory of its own between steps, and that one hot workflow is limited to one step for
each round trip to the worker. Resident workflows cover the first case.

A Run function could have sent its steps directly, with a base version. They would then conflict with the workflow's
messages and need a retry loop. It asks for a turn instead and gets an ordinary task. That costs one more round trip to the
worker and leaves one commit path.

## Item reads

The alternative was for each SDK to turn its reads into version conditions. That misses phantoms in scans and has to be
written again in each language. The primary instead remembers a digest of each read, repeats the reads before it proposes,
and runs the step again on a difference.

## Cost of a step

Three nodes with `GOMAXPROCS=2` each, 48 partitions, `keelson bench -w workflow -c 1024`. The machine had a load average of
130 to 370 from other work, so throughput varied from 50,000 to 136,000 steps/s and only CPU time is comparable. Alternating runs:

| Version | CPU of all nodes for one step | Worker |
|---|---|---|
| Reads the state from the store for each step | 47.1, 49.5, 42.6 µs | 10 to 11 µs |
| Keeps a state of up to 256 bytes in the activation (chosen) | 40.6, 36.0, 39.2 µs | 8 to 10 µs |

The expected gain was 3 to 5%, the share of the read itself. The rest is presumably the primary's index of uncommitted keys,
which is built only when something reads. What remains in the profile: applying entries to the row cache 25%, system calls
20%, and the workflow engine with its proposals 25%, mostly cache misses on the first touch of an activation.

The first call of an idle workflow pays a confirmation round before its step, which [now overlaps with its load](cold-steps.md#each-change). Skipping it on a recently confirmed primary
would be safe for commits, but a stale primary could then start new activations with numbers below those already running.
It was not tried.

## Results under faults

`go test ./test/workflows -full`, on the same loaded machine:

| Scenario | Result |
|---|---|
| Split with dropped packets; 30,000 resident workflows run on both sides | all retired 228 ms after the heal (607 ms in a second run). Of 170,667 nonces drawn, the ledger got exactly the 140,667 committed ones |
| 30,000 workflows started on both sides | 30,000 exist, with one creation effect each |
| Worker paused mid-step | its replacement commits after 918 and 945 ms; the stale result changes nothing |
| Silent death of the worker of 10,000 residents | all run again after 1.01 and 1.38 s (SIGSTOP), and 1.03 and 1.29 s (dropped packets) |
| 1,000 pairs of workflows exchange messages while each node and worker is killed, paused and cut off | all 75,877 messages arrive once and in order |

A primary without a quorum refuses new calls after 750 ms, so calls cannot produce 30,000 duplicates. The test uses
resident workflows, which keep running until they are told otherwise.
