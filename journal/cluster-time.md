# Age and cluster time

The sections on cold starts and the present time describe releases up to 0.4.0. [The steady time](steady-time.md) has replaced them.

## Problem

Release 0.1.0 had one clock for each partition. It never decreased, and jumped forward to whatever a quorum of the replicas'
wall clocks showed. The tests in test/clock, run against that binary, showed what follows:

- Two of three clocks 25 h ahead: a repeated request ID ran again, and 12 h timers fired at once.
- A slow clock and a node down after a long idle time: the time lagged, jumped when the node returned, and took the request
  IDs and timers that were stored meanwhile with it. No clock was ahead.
- After a step of a year, the time stayed there.

## Age

Records that must not expire early use an age that only monotonic clocks advance. The invariant is local to a log: between two
entries, the age rises by at most the real time between them. The simulator checks it on every entry.

The old code kept the *highest* offset that a replica had ever seen, and the highest time of any entry that its log had ever held.
Both break the invariant. Restarted replicas serve with a lower age and stamp records with it; a replica that kept running, or that
held a truncated entry, then jumps to its own higher age. A primary now continues only its last entry.

The price is that idle time before a restart is lost, so request IDs live longer. Carrying the age in Seal responses would recover
most of it. Nothing needs that yet.

## Sessions

| Option | Result |
|---|---|
| Issue times are ages | Ages differ between partitions after any restart. Each client would pay a round trip for each partition, and a 0.1.0 client, which has one offset, on nearly every write. |
| Issue times and the horizon follow the cluster's time | A step forward discards live sessions. After a step back, every new write is below the horizon. |
| Issue times follow the cluster's time, the horizon follows it two minutes of age later (chosen) | Clients need one offset. Only after a step back does a partition have a lead, which it names in its refusal. |

## Telling a step from a delay

The obvious sample, a node's wall clock minus the leader's clock at receipt, makes a paused leader see all clocks behind. A sample
is therefore an interval. Its lower bound is that difference. For the upper bound, the node continues the leader's monotonic clock from
its last response and reports it beside its wall clock, as in NTP. A step needs a majority of intervals that exclude the cluster's time. With
the upper bound removed, `TestPausesAreNoStep` fails.

The first upper bound used the node's copy of the cluster's time, which needs no extra field. That copy is a lower bound only if it
came from this leader. After a cold start it can be ahead of the leader's, so a delayed heartbeat looked fresh, and 3 of 100,000
seeds took one or two seconds of downtime for a step.

Seed 4025140 accepted a step of a year after 100 ms. The correction of a time that had started from delayed samples moved to the
pending step, because a tie had made the median wide enough to contain it. The correction now discards the pending step first.

## Cold starts

After a cold start nothing distinguishes an outage of 25 h from clocks that are 25 h ahead.

| Option | Result |
|---|---|
| Trust the median | Fires timers early. |
| Run no workflow until the gap is accepted | An outage of two minutes costs ten. |
| Give handlers the median, fire timers by the stored time | Short timers wait ten minutes, and if the clocks are wrong, new timers are late by the error. |
| Resume from the stored time, and accept the gap as a step (chosen) | Needs the protection below. |

The first draft stopped there, and had the opposite bug: if the outage was real, a 12 h timer that is set in those ten minutes is
computed from a time 25 h behind, and fires when the gap is accepted. Such timers now also store the age at which their delay
ends, and are postponed. Applying that to all timers was rejected, because the age omits downtime: every restart would make
timers late. For the same reason the postponement is bounded by the suspected lag.

A leader that finds nodes with running clocks must not take even a short gap from the wall clocks, or every election would
let a step of a minute through. At first one such report closed the gap. The simulator found a heartbeat from before a power loss that
arrived after it, and hid 1.3 s of downtime, which then counted as a step. Reports now have to keep arriving for 5 s.

`TestLongOutageShortensNothingThatStartsAfterIt` fired 12 h timers early in 1 of 14 runs on a saturated machine: for 240 ms the
node whose clock had missed the outage was the only running one, enough to close the gap, and a second node that was 25 h ahead
only made a tie, which raised no suspected lag. Any clock that is ahead now raises that lag, from its first sample and also through
Promote, until a majority of all registered nodes confirm the time. Keeping the gap open instead was rejected, because an open gap
accepts a step of up to a minute at once.

A rebuilt manager has no stored time, so nodes write it into their WAL records. If no node has one, it takes the wall clocks
only after the step delay, or after 10 s at cluster version 1, where that is normal. With 10 s for both, the simulator fired a 12 h timer
after 26 s: an empty node with a wrong clock was admitted first. The waiting nodes had also discarded their stored time, because a
"pending" answer has no time and looked like one from a manager of 0.1.0.

## Stepping back

