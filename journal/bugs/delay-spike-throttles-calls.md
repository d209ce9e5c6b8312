# A delay spike of one second throttled calls for ten

Nine nodes ran in three zones 30 ms apart, with the primaries beside the clients and 1,000 calls a second. The round trip between the zones
rose to 300 ms for one second. No link was saturated, but 63% of the calls of an 8 s run failed, and 81% after a spike to 1 s. With 88f09be none failed.
All runs shared the machine with other jobs (load average 150 to 300).

## Cause

The nodes shed nothing and reported no backlog, so it was [the window](../saturated-links.md#the-window). A trace of one connection:

| Time after the spike | Quorum delay, ms | Target, ms | Limit |
|---|---|---|---|
| Before it | 30 | 100 | 16,384 |
| At its end | 300 | 20 | 3 |
| 0.3 s | 87 | 20 | 0.4 |
| 2 s | 57 | 20 | 0.04 |
| 5 s | 52 | 24 | 0.04 |

The quorum delay is TCP's smoothed round trip minus its minimum. The window took that for a queue, but three of its parts are none:

- The minimum was 0, from before the zones had their delay. The kernel keeps it for minutes, so 30 ms remained, above the target of 20.
- The average moves with each acknowledgement. The lower the limit, the longer it remembers the spike.
- With one call in flight, acknowledgements are probably delayed: the estimate stayed about 20 ms above the path's 30.

The last two grow as the load falls. From 45 ms the same number also confirmed the queue, which let the limit go below one call.

## What each change gains

Failed calls in the model of `window_spike_test.go`, at 100 calls a second on the path to the quorum. With a backlog, TCP needs three round trips to adapt.

| Window | 300 ms for 1 s | With a backlog | 230 ms for 60 s | With a backlog |
|---|---|---|---|---|
| First version | 188 | 1,058 | 45 | 6,743 |
| With [three rules on the quorum delay alone](../saturated-links.md#the-window-did-harm-without-an-overload) | 187 | 1,052 | 45 | 631 |
| Now | 0 | 0 | 0 | 623 |
| Now, without: the quorum delay counts only as far as the call was slower in the node than the fastest | 0 | 1,062 | 0 | 631 |
| Now, without: only a backlog confirms a queue, at 200 ms or in two rounds | 0 | 2 | 151 | 623 |

One of the three rules, no cut while the average falls, no longer changed any test and is gone. A longer path is now also adopted with over
2,048 calls in flight: at 500 ms and 5,000 calls a second, a third of the calls had failed for good.

On real processes, the limit is back above the calls in flight within 0.3 s of the spike's end.
Of 21 spikes to 300 ms or 1 s, with several drafts of these rules, 20 failed no call. One failed 31 of 8,000 while builds and tests ran beside it, and has no trace.
A lasting step to 230 ms failed no call in two runs, with a p99 of up to 780 ms. Under a threefold overload of capped links, goodput was 96% of the peak at 10 Mbit/s (two runs)
and 89% at 20 Mbit/s with 20 ms, with no wrong verdict and a recovery in 2 to 3 s. At 40 Mbit/s with 5 ms it fails as before: 78%, 48 s and 205 reconfigurations.
The yielding limit is not the sole cause of that: one run without it had 82%, no recovery in 60 s, and 92 reconfigurations.

The TypeScript client had no quorum signal, but it halved its limit to 4 and adopted a path only after 8 more pings. It now adopts a delay that its first cuts have not lowered,
and refuses no call for its wait until then. In its model at 1,000 calls a second, 300 ms for 1 s failed 448 calls, and for 10 s 8,501. Both now fail none.

## What failed

The model of an overloaded link must keep its queue below 250 ms. It had no backlog, and now reports the queue beyond 200 ms as one.

| Attempt | Longest queue |
|---|---|
| End the confirmation whenever the delay is steady | 660 ms. Many clients hold a real queue steady |
| Adopt any steady delay at the lowest limit, after 2 or 5 s | 270 to 410 ms |
| Adopt it only if it is flat, or above 150 ms, or has lasted for 32 cuts | 213 ms, but ignoring a standing quorum delay does the same with one rule |
| Look for the backlog only at the end of a round | 3.2 s at the onset of a tenfold overload, against 1.4 s |
| Do not yield to waiting calls for 300 ms after the first cut | No shorter, and a path with jitter failed a third of its calls |

## Still open

- A longer path on which TCP has a backlog for several rounds fails some seconds of calls (`TestLongerPathWithBacklogFailsNoCall`). Without a backlog, a round trip of 500 ms fails none since [calls wait longer](../rehearsal-with-balancing.md).
- While a queue is confirmed, a step of 45 to 120 ms renews the confirmation, and can hold the limit below 1 until TCP's minimum expires (`TestSlightlyLongerPathAfterBacklogEndsPauses`).
  Hundreds of clients at the lowest limit hold a real queue of that size.

The failure detector is not involved, but it does declare nodes dead in these spikes: 0 to 2 at 300 ms, and 6 to 8 at 1 s. 88f09be had 5 and 6.
