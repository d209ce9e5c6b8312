# A hiding bound hid new writes after the time had gone back

**Found by** an independent test of the time. Two of three nodes rebooted with clocks 20 h ahead while the third was cut off, and then again with right clocks.
The time was right afterwards, but every acknowledged put with a time to live below 20 h was absent at once.

**Cause.** The [hiding bound](../hidden-items.md) covers every version for as long as the time's revision stays. The third node's running clock refuted the outage,
so the leader started 20 h before the stored time, without a step.

**Fix.** The primary compares the bound with its own clock, whatever has moved that. It ignores a bound that is over 1 s ahead, and logs a lower one, since the old one would
apply again 1 s early. A new hiding bound therefore replaces the earlier one, where it had taken the maximum. A bound that is up to 1 s ahead applies, and a time to live starts no earlier.
A leader that starts in the past also moves the settling to at most an hour later.

**Rejected.** A new revision whenever a leader starts before the stored time: a restored log or a rebuild may not know that time. The comparison alone:
a primary that is promoted just after a pause of its machine would return hidden items, with right clocks. It now lacks the time until its next reading.

**Tests.** `TestRefutedOutageHidesNoItem` in the simulator. `TestHidingBoundEndsWhenTimeGoesBackWithinRevision`, `TestHidingBoundShortensNoLifetimeOnSlightlyLaggingClock`
and `TestNewPrimaryBehindHidingBoundWaitsForReading`.

**Cost.** While a shard has a hiding bound, it visits its primaries at each heartbeat. A new primary behind the bound refuses expiring items until its next reading.

**Left.** A correction of up to 1 s keeps the bound, so an earlier item or one with an absolute expiry time can be absent up to 1 s early, as under a deleting bound.
