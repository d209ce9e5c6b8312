# An expired history record returned after a step back

**Found by** an independent test of clocks. A history was empty after its retention, and had its record again, with the input, after the time had stepped back by 60 s.

**Cause.** `ReadHistory` omitted a due record by the clock, and logged no expiry entry.

**Fix.** It uses the check of a scan. `TestExpiredHistoryStaysAbsentAfterStepBack` fails without that.

**Cost.** One log entry for a read that meets a due record. On a completely full disk such a read fails with `unavailable`, as that of an item does.