Making the time correctable broke four things that had relied on its never decreasing:

- Wake entries and outbox backoffs shared the timers' index, and would have waited for a year. They now use the age. The index keeps
  its format and has two cursors, so the entries of 0.1.0 need no migration.
- A call was ordered after earlier messages by comparing times. It now counts messages.
- A timer that the cursor had passed while its workflow was in backoff was never visited again.
- Timers that were set while the time was ahead were late by the whole step. The first version accepted that. But a cluster that
  0.1.0 had left a year ahead billed correctly, and the upgrade would have stopped all its invoices for a year. A sweep now moves
  timers that have a delay. It protects them like timers set in doubt, since the step back may be the wrong one.
  A review of that sweep found two timers that it missed: one whose handler was running and then failed, and one that a running step set later.

0.1.0 did not record whether a timer has a delay or a date, or when it was set. A timer from before its wrong step and one from
after it look alike, so one of them has to be wrong. They keep the moment at which 0.1.0 would have fired them.

## Dates, and the present time after a cold start

The choice under "Cold starts" was wrong in the common case, where the outage is real. Handlers stamped Monday's charges as Friday
for ten minutes. And the postponement applied to dates too: a date 3 s ahead was 63 hours ahead of the stored time, kept that
distance through the step, and fired 63 hours late, while `describe` showed the right date.

The leader now sends two readings while a gap waits: the cluster's time as before, and the median as the *present time*. Handlers
see the second. Earlier timers must wait and new ones must not, although their due times interleave.

| Option | Result |
|---|---|
| Step the time at once, and mark the earlier timers | A write for each timer in the cluster. Sessions and expiry would follow a wrong clock too. |
| A second cursor by the present time, and a mark on new timers | Each new primary passes over all timers of the outage. The mark has to name its gap, or it protects nothing at the next cold start. |
| Index a new timer earlier by the gap, and store its date beside (chosen) | One cursor. Delays are stored exactly as before. When the gap is accepted or withdrawn, the existing postponement indexes the timer again. |

The date is stored in `latest_time` with the maximum `min_age`. Release 0.2.0 reads that as "wait until `latest_time`", so the
record needs no new version. Dates that 0.2.0 stored with a postponement ignore it now. Release 0.1.0 reads only the index, so at
cluster version 1 a date is not shifted and waits for the step.

The present time is the lower median of the nodes that have reported, from the second one on. A majority of all nodes would come
too late, because two nodes can serve a partition. A single node would let the first wrong clock set the time. The leader computes
it on each node's first heartbeat, since a Promote can precede its next tick. Clocks that are behind at a cold start are a step as before.

A trial check in the simulator, that no handler is an hour behind while every clock is right, failed in 1 of 10,500 seeds with the `clock` focus. In seed
106661 the leader withdrew the present time, apparently for a heartbeat from before the outage: a report of a running clock does that for 5 s. Only the
simulator delays a message by 25 hours, so the check was not kept.

A date in the past was raised to the current time, and so moved too: after a step back of a year it waited for that year. Storing it
unchanged would let a handler that keeps setting a past date overtake every call. The index is still raised, and the date is kept
beside it. Seed 926055161 was the same clamp for a delay, with a step forward during the handler: the timer got a time whose offset
was never recorded, so no sweep followed the step back.

## Slewed monotonic clocks

`CLOCK_MONOTONIC` follows NTP's slew, by up to 1/12 under chronyd. A correction of 60 s on the manager leader alone put the
cluster's time 47 s ahead. Servers now give the protocol logic `CLOCK_MONOTONIC_RAW`.

Without cgo that is a system call: 320 ns on a machine with a load average of about 25. Extrapolating from `CLOCK_MONOTONIC` between
samples was rejected, because a correction can take the result back unless all cores share a maximum. A node instead reads the raw clock
once for each hold of a shard, and keeps `time.Since` for its loop and its metrics.

The raw clock also lacks NTP's correction of the oscillator, which had two consequences. An age that is 100 ppm fast gains 2 s on the
cluster's time in 6 hours, which looked like a step back and advanced every delay; decreases of 1 to 2 s now only move the reference.
And request IDs are kept for one minute more than the promised day.

No test slews a real clock, which needs the whole machine. The tests check which clock is read.

## What remains

This describes release 0.3.0. Its successor changed [the quorum](bugs/one-clock-sets-time-in-partition.md), [cold starts](bugs/cold-start-expires-items-early.md) and
[delays](bugs/step-fires-delay-early.md).

A wrong majority that lasts for the step delay is believed, and timers fire by it. A new leader starts that delay again. A cold
start takes up to a minute from the wall clocks, and handlers believe a wrong median until it is corrected. The first start after the upgrade trusts the median, as it has nothing else.
