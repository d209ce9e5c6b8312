# A distant client stayed at 4 calls in flight

**Found by** an independent test of overload control, before the release.

A client with a round trip of 160 ms and a timeout of 300 ms refused 92% of 300 calls/s for good, after a reroute or from its start.

**Cause.** The base delay followed the path only while the limit was at its maximum, which the first cut ended. A connection whose limit was lowered before its first response also kept a base of 0.

**Fix.** The base also follows the path at the lowest limit, unless the primary reports congestion, and starts without a minimum. `TestPathAboveHalfOfTimeoutEndsLimit` shows both. Calls are still refused for up to 10 s after such a reroute.
