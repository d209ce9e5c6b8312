# The simulator's model missed the start of a rebuild

**Found by** the simulator: `-seed 5312000435 -focus rollback,clock,disk,backup,settings` at 88f09be reports "store not durable". A node's files have an
expired item that the model lacks.

**Cause.** A rebuild starts without an expiry horizon, so the rows that it has yet to replace can show expired items, and `writeExpiring` allows for that. It recognized
the start by an empty horizon. In this seed the first entry after the RESET was an expiry, so the first saved progress already had one. The item lay beyond the
copy's cursor, and no chunk had arrived.

**Fix.** A changed copy epoch is the start of a rebuild too. The seed fails without that and passes with it, and so do the 999 seeds after it.

**A second reading found the oracle as strict as before.** The epoch changes only when a replica discards its data for a copy, which is the state that the exemption
was written for. The exemption still covers only items with an expiry time, only beyond the cursor, and only in the comparison of the files after a crash. Each chunk
ends it for its range, and no read reaches that range earlier. The mutants `horizon-lost-at-restart`, `snapshot-keeps-expired-items` and
`expired-item-exposes-older-value` are still detected.
