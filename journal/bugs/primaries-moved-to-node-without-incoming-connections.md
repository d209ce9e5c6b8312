# Primaries moved to a node that accepted no connection

**Found by** an independent test that followed the manual, on real processes.

**Symptom.** A node restarted behind a firewall that allowed only outgoing connections. It took its share of the primaries, 12 to 22 of 64 keys stayed
unavailable, and the status and its `/readyz` were clean.

**Cause.** Heartbeats and replication use connections that the node opens itself, and it checks its advertised address only from its own machine.

**Fix.** Each watcher dials its subjects. After 3 failures at both watchers the node is [cut off](../working-voters.md): it loses its primaries, gets no replica,
fails `/readyz` and is named in the status.

**Cost.** Two TCP connections to each node every 5 s, without a handshake. The node can still hold primaries for the seconds that the three dials take.

**Tests.** `TestNodeThatRefusesConnectionsLosesItsPrimaries`, `TestWatcherReportsRepeatedDialFailures`, and the simulator's `-impairments`.
