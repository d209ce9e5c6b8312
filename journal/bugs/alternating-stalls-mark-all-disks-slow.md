# Alternating sync stalls marked all disks as slow

With all processes on one starved core, `TestDoubledClusterBecomesEven` once never settled: 653 reconfigurations, and a slow-disk warning for 5 of 8 nodes.
That run has no trace, and another on one core passed, so the cause below is only the likely one.

## Cause

A node is compared with its peers' latest heartbeats. Syncs of 150 ms are a verdict after 300 ms, and the verdict lasts for at least 30 s. If the nodes stall in turn,
each is an outlier in its turn, although they are equal. In `TestAlternatingSyncStallsMarkFewDisksSlow`, one stall of 1 s on each of 8 nodes gave all of them the weight 0,
in 54 reconfigurations. Release 0.4.0 has the same thresholds for the verdict.

## Fix

The verdict takes the usual 8 s while a peer's severe stall has ended within the last minute, because that shows that stalls pass here. The test's 8 outliers
become 1. The cost is 8 s of slow writes for a disk that fails in that minute. A peer that is still slow delays nothing.

## Other options, not measured

| Option | Cost |
|---|---|
| Require the usual 8 s while another node has a recent `disk` verdict | A second slow disk delays writes for 8 s, and not for 300 ms |
| Compare with the peers' longest syncs of the last 30 s | The first half of the nodes still gets a verdict, and the other half all primaries |

No rule can spare the first node, whose stall looks like the start of a lasting fault.
