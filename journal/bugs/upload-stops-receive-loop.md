# A Go worker with a backlog of results took its nodes for silent

**Found by** independent tests of limits and of requests. With 4,000 results of 200 kB on a link of 200 Mbit/s, the worker closed 14 streams, ran 15,600 handlers,
and cancelled unrelated `Run` functions over 100 times. 300 outputs of 500 kB at 100 Mbit/s caused 496 to 595 attempts.

**Cause.** The receiving goroutine answered a ping with `Send`, which polled a full send queue in competition with every waiting result. Nothing was read for 3 s.

**Fix.** Another goroutine answers the ping. Batches above 1 KiB wait in order, and only while 4 MiB are queued, so small results, item reads and readings of the
clock pass them. The two loads now close no stream, in 4,263 runs and 300 attempts. The 263 repetitions are timeouts: the upload takes 32 s.
TypeScript and Python only append to a list when they send.

**Test.** `TestReceiveLoopDoesNotWaitForSend` deadlocks without the fix.

**Cost.** One goroutine for each ping. A stream queues 4 MiB of large results instead of 32 MiB, and the rest stays with their handlers.
