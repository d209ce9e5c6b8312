# Random packet loss between nodes throttled the Go client

**Found by** an independent test of overload control.

With 30 ms and 3% loss between three nodes, the client refused 50 to 65% of 600 calls/s, while a client of 0.5.0 beside it failed none. With 1% and 1,500 calls/s it refused 23%.

**Cause.** `loss_percent` was the time that TCP spends in its recovery, which random loss causes at any load. Other traffic keeps the report up, so no cut ends it.
Without that signal, an overload of a switch with short queues had [49% goodput](../overload-signals.md#steps), so it could not be deleted.

**Fix.** A node counts the recovery only while over 5% of the segments are lost. A client ignores losses that last for 2 s at its lowest limit.

| Loss and round trip | Calls/s | Refused calls in 30 s, one run each |
|---|--:|---|
| 1%, 30 ms; 3%, 10 ms | 1,500 | None |
| 3%, 30 ms | 600 | None |
| 5%, 30 ms | 600 | 554 |
| 10%, 30 ms | 600 | 1,898, all in the first 10 s. With the node's rule alone, 97% throughout |

**Tests.** `TestRandomLossIsNoCongestion` and `TestRandomLossLeavesRoomForUsualCalls`.
