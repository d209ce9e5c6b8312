# Package layout, names and statement style

## Problem

Release 0.1.0 had 42 packages directly under `internal/`. Their names did not say which process runs them, or whether they are
pure: `agent` and `nodecontrol`, `manager` and `managermember`. The code also had a private vocabulary (order, report, witness,
beacon, settled) for things that have standard names.

## Layout

The packages are grouped by layer, in one commit of pure moves (`e87e1b1`) before any other change, so that parallel work did not
have to follow moved files. `client`, `workflow`, `proto` and `cmd/keelson` kept their import paths.
[The source tour](../docs/internals/source-tour.md) lists every package.

| Group | A package belongs here if it |
|---|---|
| `dataplane` | is pure logic of one partition |
| `storage` | owns files |
| `node`, `manager` | runs only in that process |
| `cluster` | is logic that nodes, managers and clients share |
| `rpc` | owns sockets or credentials |
| `tools`, `testing` | is a command of the operator, or exists for tests |
| `base` | is a small type or function that any layer may import |

| 0.1.0 | Now | Why |
|---|---|---|
| `node` | `node/nodeserver`, `node/nodecore` | The simulator runs the core; see [node-core.md](node-core.md). |
| `managermember` | `manager/managercore` | It is the manager's counterpart of `nodecore`. |
| `nodecontrol` | `node/controlclient` | It is the node's client of the control plane, and controls no node. |
| `marks` | `cluster/highwater` | "Mark" alone named nothing. |

The cores and servers repeat their group in their names. Plain `core` and `server` would need an import alias wherever both
processes meet, as in the simulator and the command line.

## Names

| 0.1.0 | Now |
|---|---|
| order, report | replica command, replica response |
| `Number` | `ConfigurationNumber` |
| level, settled | caught up, finalized |
| mark, witness | high-water mark, its holder |
| beacon, lane, pacer | peer heartbeat, traffic class, rate controller |
| garbage | obsolete replicas |
| retired store | quarantined store; in the manager's record of a node, previous store |

Field numbers did not change, so neither did the wire and disk formats. Names that users' programs rely on stay:
`keelson_retired_stores` and its alert, the workflow metrics, `NodeBatch.invitations` and `workflowtest.Harness.Settle`.
"Report" stays for what is no answer to a command, such as a damage report, and "retired" for Raft member IDs and activations.

What went wrong:

- The first rename replaced the word "order" by script, also where it meant a sequence: "in rack command", "three decimal
  commands". No compiler or test notices that. Reading the comments among the commit's added lines found them.
- Three tests require that a log lacks "retiring the store". A new wording would have made them pass forever. They now share
  `harness.StoreQuarantineLogText` with a test that requires the line, and that text also matches release 0.1.0.

## States

| State machine | Flags before | States |
|---|---|---|
| Follower | `isProbing`, `hasAnsweredMissing` | replicating, probing, missing |
| Primary | `isServing`, `isReady`, `isStopped` | starting, serving, ready, stopped |
| Failure detector's node | `alive`, `silent` | dead, silent, alive |

Other flags look like states and are not. A follower can be superseded, full and damaged at once, while it replicates or is
probed. A reconfiguration attempt can fail and then receive READY, and both facts are read afterwards.

## One effect for each statement

A rewriter on `go/ast` and `go/types` split tuple assignments, and moved assignments out of `if` headers. It split only where
no later operand reads or writes an earlier target, also through calls. Swaps, loop headers and `if err = ...` stay.

| Outside tests and generated code | Before | After |
|---|---|---|
| Tuple assignments | 637 | 17 |
| State changes in `if` and `switch` headers | 120 | 0 |

The leader's `waitUntil` and `isDue` read like predicates, but set timers and counted sends, so the order of the operands of
`&&` decided which timers existed. Callers now compare `l.now` with a deadline and call `wakeAt`, or call `sendWithBackoff`.

For each commit of the last two sections, `simulate -count 300` printed the same simulated time and event count before and after.
That covers the pure packages only. The servers, the store and the clients rely on their tests.
