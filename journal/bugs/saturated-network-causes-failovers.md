# Overload: three earlier observations, tried again

The benchmarks had left three open observations (overload.md, overload-collapse.md, scale-rehearsal.md). Each was tried on real processes, on six cores
of a machine that also ran other work. One showed, and is fixed in [saturated links](../saturated-links.md). These clusters are smaller than the original ones, so the others are not refuted.

## Healthy nodes are declared dead

| Saturation | Set-up | Wrong verdicts |
|---|---|---|
| Processors | The overloads of the next section | 0 in 8 |
| Processors, in a repair | 50 nodes, 5,000 nearly empty partitions, 10,000 ops/s; a rack of 10 is killed, and 3,000 replicas are copied | 0 in one run, and no failed call |
| Packets | 10 nodes and the generator share a loopback device with `tbf rate 60mbit burst 128kb latency 200ms`; `tracking` at 500 ops/s, 15,000 for 8 s, and 500 again; timeout 5 s | 19 and 11 |

**Cause.** A probe has 100 ms, and the full queue makes a round trip take about 400. No process lags, so nothing extends the probe until eight nodes have
answered late. No answer was wrong, and every partition had a primary afterwards. Calls failed for 11 to 13 s after the overload.

**Attempt.** With probes of 500 ms, two such overloads had no wrong verdict. Clients gained almost nothing: 104,000 and 113,000 calls failed, against 107,000 and
116,000, and they failed for 11 to 12 s afterwards. So the guess that the verdicts prolong the overload was wrong; nothing sheds load for a delay in the
network, with or without them. The change would add 400 ms to each failover from a silent machine, of a promised second, and a longer queue would defeat it
too. It was not kept.

**Test.** `TestNodeBehindSaturatedLinkIsNotDeclaredDead` was expected to fail. For its first 400 ms the
detector has exactly the inputs for which `TestVerdictTime` requires a verdict after 100 ms, so a fix needs other evidence than the node's silence.

## An overload outlasts its cause with little memory

Three nodes on three cores, `tracking` from 64 clients at 3,000 ops/s, 120,000 for 8 s, and 3,000 again.

| `--memory` | Shipments | Timeout | Overloads | Last failed call after the overload |
|---|---|---|---|---|
| 2 GiB | 40,000 | 1 s | 3 | within 2 s |
| 100 MiB | 100,000 | 1 s | 3 | within 2 s |
| 64 MiB | 350,000 | 5 s | 2 | within 4 s |

It did not show. Both small sizes are below the manual's minimum, as were the original runs, and the nodes exceeded them: their peaks were 116 and 90 MiB.

## Calls fail after a split heals

Two racks of five and half of the eight clients were cut off for 15 s, under an open loop of gets and puts with a timeout of 5 s. One run each.

| Nodes, partitions | ops/s | Failed calls that started after the heal | Longest of them |
|---|---|---|---|
| 20, 1,000 | 3,000 | 0 | 0.8 s |
| 50, 5,000 | 10,000 | 0 | at most 3.2 s |

It did not show. The original machines were near their limit of packets, and five seconds of waiting calls arrived at the heal. That fits the failures after
the saturated link above, but it is an inference.
