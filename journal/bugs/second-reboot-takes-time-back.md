# One wrong clock took handlers' time back by an earlier outage

**Found by** an independent test of clocks and reboots. All machines rebooted after 30 s, and again within the step delay. Then one clock of five was
an hour behind, and two nodes started late. A workflow's next step saw a time 30 s before its previous one.

**Cause.** With a bare majority, the median's lower bound is the lowest clock. The leader dropped a stored pending step that this bound did not support,
although the median contained it, and handlers ran at the stored time without the first outage. One node's stored reading with an unbounded gap,
which is also only a lower bound, had the same effect.

**Fix.** A lower bound no longer refutes a step that handlers have seen. While the step lies inside a wide median, the gap stays unknown and handlers wait.
After the handover, a median of at most a minute lets them continue from the step, as under a leader that had kept running. The step gains no duration meanwhile.

**Rejected.** Keeping the step under any wide median. The same inputs arise if most clocks were ahead at the first start, and all but one have been
corrected. Handlers would return to a time that is wrong without limit. Waiting under any wide median would stop workflows for a clock that is 2 s behind.

**Cost.** After such a second restart with a clock behind the step, workflows wait up to 10 s. If the median is over a minute wide, they wait until another node starts, the clock is
corrected or the silent node is removed, and `keelson status` says so. If most clocks were up to a minute ahead at the first start, handlers keep that time until a majority refutes it.

**The same mistake elsewhere.** The leader committed a change in the size of a pending step only within 10 s, so a restart in that time compared the median with
the earlier size. A scripted simulation went back by 50 s. A change of over 1 s is now committed at once. Handlers [wait for that commit](uncommitted-step-takes-time-back.md).

That wait [now ends after 20 s](second-reboot-stops-workflows.md).

**Tests.** `TestWrongClockAtSecondRebootTakesNoPresentTimeBack`, `TestSecondRebootWithNodeDownResumesPresentTime`,
`TestWrongClockAtSecondRebootKeepsNoCorrectedPresentTime`, `TestStoredLowerBoundTakesNoPresentTimeBack` and `TestWrongClockTakesNoEnlargedStepBack`.
