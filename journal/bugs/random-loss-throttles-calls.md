# Random packet loss between nodes throttled the Go client

**Found by** an independent test of overload control.

With 30 ms and 3% loss between three nodes, the client refused 50 to 65% of 600 calls/s, while a client of 0.5.0 beside it failed none. With 1% and 1,500 calls/s it refused 23%.

**Cause.** `loss_percent` was the time that TCP spends in its recovery, which random loss causes at any load. Other traffic keeps the report up, so no cut ends it.
Without that signal, an overload of a switch with short queues had [49% goodput](../overload-signals.md#steps), so it could not be deleted.

**Fix.** A node stops counting the recovery once it has measured a loss of under 5% of the segments. A client ignores losses that last for 2 s at its lowest limit.

| Loss and round trip | Calls/s | Refused calls in 30 s, one run each |
|---|--:|---|
| 1%, 30 ms; 3%, 10 ms | 1,500 | None |
| 3%, 30 ms | 600 | None |
| 5%, 30 ms | 600 | 554 |
| 10%, 30 ms | 600 | 1,898, all in the first 10 s. With the node's rule alone, 97% throughout |

**Tests.** `TestRandomLossIsNoCongestion` and `TestRandomLossLeavesRoomForUsualCalls`.

## Costs

Six nodes got three times their peak for 14 s, on links whose switch drops packets behind 5 ms of queue. Each variant alternated with the code before the fix on a quiet machine, in three to six runs.

| Variant | 8 Mbit/s, 32 clients: reconfigurations | 4 Mbit/s, 256 clients: goodput; wrong verdicts |
|---|---|---|
| Before the fix | 0 to 24 | 34 to 75%; 0 to 12 |
| Only losses above 5% count, also as the reason for a stall | 48 to 88 | |
| Any loss explains a stall | 22 to 57 | 10 to 31%; 13 to 17 |
| With the client's rule | 7 to 49 | 21 to 23%; 14 to 17 |
| New losses count until their rate is known (kept) | 1 to 16 | **34 to 58%; 7 to 13** |

With 32 clients every variant kept its goodput. With 256 the kept one never recovered within the 12 s that were observed, against about half of the runs before. That case failed before too, and a lossy link is the more common fault.

**A wrong guess** was that a full queue soon loses over 5%. On slow links the average took seconds to get there, and the collapse had begun by then.
