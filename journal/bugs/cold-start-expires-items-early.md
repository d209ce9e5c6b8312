# A cold start with clocks ahead expired items and fired timers up to a minute early

**Found by** the independent check of the promises, and then documented as a limit.

**Cause.** A cold start took up to a minute from the wall clocks at once, so that an ordinary restart would lose no time.

| Option | Result |
|---|---|
| Treat every gap as a step | Safe, but each restart of the processes leaves expiry behind for 70 minutes |
| A delay in proportion to the gap | Only shortens the time in which wrong clocks may be corrected |
| Measure the gap with the machine's monotonic clock, and treat the rest as a step (chosen) | A restart of processes needs no wall clock. A reboot of all machines rarely fitted in the minute anyway |

**Fix.** A node stores the kernel's boot ID and `CLOCK_MONOTONIC_RAW` with each reading. With the same ID it adds the elapsed time, less 500 ppm for the oscillator. The offsets of a
time namespace are part of the ID. One such node is enough for the cluster, so its wall clock must allow the result too: clones of a virtual machine share a boot ID. The median can add the drift and 1 s, which is the difference that counts as correct everywhere.
A stop of all processes for a day, which used to be a step, now loses no time either.

**Cost.** A reboot of all machines for under a minute is now a step too: earlier timers are late by its length for 10 minutes, and
[items are undecided](expired-item-read-after-outage.md) for that long after their expiry, for 70 minutes. Outside Linux, every restart of all nodes counts as a reboot.
A reading in the WAL, at most one in 10 ms for each shard besides state records, grows by about 18 bytes.

**Tests.** `TestColdStartWithClocksSlightlyAheadExpiresNothing`, with the mutant `cold-start-gains-minute`; `TestColdStartTakesNoTimeFromWallClocks` and `TestRestartOfProcessesNeedsNoStep`.
The simulator's allowance for early timers and expiry under wrong clocks fell from 10 minutes to 2 s. Its check against false steps had forbidden any pending step with correct clocks in a run's
first minute. It now applies to the whole run, and allows a step only after a power loss, forward, and no larger than the time's true lag.

**What remains.** Handlers see the median after a cold start, so their time goes back when a wrong majority is corrected. Two histories give every process the same inputs: an outage of
25 hours with correct clocks, and a short one with most clocks 25 hours ahead. The monotonic clock does not separate them, since it restarts at a reboot and stops in a suspend. In the first history a
handler must see the wall clocks (`TestHandlersAndNewTimersUsePresentTimeAfterColdStart`), so it sees them in the second. The only other choice is to run no handler for 10 minutes after every outage. The promise check
exempts only that: during such a start, a handler may see the true time plus exactly the clocks' error, and the time may lose that error again. The steps with the error must
rise across failovers, and so must those without it. Every delay must pass in real time. Commit 1b2edb8 had allowed any lead, and had compared no two activations.
