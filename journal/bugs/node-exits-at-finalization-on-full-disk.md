# A node without free space exited at a finalization or a manager rebuild

**Found by** an independent test of the operator's commands on 2d6563a. Two of three nodes exited, and no key was readable.

**Cause.** Both commands change `identity.json`, which was replaced through a temporary file. `incarnations` had the same mistake at each start.

**Fix.** Without space, these files are overwritten in place. Each has one block and a checksum, the two identity files are written one after the
other, and the loss of `incarnations` costs no data. Freeing a ballast file first was rejected, because a waiting flush can take that space.

That uncovered a second exit. The conversion then closed an empty Pebble store, and Pebble's `Close` failed to write the end of its unused
log. Those files are about to be deleted, so that error no longer counts.

A file system that copies on write can refuse the overwrite too. The node then [waits for space](node-exits-on-full-btrfs.md).

**Test.** `TestFinalizationStopsNoNodeWithoutSpace`.
