# Calls failed again about 10 s after an overload of the links had ended

**Found by** `TestOverloadOfLinksEndsWithItsCause`, in 2 of 116 runs on a loaded machine and once in CI. Between 1 and 21 puts were refused as congested, at a
quarter of the peak load.

**Wrong guess.** A trace of the clients' windows showed a queue of 50 to 70 ms that lower limits did not drain, and pauses of 500 ms. So light callers got a burst of
8 calls without a pause. That made it worse: 26 of 191 runs failed, most of them with too little goodput or a wrong verdict. The machine was busier
in those runs, but three of them still had the late failures. The change was dropped.

**Cause.** Each of the three original failures had `primary weight changed` with the reason `network`, 6 to 11 s after the overload. All nodes lose packets in an
overload. Their averages decay at different times, so the last node looked like an outlier for the 8 s of a verdict. Its primaries then moved at once, and the
failures followed. That the moves fill the link again is inferred, not traced.

**Fix.** For a minute after most peers have lost packets, a node's loss is no evidence. In 20 simultaneous runs of each build, a weight changed in 3 without the rule
and in none with it. A link that really fails just after an overload is detected up to a minute later, and none is while most peers lose 0.5% of their packets.

**Test.** `TestLossThatOutlastsOverloadOfAllLinksIsNoEvidence`.
