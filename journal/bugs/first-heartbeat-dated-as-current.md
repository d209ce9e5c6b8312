# A new leader dated a delayed heartbeat as current

## Symptom

An independent review of [the age of marks](rollback-after-link-cut.md) suspected it, and a unit test confirmed it: after one heartbeat that was a minute
old, a new leader let a restarted node skip the 20 s wait. A rollback could then have lost acknowledged writes. It was not shown on real processes.

## Cause

A heartbeat was dated relative to its predecessor. The first one of a term has none, and counted from its arrival.

## Fix

That heartbeat dates nothing. Later ones continue the leader's clock from its response, which bounds their age.

## Cost

If a leader inherits no observations and a node crashes before its second heartbeat of the term, the restart needs the 20 s. Heartbeats of
release 0.1.0 have no clock, and still count from their arrival.

## Test

`TestNewLeaderDatesHeartbeatByItsOwnClock` fails without the fix.
