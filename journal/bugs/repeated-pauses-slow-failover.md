# After repeated pauses of its node, a primary is replaced only after seconds

## Symptom

An independent test of the core moved a primary to one node and paused that node, seven times in a row. The failovers took 0.4 to 4.4 s, and the README says "under a second".

## Cause

Two deliberate [dampings](../failure-detection.md#overload-and-flapping). A node reports a pause of up to 1 s as scheduling delay, and its watchers and the leader each add three times that to
their timeouts. Each return after a verdict also doubles an addition to the probe's timeout, up to 4 s.

## What was tried

Without both additions, the seven failovers took 0.28 to 0.33 s. But `TestFlappingDiesDown` then failed, on real processes and as a unit test, where 60 short pauses caused 16 verdicts
instead of at most 5 and left the node down. When a pause begins, nothing tells one that will end from a failure, and overloaded nodes that are declared dead can cost
quorums. The change was undone.

No timeout can satisfy both tests: on real processes, `TestFlappingDiesDown` requires that repeated pauses of 1.3 s cause no verdict. A fix needs a second,
earlier verdict that moves a node's primaries and leaves its votes. That was not built, because on an overloaded cluster it would start the failovers that the
dampings prevent. The manager already gives a flapping node a primary only if no other can take it, or on `move-primary`.

## Fix

That last rule makes a second verdict unnecessary. The dampings protect a node's votes, and only its primaries make calls wait. So a node's own lag and flaps add at most
450 ms while it has primaries. It loses them at the first verdict, and is then damped as before. The bound rises with the lag of the watcher and the leader, and is off
while other nodes flap too, because the cause is then probably overload. Seven such failovers took 0.35 to 0.87 s, against 0.35 to 5.9 s.

## Test

`TestVerdictAfterRepeatedPausesTakesUnderOneSecond` now runs the watcher too, and gives the node primaries. `TestFlappingDiesDown` is unchanged.
