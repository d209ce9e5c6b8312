# A backup slowed to 1 MB/s on starved nodes that kept restarting

**Found by** the promise check on a loaded machine: in `LifecycleWithStorage`, a backup of 245 MB [took over 4 minutes](../promise-check-features.md#runs-before-the-last-fixes).

**Cause.** Backups share the pacer of copies, which pauses for 2 s after each chunk in the first minute of an overload. Each restart, and each gap between shed requests, starts that minute again.
The pause makes a copy's receiver choose another source. A backup has only the primary, so it just waited. The pacer alone reproduces the rate; the run itself was not traced.

**Fix.** Backups, verifications and restores take no such pause. They still fall to the lowest rate, 8 MiB/s a node.

**Cost.** Up to that rate continues in the first minute of an overload, as it did after that minute. The effect on the goodput was not measured.

**Test.** `TestBackupOnSheddingNodeKeepsMinimumRate`.
