# A fatal error hung the process if standard error was a full pipe

**Found by** a review of the journal, and confirmed with SIGABRT: after 40 s the node had not exited, and served nothing.

**Cause.** Log lines pass a bounded queue, but the runtime writes its trace to descriptor 2 directly, with the world stopped.

**Fix.** A server makes standard error non-blocking, unless it is a terminal. The log writes through a duplicate in Go's
poller, so it still waits for space.

| Rejected | Why |
|---|---|
| Reopen `/proc/self/fd/2` | Fails for the socket of journald |
| `debug.SetCrashOutput` | Standard error is written too |
| A kernel timer that kills the process unless it is renewed | Also kills a paused process |

**Cost.** A trace is cut where the pipe is full. Another process that shares the pipe's description sees the flag too.

**Test.** `TestFatalErrorEndsProcessWithFullLogPipe`.
