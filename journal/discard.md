# What a discard must leave behind

## Problem

`discard-lost` was a plain range deletion. A partition's own records come first in its key range, so the loss of a whole store on
every replica, or of one block, could take them. The mutants of `mutate/discard.go` show the results: activation number 1 after 80,
a counter incremented three times by two requests, and a schedule without its 202 entries.

## Activation numbers

| Option | Verdict |
|---|---|
| Raise the recovery count | It marks every other replica as abandoned and records a fork, although no history was lost |
| Derive the counter from the age | A new primary reserves 2^20 numbers at once, so two discards within minutes would collide |
| Derive it from the log index, with blocks of 2^20 | Overflows the 48 bits after 2^28 entries |
| **Continue at 2^47 + 16 times the log index, with blocks of 16** | Chosen. The bound holds after any number of discards, for 2^43 entries |

Only a partition that has lost its counter pays the additional entry for 16 activations.

## Sessions

Raising the horizon was the first idea. The session clock derives its offset from the horizon, so the partition would run 150 s
ahead for good, and a second discard would forget that lead and admit the old issue times again. The bounds record has a third
field instead. Until the horizon passes it, every retry without a record has an unknown outcome, and a first attempt below it gets
`CLOCK_SKEW` with a later time, so new writes run at once.

Release 0.1.0 knows neither rule, so the manager refuses such a discard until the upgrade is finalized.

## The schedule

Refusing the discard would leave the partition unusable, so the primary scans the workflows' records. The cursor is a schedule key,
which a new primary meets in the seek that it does anyway. Reading that code showed that a sweep after a step back of the time
dereferenced the missing record of a discarded timer.

## Older rows of a voter that was behind the log

| Option | Verdict |
|---|---|
| Withhold the reset | Costs the quorum when a second voter is down, and the log cannot be truncated until the operator acts |
| Quarantine the voter | The same, and its only use is a forced recovery, which loses all later writes of the other ranges |
| **Rebuild it, skip the lost range, and let the discard keep its items** | Chosen. The copy already left those rows in place |

The first script expected the last item that the voter had acknowledged, and found none: the voter had not recorded that commit,
and the reset replaced its log. The older version is its applied state.

Nothing records which voter has older rows, so the operator names it. Workflow records are not kept, because an older inbox or
outbox would repeat finished work.

## A discard after a step back

The refusal of resends first lasted until the horizon had passed the discard, about 2.5 minutes. That assumed that no earlier issue
time lies beyond the session clock. After a correction of the cluster's time that clock leads, and its lead is stored in the very record
that is discarded. A unit test then ran an increment twice. The lead cannot be recovered, so the refusal now lasts a day. That costs
unknown outcomes in failovers of that partition for the day, and still assumes that no single call is resent for longer.

## A discard during a delivery

Seed 931058235 discarded an outbox whose delivery was in flight. Its sequence numbers restart at 0, so the result deleted a later effect,
or stored a head above the tail, on which each new primary panicked. The discard's completion now makes that result remove nothing.
Cancelling the delivery instead would have needed a second path through the outbox's loads.

A stored head is always below its tail, so a corrupted record is recognized when it is read, and continues from 0. One whose tail has
since passed its head looks valid, and the effects below that head are not delivered.
