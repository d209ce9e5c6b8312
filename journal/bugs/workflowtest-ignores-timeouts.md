# `workflowtest` committed results that a cluster drops

**Found by** an independent test that followed the guides. A sink that answered 3 s into a timeout of 1 s gave `ReplyOK`, a handler of 3 s committed despite a `HandlerTimeout` of 1 s,
and a sink that waited for its context failed `Advance`. Subscriptions were never called. `Send` accepted options that the client refuses, and a call with an ended context committed.

**Cause.** The simulated clock could not move while a task ran.

**Fix.** The harness tracks each task's timeout. Once a task has run for that long in real time, the clock moves to the timeout, and the answer reaches the engine after it.
`Advance` moves past a task after 5 s of real time, and half as long after each consecutive timeout of the same work. The table has the worker's subscriptions.
The tests are in `workflow/workflowtest/harness_test.go`.

**Rejected.** A clock that always follows real time while a task runs would fire a test's timers depending on the machine's speed. Moving past a task at once would time out every
handler that does real I/O. The harness cannot tell a blocked task from a slow one, but `testing/synctest` can, and then no wait takes real time.

**Cost.** During `Advance`, a handler that needs over 5 s of real time can time out early. The harness still has no access to the history.
