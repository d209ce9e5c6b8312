# A leader behind a path MTU black hole blocked failovers

**Found by** an independent test of the core under network faults.

**How it showed.** The links between the manager leader and five nodes dropped packets above 1,500 bytes, and one node was killed. After 45 s,
14 to 62 of 1,024 partitions had no primary. With all packets dropped on those links, the failover took 0.6 s.

**Cause.** A batch of commands or responses blocked its connection until `TCP_USER_TIMEOUT`. The next connection carried a small heartbeat and its
answer, which counted as a working link. So no node asked for a proxy, the leader kept its leadership, and the next batch was lost too.

**Fix.** For 10 s after a disconnect, the node pads its direct heartbeats and the leader its direct responses with 9 KiB. Each end does so by itself, because
only the sender of the lost packets is sure to see a disconnect. A lost padded message causes the next disconnect, so the link counts as cut until it carries
full packets again. A manager with one member pads nothing: it has no proxy, and small messages are better than none.

| Option | Verdict |
|---|---|
| Stay on the proxy for a time after a disconnect | Every restart of a leader or node would move traffic to the members' links, and the node may not see the leader's timeouts |
| Transfer the leadership after many timeouts | It does not help a single node, and an overloaded network would move the leadership |
| Always pad | 18 KiB a second for each node of a healthy cluster |

An independent test of that fix found the cost far higher than expected, because a registering node sends a heartbeat every 100 ms. With 700 kbit/s for 20 nodes, a restart of all
nodes took 17.5 s instead of 1.5 s, and a cut of 3 s caused false deaths. A connection delivers in order, so one padded message proves as much as all: the node now pads until
the first direct answer, and the leader only that answer (`TestPaddingEndsOnceLinkHasCarriedIt`).

**Cost.** At least 18 KiB for each broken connection. In that restart, a second independent test measured about 50 kB more for each node, and 5.1 to 5.3 s against 1.7 s with 0.3.0,
which is just above that test's limit of 5 s. Earlier releases ignore the field. A black hole between two nodes is not detected this way.

**Result.** In the same test on real processes, all keys accept writes 3.1 s after the kill (one run).

**Test.** `TestLeaderReachesNodeBehindMTUBlackHole`, for each direction.
