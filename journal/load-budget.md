# Admitting loads by their bytes

## Problem

Loads were admitted by count: 1,024 for each shard, and any number for a handler or a second round. A page has 4 MiB, so 500 cold scans
took 2.9 GB on a node with `--memory 256MiB`. A scan also held its page while it waited for its confirmation.

## Options

The size of a load is unknown until it has run. Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Reserve the largest size for each load | An eighth of 256 MiB would admit 8 loads, and small cold reads need hundreds. |
| Charge bytes as they are read, and pause | A paused read keeps its cursors and what it has read, so the waiting loads are the unbounded part. |
| One budget for the node | A release in one shard must wake another shard, under the first one's lock. |
| Predict the size from the partition's last load | In a mixed workload, small reads then wait behind large ones. |
| **Reserve 64 KiB, and eight times more in each further round** | |

Events already ran in rounds, so the budget needs no state outside the shard. A round ends before a row or a disk read that exceeds its
allowance. The run index knows a block's size, so a value of 1 MiB costs one more entry into the shard and no second disk read. On Pebble,
and for a block that compresses well, the row is read twice.

Small and large loads have separate halves of the budget. An event that waits for its first large load gives up its small rows, or large
waiters would fill the small half. Later it keeps them: continuations form a stack that precedes new events, and an idle queue always admits
one load, so the budget cannot deadlock and is exceeded by one event. That is 5 MiB for each shard, so a node has at most one shard for 64 MiB.

## What went wrong

With the budget alone, the live heap was 90 MB, and the node still peaked above its limit. The test has 2,000 connections that ask for a page and
never read, on three cores of a loaded machine.

| Change, cumulative | Peak resident size, MiB |
|---|---|
| The budget | 354, 238 |
| Buffers grow by a factor of 4 towards their limit | 232, 289, 231, 230, 235 |
| A shard reuses its last large page and range | 232, 229, 232, 232 |

`append` grows a large slice by a quarter, so the pages left 23 GB of garbage in 12 s, and Go's memory limit is soft. The shard's packages may not use
`sync.Pool`. A weak pointer does the same, and an idle node keeps nothing.

## What remains

- Loads of a table with a small part of the recent ones go first (table-fairness.md). Those of several heavy tables are served in order.
- A step's result that waits for a load was charged to no budget, until waiting-results-exceed-memory.md.
- The kernel's socket buffers count against a cgroup but not against `--memory`. The default leaves them a quarter of the limit.

## Beyond the budget on a machine that is short of CPU time

With the libraries of backups, the executable's mapped pages grew to 32 MiB, which was the whole eighth that 256 MiB left outside the heap. Two tests then peaked at 257 MiB once each.
A lower heap limit moved the usual peak from about 248 to 229. The second failure came after that. Huge pages and a paused worker were wrong guesses: neither changed the peak.
Busy processes on the node's cores did, up to 248 MiB in 25 runs, because values of 1 MiB allocated 40 MiB during one slow mark phase.

Starting the collection earlier gave at most 239 in 40 runs. The largest source of garbage was the decoding of well compressed values, but a pool for those buffers
gained nothing (244 in 30 runs), and was dropped. From 256 MiB on, the heap limit now leaves the whole 32 MiB besides its eighth.
