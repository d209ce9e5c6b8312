# The tail at full size

## Questions

1. On 50 machines, before any change: which calls make up the slowest 1%, and what do the weights and the primaries do while the hosts' interference moves? One machine has only emulated pauses, whose pattern is a guess.
2. On one quiet machine with 600 nodes and the brief's counts: have this release's changes of the manager, which ran on at most 120 nodes, slowed a rack's failover, a restart or a repair?
3. On 50 machines, with the changed client and balancer: does every phase of the script pass, so that the large run is not spent on a mistake?
4. On 500 machines: does the brief's fleet fail no call through a rack's loss with the leader, an upgrade, a healed split and a repair? Each client then has 500 connections, and the slowest of 500 hosts decides whether a call fails.
5. On 50 machines, with the fixes that followed: does every phase fail no call in one run of one build, and do calls still fail after a heal?

**No answer was wrong, the ledger was exact, and every preloaded item was read back. The goals of no failed call, of a p99 within five times the median and of a primary within 1 s are missed at full size.**

## The runs on 500 machines

496 nodes of 2 cores in 12 racks of 41 or 42 had 40,176 partitions, 2.0 million workflows, 9.9 million shipments (0.2 to 0.4 GB a node) and 687,000 ops/s with a timeout of 5 s. The managers and the collector had 4 cores each.
Each node shares its machine with a generator, and with a tunnel that carries its packets. Processors differ by up to a factor of 2. The hosts stole 17 to 21% of the CPU time on average, over 30% from 54 to 83 machines, and 68% from the worst.
Run A is `92bf0eb0`. Run B is `f10591be`, on the same machines 25 minutes later. Each figure is one run. Every machine sent each other one a datagram every 20 s, because this network delays the first packet after half a minute of silence.

CPU shares are the means of the first 90% of the machines. *Sending* is the node's time in the kernel plus the tunnel, and *disk* is idle time with a disk request in flight. The rest is the generator.

