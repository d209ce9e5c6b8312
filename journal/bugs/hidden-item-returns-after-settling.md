# A hidden item returned after its outage had settled

**Found by** an independent test of the time. An item expired during a power loss, and a read missed it. 10 s after `accept-time --settle` the time stepped back by 600 s,
and the item was present.

**Cause.** Settling logged nothing. Reads took the item for deleted because the [hiding bound](../hidden-items.md) covered it, and the step then revoked that bound.

**Fix.** The settling wakes the shards, and each primary logs a deleting bound once the deletion time has reached its hiding bound. A new primary, or one without disk space,
checks again at each heartbeat.

**Tests.** `TestStepBackAfterSettledOutageRestoresNoItem` in the simulator, and `TestSettlingDeletesHiddenItems`.

**Cost.** One entry in each partition that has hidden an item.

**Left.** A partition that can commit no entry from the settling until a step back restores its items, like a step back before the settling.
