# Two impaired voters delayed a failover beyond 30 s

**Found by** a reading of the known gaps. Both cases were then shown in the tests of the replica.

| Case | Cause | Fix | Test |
|---|---|---|---|
| One voter copies and the other is full: no primary until the copy ends | The primary took puts that only it could serve | It refuses them | `TestFullVoterBesideCopyingOneCanSucceedPrimary` |
| A slow voter lags at cluster version 4: 67 s | It had to sync each missed entry first | It copies if that would take over 10 s | `TestFailoverWithSlowLaggingVoter` |

[The decision](../failover-gaps.md) has the options and the costs.