| Phase | Measured | Limit, and how it was counted | Half; 90%; last | Computing; sending; disk; stolen; idle | Why the last were last |
|---|---|---|---|---|---|
| Echo program, 20 s | p50 5.2 ms, p99 549; 108,673 of 13.6 million failed | | Machines by delay: 5; 13; 4,456 ms | 0; 26; 0; 15; 48% | Slower machines: 47% stolen. It cannot move work |
| Steady, A, 180 s | Read 21.6 ms, write 25.0; slowest 1% over 169 and 176; **443 of 124 million failed** | 10.4 ms: two exchanges of the echo program. A write adds a sync of 2.5 | Machines by delay: 36; 55; 149 ms | 7; 44; 4; 16; 20% | Slower machines: 31% stolen |
| Steady, B, 120 s | 25.7 and 29.3 ms; 231 and 240; **108 of 82 million failed** | The same | 42; 67; 208 ms | 7; 44; 4; 18; 19% | Slower machines: 36% stolen |
| Preload, A; B | 44 s; 49 s | 5 s: 0.2 GB at the tunnel's 39 MB/s | 19; 26; 44 s | 15; 44; 4; 12; 15% | Slower machines: 39% stolen |
| A rack with the leader, A: 3,443 primaries | **1.42 s**; no call failed; 99.76% of the affected calls within 2 s | 0.5 s: the verdict at 0.41, three exchanges and two commits | Under 1.03; 1.15; 1.42 s | 7; 45; 3; 17; 19% | Waiting for others: a quorum needs both remaining voters, and the slowest tenth had a mean request of 73 ms |
| The same, B: 3,750 primaries | **20 to 46 still lacked one after 8 s; 1,866 calls failed** | The same | Under 1.08; 1.3 s; not observed | 6; 42; 3; 17; 23% | [A starved voter](#a-starved-voter-beside-a-dead-one) |
| A rack alone, B | **1.47 s**; no affected call failed; 99.70% within 2 s | The same | Affected calls: 0.32; 0.82; 3.6 s | | As in A |
| 60/40 split, A | **The ledger of 30,000 workflows is exact.** Primaries 3.1 s after the heal; **26,684 calls of the next 5 s failed, and 910 of the following 5** | 0.3 s for the primaries, as in a failover without its verdict | | 6; 42; 3; 17; 16% | More work: the 1.8 million calls of the outage's last 5 s wait for machines with a fifth of their time to spare |
| Upgrade, A | 181 s; **4,171 of 125 million failed** | 21 s: 21 batches of 1 s | 73; 140; 181 s | 7; 44; 4; 19; 18% | Waiting for others: a node's start took about 3 s, a batch waits for its slowest, and the last batches had 10, 4 and 1 nodes |
| Repair of a rack and a further node, B: 12,249 partitions | 208 s; p99 1.2 times the usual; **28,714 of 158 million failed** | 1 s for 33 MB a node | 126; 227; 232 s since the phase began | 7; 44; 3; 21; 16% | Waiting for the manager's pacing: 60 copies a second throughout, which is its lowest rate of one for 8 nodes |
| Reading every preloaded item, B | 34 s; all 9.92 million shipments are complete | | | | |

No history had a violation, in 4.5 million recorded operations. A call took the nodes 184 µs and 4.1 packets, and the manager leader used 0.3 cores, or 0.6 in the upgrade and the repair.
The overload and the target's 1.4 million ops/s did not run, because calls failed at this rate.

| Without a fault | [`e293cfdc`](where-the-time-goes-at-scale.md), with twice the load and the cores | A | B |
|---|--:|--:|--:|
| Failed calls in a million | 1,290 | 3.6 | 1.3 |
| p99 over the median, for writes | 31 | 7.1 | 8.2 |
| Moves of primaries in 5 minutes, for each partition | 0.31 | 0.38 | 0.55 |
| Running nodes declared dead in 5 minutes | 19 | 7 | 18 |

The machines and the load of the first column differ, so it does not isolate the changes. **Primaries move more often than before:** a slow node is now emptied, and which nodes are slow changes every minute or so.

## What stands in the way

| CPU time stolen, run A | Machines | Requests/s to the node | A request in the node, mean ms | Its generator's p50 / p99, ms |
|---|--:|--:|--:|---|
| Under 10% | 110 | 1,608 | 11 | 19 / 134 |
| 10 to 20% | 271 | 1,526 | 16 | 23 / 154 |
| 20 to 30% | 61 | 1,209 | 21 | 25 / 183 |
| 30 to 40% | 27 | 774 | 29 | 30 / 253 |
| Over 40% | 27 | 249 | 38 | 37 / 321 |

- **The clients' own machines.** All 443 failures of A's steady load were in two generators. One had lost 54 to 76% of its time then. The samples of the other, which are 4 s apart, show no cause. Of B's 108, 97 were in one generator and named one node,
  and 3,885 of the upgrade's 4,171 were in one generator that had lost 70%. No server can help a starved client.
- **The machines are 80% busy, and six sevenths of Keelson's share of that is sending.** A host that steals a further quarter saturates a machine within seconds. Its primaries leave 5 to 20 s later, and then load the rest of its cell by up to 1.8 times.
  Even the best generator had a p99 of 122 ms, so the tail is the servers' too. Only fewer packets would give room, and [the attempts at that](packets.md) gained little.
- **Hosts starve several machines of one cell at once.** A partition whose two fast voters are gone has no fast quorum. The repair's printed errors and its slow reconfigurations named two such cells.
- **A refusal costs such a machine as much as a read.** One saturated node shed 64,000 requests in 10 s, three times its offered load, because each of 496 clients resends.
- **A failover takes three exchanges with both remaining voters.** The verdict came at 0.41 s and 95% of the primaries by 1.15 s. The rest wait for the slowest of 450 machines, whose mean request takes 170 ms.

## A starved voter beside a dead one

In B, the rack's partitions without a primary fell to 7 after 2.3 s, and rose again to 46. In the repair, the list of operations showed why: up to 32 reconfigurations at a time had the reason "stalled primary" and took seconds.
A healthy primary stalled because its only other voter was starved. The manager replaced it, and then moved the primary back, and both steps needed that voter.
[The fix](bugs/slow-voter-repeats-failovers.md) has not run at this size.

## The runs on 50 machines

50 nodes of 2 cores in 10 racks had the same load and counts for each node.

| | `50ae97f7`, before any change | `38fea0f7`: the first new balancer | `d17312b3`: with the fixes from the large runs |
|---|---|---|---|
| CPU time stolen in the steady load | 8% | 12% | 13% |
| Steady, 120 to 150 s: failed calls; write p50, p99 | 0; 13.0, 69 ms | 0; 15.0, 70 ms | 0; 15.6, 91 ms |
| Moves of primaries in it | 339 | **2,013** | 677 |
| Echo program: p50, p99 | 2.3, 46 ms | | 2.8, 23 ms |
| A rack with the leader: primaries after; failed calls | 0.57 s; 0 | 0.68, 0.71, 0.88, 0.76, 0.66 s; 0 | 0.55 s; 0 |
| Split: failed calls in the 10 s after the heal | 510 | | 3, with [a limit that is since deleted](bugs/resume-limit-refused-slow-calls.md) |
| Upgrade; repair of a rack; failed calls | | 73 s; 19 s; 0 | 67 s; 19 s; 0 |
| Twice the load: failed calls; write p99; calls over 2 s | 0; 291 ms; 91 | | 0; 127 ms; 0 |

The hosts differ between these runs, so **they show no gain in the usual p99.**

- **Wrong guess: a host steals in long pauses.** A real-time thread on a machine that lost 45% woke over 5 ms late 138 times in 30 s, over 20 ms twice, and at most 34 ms. Such a machine is slow, not paused.
  The earlier reproduction with pauses of up to 220 ms had therefore tuned the verdict to the wrong signal. Nodes with 2 to 4 times the median request time kept or gained primaries.
- **The first new balancer ratcheted.** It emptied slow nodes within 20 s, but their peers then became the slowest and were emptied too. In 8 minutes 25 of the 50 nodes had a reduced weight, and one had 248 primaries against a mean of 80.
  The runs on 500 machines have the bound on that. At most a fifth of A's nodes had a reduced weight.
- In those failovers the new leader took over after 0.25 to 0.32 s, and gave its verdicts at 0.35 to 0.46. The last partitions waited 100 to 170 ms for a seal, and as long for the promotion.

## 600 nodes on one machine

`scale local --workflows 2000000 --rate 12000` ran once with `bcea9ab6` and once with e52fa8eb, on 32 cores. A rack had primaries after 0.66 s against 0.79, and with the leader after 0.99 s against 0.93.
Neither finished the rolling restart within that scenario's 117 s, so the repair did not run. The machine was saturated, and e52fa8eb filled its 32 GB of tmpfs.

## Mistakes

- **The second run on 500 machines started nine minutes late, which cost 160 core-hours and its split and upgrade.** One command stopped the old servers and started the new ones on each machine, but reached the machines minutes apart.
  The new managers met old nodes, and rightly refused to create a cluster. The wait for the first report did not look for an error. Stop everything first, and watch the start.
- A's repair was cancelled in favor of B. So no build ran every phase.
- The report had no measure of a rack's own failovers, which is why the earlier run could not observe the last. It now counts the partitions whose primary was on a victim, which showed the rise from 7 to 46.

The runs took 888 core-hours: 63 on 50 machines, 8 on one, and 817 on 500, of which 150 were the start.
