# Random packet loss between nodes throttles the Go client (open)

**Found by** an independent test of overload control.

With 30 ms and 3% loss between three nodes, the client refused 50 to 65% of 600 calls/s, while a client of 0.5.0 beside it failed none. With 1% and 1,500 calls/s it refused 23%. Alone it failed under 2%, at a p99 of 1.7 s. **This is worse than in 0.5.0.**

**Cause.** `loss_percent` is the time that TCP spends in its recovery, which random loss causes at any load. Other traffic keeps the report up, so no cut ends it.

**No fix was tried.** Without that signal, an overload of a switch with short queues had [49% goodput and 340 reconfigurations](../overload-signals.md#steps), so it stays. A cut that does not lower the report could end the cuts.
`TestRandomLossLeavesRoomForUsualCalls` is expected to fail.
