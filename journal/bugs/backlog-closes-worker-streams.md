# A backlog of short handlers closed a worker's streams

**Found by** independent tests of the three SDKs. 1,500 messages waited for a worker with one core, and each handler computed for 50 ms.
After 130 s, Go had committed 0 or 1 steps, TypeScript none, and Python 466 to 944 in over 2,200 runs.

**Cause.** Each SDK started every task at once. In Go, the goroutine that answers pings waited behind 1,500 runnable ones. In TypeScript, the handlers of a batch
ran in one turn of the event loop. In Python, the receiving thread waited for `Thread.start` under a lock, behind dozens of threads that wanted the GIL.
Each new stream then got the whole backlog again. The Java example also started a thread for every task, and ran cancelled ones.

**Fix.** Each SDK has a [start queue](../start-queue.md). All three now commit the 1,500 messages in at most 1,507 runs, and close no stream.
The Java example has a pool that grows only while the CPU is mostly unused. Python also keeps at most 64 idle threads.

**Tests.** `TestGoBacklog`, `TestTypeScriptBacklog` and `TestPythonBacklog` run real processes. Python's ping timeout of 10 s hides the bug at that size, so
`test_tasks_wait_for_a_turn_and_delay_no_other_method` shows it. `workflow/queue_test.go` runs Go's queue on a simulated processor. The Java example has no test with a backlog.

**Cost.** See the design's file. A burst of handlers that block no longer starts at one instant, and a worker whose machine fails during one is noticed later.
