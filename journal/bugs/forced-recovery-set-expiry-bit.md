# A forced recovery set bit 63 of the versions

**Found by** an independent test of the operator's tools: the last restore that a URL allows, 36 manager rebuilds, and a forced recovery. Any table reached it after 511 rebuilds.
An acknowledged put then read without its first 8 bytes, and a get of a shorter value panicked the primary.

**Cause.** The high 16 bits of a version are the table's version epoch plus the recovery count, which starts at 64 times the generation. Nothing bounded the sum,
and bit 63 of a stored version marks an expiry time.

**Fix.** The generations whose block of 64 counts would not fit share the last one that does. Within it, the count exceeds all that the survivors and the store list know.
After 63 recoveries in that block, the manager refuses. A refusal at the first overflow would have left the partition without a way back to its data.

**Cost.** In the shared block, a recovery that neither a survivor nor the store list knows can have the same count as a later one, and so the same versions.
A table with such versions takes no further backup, and the error names the export.

**Test.** `TestForcedRecoveriesKeepVersionsBelowBit63`.
