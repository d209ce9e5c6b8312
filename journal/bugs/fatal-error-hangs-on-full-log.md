# A fatal error hung the process if standard error was a full pipe

**Found by** a review of the journal, and confirmed with SIGABRT: after 40 s the node had not exited, and served nothing.

**Cause.** Log lines pass a bounded queue, but the runtime writes its trace to descriptor 2 directly, with the world stopped.

**Fix.** A server makes a pipe or socket at standard error non-blocking. The log writes through a duplicate in Go's
poller, so it still waits for space.

The first fix set the flag on the inherited description. An independent test of it showed that the next program of a
script then fails with EAGAIN. A pipe is now opened again, which gives it a description of its own.

| Rejected | Why |
|---|---|
| Only reopen `/proc/self/fd/2` | Fails for the socket of journald |
| `debug.SetCrashOutput` | Standard error is written too |
| A kernel timer that kills the process unless it is renewed | Also kills a paused process |

**Cost.** A trace is cut where the pipe is full. Another process that shares a socket, or another user's pipe, sees the flag too.

**Tests.** `TestFatalErrorEndsProcessWithFullLogPipe`, `TestServerLeavesSharedLogPipeBlocking`.
