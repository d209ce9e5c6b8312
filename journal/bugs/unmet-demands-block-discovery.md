# Pending work of 256 types without a worker kept every other type from its worker

**Found by** an independent test of limits. On 48 nodes with messages of 300 types whose workers were down, calls of a type with a running worker
failed on the 14 nodes outside that worker's assignment.

**Cause.** A node discovered workers for at most 256 types, sinks and subscriptions, and a demand that no worker met kept its entry for good.

**Fix.** The limit is on the requests of each interval instead. Demands take turns by their due time, and each of a demand's first rounds adds a
second to that, so a new one goes first and an old one never starves. Each demand has a pool in a shard, so their number needs no limit of its own,
except for those of methods.

Evicting the demand with the most rounds was rejected. The evicted one returns as new with the next sweep, so all would stay in their
first round, be requested ten times a second, and evict each other before their turn.

**Test.** `TestNewDemandIsRequestedBesideManyUnmetOnes`.
