# A TypeScript handler that blocked for over 20 s never committed

**Found by** a review of the known limits. The handler's timeout is 30 s.

**Cause.** After a stall, the worker registered a ping timeout of four times that stall, but of at most 20 s.

**Fix.** After a stall of 20 s or more that is within the longest timeout of the worker's handlers, the ping timeout is that timeout, up to the protocol's 60 s.
`the ping timeout covers a stall within the handler's timeout` tests the computation. A test with a real stall would take a minute.

**Cost.** If the machine of such a worker fails, its work waits that long.

**What remains.** The first stall of over 800 ms by a single handler still ends the streams, and the worker's handlers run again once. Only another thread could answer
the pings, which would move every stream and each batch to a worker thread. A longer default would delay the failover of every TypeScript worker. A stall of over 60 s never commits.
