# One node core for the server and the simulator

## Problem

The simulator ran its own copy of the node's recovery, checkpoints and backpressure. With the wait for WAL durability removed
from the server's checkpoint, the simulator, the fault tests and the default soak all passed. The copy had also drifted:

| Server | The simulator's copy |
|---|---|
| A sync writes one batch, and asks for the next | A sync wrote everything |
| Only shards that wait for a sync learn the durable position | Every shard learned it |
| A flush covers only what the shards have written back | A flush covered every earlier write |
| A lagging voter slows writes (`MaxLagBytes`), and a long WAL backlog sheds them | Neither limit was set |
| A full disk is noticed by a periodic measurement | It was known at once |
| Copies pass a token bucket | A random delay |

## Options

1. **Run the server's goroutines under `testing/synctest`.** It gives a fake clock, but not a fixed order of goroutines, so a
   seed would not replay. Not built.
2. **A single-threaded core, as the manager has.** The server runs up to 16 shards in parallel, and each write reads the
   backpressure state. One lock around the core would serialize them. Not built.
3. **A core with atomics and short locks, but without goroutines, channels or clocks.** Chosen. On one goroutine its locks
   never contend, so a seed replays. The architecture test allows `sync` in this one pure package.

Blocking work is a chain of tasks on named queues. The server gives each queue a goroutine. The simulator runs a task at the end of a
random delay, so that messages, syncs and crashes fall between the steps of a checkpoint. The server used to poll for durability
every millisecond; the core registers a task for a position, which also saves the simulator 3,000 events for each stalled disk.

The simulator still does not interleave two threads within one task or one event. The race detector covers that.

## Mutants

A seed changes its meaning with every commit, so each mutant of the core has a scripted schedule. A script also draws its delays
from a seed, so the mutants ran with 10 script seeds each, and the two that depend on what a crash keeps with 100. The schedule
for them repeats the crash 25 times, because one crash keeps the unflushed writes in up to half of the cases.

One mutant was missed and is not in the list: noting the applied indexes after the flush instead of before it. A checkpoint keeps
the last eighth of its interval in the log anyway, so the mutation matters only for a replica whose apply lags by more than that
during a flush. No script produces that yet.

## Wrong guesses

- The oracle assumed that every shard knows the node's durable position, as in the copy. In the server an idle shard reports an older
  one. A witness now knows the end of the latest durable record of the message's partition, which is what a rollback can lose.
- The invariants were to be behind a build tag only. A plain `go test` would then run the simulator without them, so the core takes
  a flag as well. 2,000 seeds took 18.3 s before and 20.2 s after, on four shared cores and with other commits in between.
