# An outdated `ABSENT` kept a split partition on a node

**Found by** the simulator's check that parents are deleted, in about 1 of 1,000 seeds with `-focus split`.

**Cause.** A node had answered `ABSENT` before it became a voter, and that answer arrived after the split. The manager removed the node from the parent's replicas. The files, and the bytes of purged items in them, stayed until the next inventory, for up to 15 minutes.

**Fix.** A response removes the replica only if it names that replica, or answers the command for its deletion.
