# Choosing the source and the primary of a promotion

## Problem

The manager chose the best source, and then the best primary for it. Two cases had no primary for minutes:

- A reaches only the manager and has one unacknowledged entry. B has restarted, so only A's log was verified, and after the wait
  "the longest log" was still A's. Failures changed the primary, never the source.
- Seed 6081875: the best log began after the end of the only voter that had its applied data. Another log would have done.

## Options

| Option | Verdict |
|---|---|
| Prefer a source that has any primary | Cures the seed, and not the cut |
| Blame the source for every failure | A primary that is cut off would then cost the longest log, which after a rollback holds acknowledged writes |
| Rank pairs by their count of failures | The pairs that failed while no quorum existed would rank last long after it has returned |
| **Rank pairs by their latest failure** | Chosen. Every pair is tried before one is repeated. A source ranks last once two other primaries have failed with it |

A pair's first timeout is at most 2 s. With the partition's own doubling, which reaches 8 s during any long outage, three wrong pairs
and their backoffs would use up the 30 s. A timeout also ends with the wait that permits a shorter log.

## What the simulator found

7 of the first 2,000 seeds of `simulate -outages` still missed the 30 s. The manager promoted 2 ms after it had a quorum, and the
cut-off node, which has nothing else to sync, is often in that quorum. The only pair that could work needed the third response, and so was not
among the candidates. An unverified or repeated promotion now waits for every reachable voter, for 100 ms that double with each failure.
The first 5,000 seeds then had no violation.

## A rebuilding voter and a lagging one

If the lagging voter's log ends before the longest one starts, it now [prefetches](replicas-in-doubt.md#prefetch) from any voter that
bridges the distance, and is promoted afterwards. If no running voter does, the entries in between exist only on machines that are down.
No choice cures that. Keeping the log for the slowest voter without a limit would, at the price of a full disk whenever a node is down for long,
so the guarantees still name this case.
