# A slow link to the manager kept the time from a node

**Found by** an independent test of clocks. With a round trip of 0.6 s, a node lost the time at a step of 3 s and kept its primaries, so 8 of 24 expiring items stayed unreadable.
After a reboot with every node that slow, all were.

**Cause.** A response above 0.5 s was ignored as a whole, with its steps.

**Fix.** A running clock takes the steps from any response that does not contradict it. A response of up to 1 s is a reading if the node's wall clock lies within its interval.
`TestRunningClockFollowsStepAtAnyRoundTrip` and `TestWallClocksConfirmSlowResponsesAfterReboot` fail without that.

**Cost.** On such a link, a wrong wall clock can move its node's time by up to 1 s instead of 0.5 s.

**Left.** A rebooted node still gets no time over a slower link. Its primaries have moved at its reboot. If most links are that slow, the leader has no median either.
