# After a pause of its table, a delay fired early by the oscillator's drift

**Found by** an independent test of clocks. With an oscillator that was 50 ppm fast and a table that was paused meanwhile, a timer of 40 h saw 7.2 s less.

**Cause.** A delay ends by the steady time or by the age, and the age follows the uncorrected oscillator. A running queue absorbs the drift each second. After a pause
it saw all of it at once, took it for a step back, and its sweep moved the timer to the age's end.

**Fix.** A new delay's end in ages is 690 ppm later, the allowance of request IDs. `TestDriftOfAgeDuringPauseAdvancesNoTimer` fails without that.
A stored timer does not have its length, so those of earlier releases keep their exact age.

**Cost.** A delay that only the age can end, as after a step back of release 0.4.0, is late by up to a minute for each day.
`TestStepBackOfRelease040KeepsDelay` therefore stores its timer as that release did, and still requires the exact millisecond.
