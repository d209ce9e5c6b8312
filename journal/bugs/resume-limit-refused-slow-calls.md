# After a restart of a primary, calls with slow handlers were refused for 20 s

**Found by** an independent test of overload control, before the release.

With handlers of 4 s and 500 calls/s a node, one restart failed 5,200 calls as "congested", on loopback. The client of 0.5.0 failed none.

**Cause.** A call that had waited for a primary cut its connection's limit to 32 plus twice the calls in flight. The limit grows with each response, so only once in a handler's duration.

**Fix.** That rule is deleted, with its unit test, and the same restart then failed no call. It has no test of its own.
The rule had [lowered the refusals after a heal](../overload-signals.md#steps) from 91 to 402 to 10 to 143, so some of those return. Raising the limit for each call that waits in the node was written but never ran, because the script used an old binary.
