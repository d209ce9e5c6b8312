# The simulator's model misses the start of a rebuild (open)

**Found by** the simulator: `-seed 5312000435 -focus rollback,clock,disk,backup,settings` at fbba7f2 reports "store not durable". A node's files have an
expired item that the model lacks.

**Cause.** A rebuild starts without an expiry horizon, so the rows that it has yet to replace can show expired items, and `writeExpiring` allows for that. It recognizes
the start by an empty horizon. In this seed the first entry after the RESET was an expiry, so the first saved progress already had one. The item lay beyond the
copy's cursor, and no chunk had arrived.

That points to the model, not the store. The check is unchanged, because nobody else has confirmed this. It should probably compare the copy epochs.
