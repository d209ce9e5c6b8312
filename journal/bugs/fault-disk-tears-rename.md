# The tests' fault file system could lose the target of a rename

**Found by** an independent test of WAL recovery, as one quarantine in 77 power losses that were aimed at the copy of the last segment.

**Cause.** The file system logged a rename over an existing file as two changes, and a power loss could keep the removal of the target without the rename. POSIX makes the
replacement atomic, and every atomic file update of the product relies on that. The test that found it wrote the fix, and saw no quarantine in three further runs.

**Fix.** One undo entry for both.

**Test.** `TestPowerLossKeepsTargetOfRename`.
