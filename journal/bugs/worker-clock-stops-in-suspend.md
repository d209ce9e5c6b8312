# A sink started after its request's timeout if the worker's machine had been suspended

A review of the deadlines of requests found it by reading.

**Cause.** A node converts each deadline to the worker's clock. All three SDKs read `CLOCK_MONOTONIC`, which Linux stops during a suspend. A sink, a handler of a request or a consumer of changes that was in transit then started late by that time.

**Fix.** The readings and the checks include suspends. Go adds the difference to `CLOCK_BOOTTIME`, and Python reads that clock. Node.js has it only as `os.uptime()`, with a resolution of 10 ms and a file read,
so TypeScript asks after the wall clock has stepped by 20 ms. After a suspend the node's deadlines are early until the next reading, which each missed deadline sends.

**What remains.** Go and Python count suspends only on Linux. A pause that the kernel does not report as a suspend stops both clocks. The timer that cancels a running sink's context still omits a suspend.

**Cost.** One more reading of a clock for each task or delivery with a deadline. It was not timed.

**Tests.** `TestSuspendCountsTowardsDeadline`, `test_suspend_counts_towards_deadline` and "a suspend counts towards a deadline" fail without the fix. They supply the kernel's reading, and no real machine was suspended.
