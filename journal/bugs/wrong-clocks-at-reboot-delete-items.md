# Clocks that were ahead at a reboot deleted items

**Found by** independent tests of clocks and of the environment. After a reboot with clocks 20 h ahead, an item with 12 h to live was gone for good within 8 s,
although the clocks were corrected at once. With NTPsec, hardware clocks 2 h ahead were enough: nothing waited for NTP's first answer.

**Causes.** An outage went into the steady time, which expiry followed at once. And `ReadWallClockState` trusted every result of `adjtimex` but `TIME_ERROR`.
NTPsec clears `STA_UNSYNC` at its start, with `status = STA_PLL` and `maxerror = esterror = 16`.

**Fix.** That initial state no longer counts as synchronized. No flag decides about deletions any more: an outage that no running clock has measured is
unsettled for an hour, and [only hides items](../hidden-items.md) meanwhile.

**Tests.** `TestKernelFlagAloneIsNoNTPAnswer`, `TestCorrectionOfWrongOutageWithinSettleDelayDeletesNothing`, `TestCorrectionOfClocksAfterRebootLosesNoItem` in the simulator,
and `TestCorrectionAfterCountedOutageLosesNoItem` on real processes. The simulator checks every expiry entry against the true time.

**Cost.** No wait. For an hour after an outage, space is freed and workflows are deleted later by its length, a new item with a time to live has 8 more bytes,
and a scan over hidden items reads them from the disk each time. Under NTPsec the time waits for NTP's first answer, as it does under chrony.

**Left.** Timers fire by such clocks, and items are absent until the correction, because the same inputs are a real outage. Below cluster version 6 items are still deleted.
