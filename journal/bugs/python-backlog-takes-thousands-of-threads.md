# A Python worker took a thread for each message of a backlog

**Found by** an independent test of backlogs. One worker had 26,389 threads, and forks failed on its machine.

**Cause.** The [start queue](../start-queue.md) starts all handlers that block, because one may wait for another. In Python each takes a thread.

**Fix.** A handler waits only for calls, so a task now says whether it handles a stored message or timer (`Task.is_background`). Those and deliveries share a budget of 1,536 threads. One method, sink or subscription gets
twice the free part, which is 1,024 if it is alone, and always 64. If none of its handlers returns for a second, a further thread takes its newest tasks until one takes as long. Cancelled tasks are answered without waiting for the limit.

Three nodes had 12 partitions, and shared three cores with the worker and with other runs. Each row is one run. None parked a workflow. Without the limit, 6,000 messages of the first kind took 2,000 threads within 6 s.

| Messages | Handler | Threads | Result |
|---|---|---|---|
| 12,000 | holds one of 10 connections for 100 ms, and is not interrupted | 1,222 | 147 s, which is 82% of the capacity, in 14,396 runs |
| 12,000 | sleeps for 5 s | 1,145 | 83 s, in 12,875 runs |
| 3,000 | sleeps for 3 s, then calls its own method | 1,065 | 16 s, without a repetition |
| 6,000 | hangs until its cancellation, or for ever | 1,080 and 1,145 | Healthy messages of that method started within 1 s, and calls took up to 0.64 s |

**Not kept.** Counting a task as late earlier by the mean duration of its handler: 151 s and 88 s for the first two rows. One limit for calls too was not built: a call of the same method would wait behind its callers.

**Cost.** One process runs at most 1,024 messages of a method at once, so 200 a second if each sleeps for 5 s. Beside as many that hang, a healthy one waits for a second, or for longer if further hanging ones keep arriving.

**What remains.** Calls, requests and residents still take a thread each, as do the messages from nodes of earlier releases. A backlog of handlers that never return adds a thread each second. The limit is fixed, so a lower one of the system [still applies](python-worker-at-thread-limit-hung.md).

**Tests.** `test_backlog_takes_limited_threads_and_delays_no_call_or_other_method`, `test_new_message_passes_hanging_backlog`, `test_cancelled_task_is_answered_at_thread_limit` and `TestOnlyStepsWithoutCallerAreInBackground`.

## What the limit broke

An independent test of backlogs found three regressions, none of which needs a fault.

| Load | Result | Now |
|---|---|---|
| 1,700 effects of 8 to 20 s, and 20 requests to their sink with a timeout of 5 s | No request had an attempt | Fixed: requests to sinks and workflows have no limit, like calls. All 20 succeed |
| Each second, 52 messages of one method hang until their timeout, and 4 are healthy | Healthy ones, and the calls behind them, wait for 10 to 14 s | Open |
| 1,700 messages of 20 s | 111 s. Those beyond the first 1,024 start with 10 s of their timeout left | Open |

The second follows from any limit: only its start shows whether a message hangs, so each one needs a thread. The third needs a timeout that begins at the start, which is a change of the protocol.

The limit stays, because the old bug is worse. Any large backlog caused it, and it took the threads of every program on the machine. These delays need over 1,024 running handlers in one process, or fewer beside other backlogs, and further processes avoid them.
A separate limit for requests was not built, because a request that waits for a thread can time out without an attempt. So a backlog of requests takes a thread for each, as in 0.5.0.

**Tests.** `test_request_waits_for_no_backlog_of_effects` and `test_request_waits_for_no_backlog_of_messages`. `test_message_between_hanging_ones_starts_within_a_second` is expected to fail.
