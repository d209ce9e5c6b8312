# A second rebuild forgot the disk that a node had left

**Found by** a reading of [an earlier fix](recovery-overlooks-silent-node.md), and shown on the manager with simulated nodes.

**How it showed.** After a manager rebuild, the only survivor of a partition started on another disk, and a second rebuild followed. The plan of a
forced recovery did not name that node, so `cluster recover --allow-empty` would have restarted the partition empty without it in `--lost`.

**Cause.** The store list keeps a former store only while a partition's record names it, and a partition whose configuration is unknown names none.
Only the node's record in the manager had the store, and the second rebuild lost that.

**Fix.** While any configuration is unknown, each former store that may return is among the list's missing stores. The list that adds the new store has it.

**Cost.** One entry in the list for each such store. No rebuild waits for it.

**Test.** `TestRecoveryPlanOfNewLeaderNamesEveryPossibleHolder/on_another_disk_before_a_further_rebuild`.
