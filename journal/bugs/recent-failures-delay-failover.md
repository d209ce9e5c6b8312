# A healthy partition with recent failures had no primary for over 100 s

## Symptom

An independent test of the failover changes kept 10,000 partitions failing behind a cut link. Another partition recovered from a cut of 12 s, and
its primary crashed 3 s later. It got no new one within 100 s.

## Cause

The [failure rank](failing-attempts-delay-failover.md) counted the failures of the last 30 s, including those before a success. The failover joined
the end of the slowest queue.

## Fix

A finalization resets the rank. The delay between replacements of a stalled primary still uses the longer memory. Promotions across a cut link
[no longer build that queue](cut-link-fills-window.md) either.

## Cost

A partition that alternates between stalls and successful promotions gets a larger part of the window.

## Test

`TestFinalizationResetsFailureRank` fails without the fix.
