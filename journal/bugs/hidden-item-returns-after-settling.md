# A hidden item returned after its outage had settled

**Found by** an independent test of the time. An item expired during a power loss, and a read missed it. 10 s after `accept-time --settle` the time stepped back by 600 s,
and the item was present.

**Cause.** Settling logged nothing. Reads took the item for deleted because the [hiding bound](../hidden-items.md) covered it, and the step then revoked that bound.

**Fix.** The settling wakes the shards, and each primary logs a deleting bound once the deletion time has reached its hiding bound. A new primary, or one without disk space,
checks again at each heartbeat.

**The first fix was incomplete.** A second independent test stepped the time by 3 s before the settling. That revoked the bound, so the settling found nothing to delete, and a later step back
restored the item. A primary now logs a revoked bound again, at the earlier of its time and the present one. The simulator would not have found this, because it excuses a return
if the outage was unsettled at the miss, even if it has settled since. A third test settled with the step itself, and stepped back before the next heartbeat, which was to delete the renewed
bound's items (4 of 48 rounds). Both entries are now logged together (`TestStepThatSettlesOutageDeletesHiddenItemsAtOnce`).

**Tests.** `TestStepBackAfterSettledOutageRestoresNoItem` in the simulator, `TestSettlingDeletesHiddenItems`, and `TestSettlingAfterStepDeletesOnlyHiddenItemsThatAreStillDue`.

**Cost.** One entry in each partition that has hidden an item, and one more for each step before the settling.

**Left.** A partition that can commit no entry from the settling until a step back restores its items, like a step back before the settling.
