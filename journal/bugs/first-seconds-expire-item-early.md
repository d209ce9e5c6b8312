# An item expired 25 hours early in a cluster's first seconds

**Found by** the simulator, seed 7740053952. The guess had been the minute that a cold start could gain, which was wrong.

**How it showed.** The time started from two correct clocks. Five nodes that were 25 hours behind registered before the first table, so the time followed them at once. Items were written, the
clocks were corrected, and 1.2 s after the first step the time jumped forward by 25 hours, with no delay and nothing left to settle.

**Cause.** For 5 s, a median that the first one had allowed counted as the correction of a delayed first sample. The step in between did not end that rule.

**Fix.** The rule is gone. A time that starts from the wall clocks has an ordinary gap, whose limit is set again with each such start. No time to live starts before that gap is measured.

**Cost.** See [the start of a time to live](leader-change-extends-ttl.md).

**Test.** `TestReturnToFirstMedianIsStep` has the seed's schedule.
