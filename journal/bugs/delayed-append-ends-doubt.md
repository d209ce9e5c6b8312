# A delayed message ended a replica's doubt, and committed entries were lost

## Symptom

The simulator reported "committed entry lost" for seed 7750024632 with `-focus damage,rollback,upgrade,rebuild` at 2d6563a. A failover
started from entry 387 although 407 was committed, 2.3 s after the holder's last heartbeat.

## Cause

The first guess was the [short wait after a link cut](rollback-after-link-cut.md), and the second a wrong date of the holder's heartbeat.
The trace refuted both: there was no wait at all, because the rolled-back replica did not report its doubt.

The cluster was at version 1. A primary of 0.1.0 does not answer a replica in doubt, so at that version the replica took the commit index
of any APPEND for the index that ends its doubt. A duplicate of an APPEND from before the rollback, which ended at entry 223, reached the
new process. Its log had that entry, so the doubt ended although the primary was dead.

## Fix

The substitute is deleted. Only an answer that repeats the process's token, or an entry of a later term, ends a doubt. With this change
alone, the seed passes on 2d6563a. Keeping the substitute only for primaries of 0.1.0 was rejected, because their messages can be as old.

## Cost

During an upgrade from 0.1.0, a replica stays in doubt while its primary runs that release. Its node is then ready only after 20 s, and
a failover that needs it waits for a silent voter.

## Test

`TestDelayedAppendDoesNotEndDoubt` is the seed's schedule. It loses a committed entry without the fix. Its first version passed
without the fix, because it also restarted the lagging voter, whose own doubt then caused the wait.
