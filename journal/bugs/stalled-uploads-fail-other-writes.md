# One credential's stalled uploads failed the writes of other tables

An independent test of access control found it. A reader of one table opened 20 connections to each node and sent only the headers of frames of 8 MB. Writes of 10 kB to another table timed out.
With 37 stalled HTTP bodies, a node refused 327 of 327 writes of 20 kB.

**Cause.** A transfer takes its declared size from the budget of all clients, for up to 10 or 30 s, before its table is known. On the native port the others also queued behind the stalled frames.

**Fix.** Each identity has the whole former budget, and waits at its own limit. All together have one largest frame more, so one identity always leaves room for another. That covers input, output and workers on both ports.

| Rejected | Why |
|---|---|
| Charge only the bytes that have arrived | Sending the budget's size once in 10 s is cheap, and concurrent bodies could all stop half way |
| Close a stalled transfer when others wait | The others would still wait for each stalled one in the queue |
| A share of the former budget | It would cost a cluster with one application credential up to half of its budget |

**Cost.** Up to 8 MiB more for each budget, with TLS and several identities.

**Left.** The others get only those 8 MiB, and the HTTP port refuses instead of waiting: in an independent test of the fix, 23 of 64 puts of 1 MB failed at 16 at a time, against all 64 before. Two identities that stall together can still exhaust a budget. The numbers of connections and calls, and the processor time of handshakes, have no share for an identity.

**Test.** `TestStalledUploadsOfOneIdentityFailNoOther`.
