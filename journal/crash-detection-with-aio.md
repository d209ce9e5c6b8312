# The stall after a crash, with an AIO context

## Problem

With the run engine, the write stall after SIGKILL rose from 57 to 102 ms (regressions-of-the-run-engine.md). The last thread that leaves an
address space destroys it, and only then closes the descriptors. `exit_aio` waits there for RCU grace periods.

## Options

`compare -s sigkill` on 3 one-core nodes of an 8-core VM, with data in memory; two series of three alternating runs.

| Build | Stall, ms: first series | Second series |
|---|---|---|
| 0.2.0 | 43, 43, 22 | 39, 47, 40 |
| A context for the life of the process | 77, 81, 77 | 70, 71, 53 |
| A teardown process (61d8768, removed in a03667b) | 15, 16, 11 | |
| A context only while there are cold reads (chosen) | | 22, 23, 23 |

**The teardown process** was a `clone(CLONE_VM)` child without descriptors, which exited at the end of a pipe. The node's exit then freed
nothing, and a pipe's reader saw the end 0.4 ms after the signal. It covered nodes with cold reads, and also deferred the freeing of a large heap.
But Go cannot make that call, so it needed 40 lines of assembly for each architecture, and the project is to be Go on maintained libraries.
It also does not help when the OOM killer or a service manager kills both processes.

**The chosen design** creates the context at a cold read, and destroys it after 1 to 2 s without one. The earlier entry rejected that, because it
changes the benchmark and no node whose data exceeds its memory. That is still true: **a busy node beyond memory keeps the 50 ms.** The gain is for
clusters whose working set is in memory. docs/performance.md states both cases.

Not tried:

- **io_uring.** Default container profiles refuse it, so AIO would have to stay beside it. Its completions also run as work of the submitting
  thread, which is expected to interrupt a paced loop's sleep for each read.
- **A thread with its own empty descriptor table.** Nothing makes it the last thread to exit.
