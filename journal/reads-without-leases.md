# Reads are confirmed by a quorum, not by a lease

## Problem

Three of four operations are reads. A primary that answers from its own data can be stale, because it may have been
replaced without knowing. Either it asks a quorum before each answer, or it holds a lease. A lease is safe only while
clocks run at the same rate, and a paused virtual machine breaks that.

## Both were built

Commit `ccd62f3` has lease reads behind `EXPERIMENT_LEASE`; the next commit removes them. A completed confirmation round
gave a lease of 90% of 500 ms from the round's start, renewed in the background after half of it. A secondary held back
its answer to a Seal until 500 ms after its last confirmation, and after a restart.

Three alternating runs on a quiet 32-core machine, 3 nodes × 4 cores, `kv` with 2,048 operations in flight:

| | Quorum | Lease |
|---|---|---|
| One client, read p50, ms | 0.321, 0.285, 0.291 | 0.163, 0.155, 0.152 |
| `kv`, thousand ops/s | 465, 607, 607 | 665, 696, 732 |
| Server CPU an operation, µs | 18.8, 15.1, 15.1 | 13.6, 13.8, 13.1 |
| Read p99, ms | 14.8, 7.9, 8.8 | 8.2, 5.1, 4.9 |
| Write p99, ms | 18.7, 14.5, 14.0 | 25.7, 28.7, 24.2 |
| Write stall after SIGKILL, ms | 101, 80, 101 | 82, 85, 99 |

A lease halves the latency of a lone read and gains about 15% of throughput. The last row does not show its cost: that
scenario only writes, so no lease had been granted. With reads, the code makes a Seal wait for 250 to 500 ms, which was not
measured. Leases were not measured on `tracking`, where a confirmation is rarely shared and they would gain more.

Quorum confirmation stays, because no guarantee may depend on a clock.

## What makes the confirmation cheap

- The primary reads first and holds the answer, so the read and the round overlap with those of other requests.
- A round touches no disk, and it uses the connection that large entries avoid.
- It goes only to the members that completed the previous round.
- **The hedge delay was a wrong guess.** It began as a fixed 4 ms. On real machines with a 2 to 4 ms round trip nearly
  every read hedged under load, which raised the load: 8.7 packets an operation where the protocol needs 5.4. It is now
  four times the node's mean round time. The commit notice after a last write moved from 100 to 500 ms in the same change,
  so the two gains were not measured apart.
