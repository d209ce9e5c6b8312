# A manager rebuild never created the rest of a restored table with splits

**Found by** an independent test of rebuilds, which erased the manager 20 ms after a restore had created its table. The rebuild and the repeated restore waited for ever.

**Cause.** The store list named only incomplete tables without splits, because an empty replica of a child would be a vote without its parent's data. A restore creates its table with the backup's leaves.

**Fix.** From cluster version 6 on, the list has the shape of an incomplete table that is being restored. No partition of it can split, so all its leaves start empty, as roots do.
The rebuild records the splits that no replica proves, and creates the leaves without a replica. It also creates the missing initial members of the others.

**Limit.** A table that a caller of the API creates with `leaf_indexes`, outside a restore, is not completed. It has no data yet: drop it with `--force`.

**Test.** `TestRebuildCompletesCreationOfRestoredTableWithSplits`.
