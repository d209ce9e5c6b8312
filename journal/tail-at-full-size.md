# The tail at full size

## Questions

1. On 50 machines, before any change: which calls make up the slowest 1%, and what do the weights and the primaries do while the hosts' interference moves? One machine has only emulated pauses, whose pattern is a guess.
2. On one quiet machine with 600 nodes and the brief's counts: have this release's changes of the manager, which ran on at most 120 nodes, slowed a rack's failover, a restart or a repair?
3. On 50 machines, with the changed client and balancer: does every phase of the script pass, so that the large run is not spent on a mistake?
4. On 500 machines: does the brief's fleet fail no call through a rack's loss with the leader, an upgrade, a healed split and a repair? Each client then has 500 connections, and the slowest of 500 hosts decides whether a call fails.
