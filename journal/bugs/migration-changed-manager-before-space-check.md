# `keelson-migrate` converted a manager's directory before it found a node's disk too small

**Found by** an independent test of upgrades, with the manual's command. Afterwards neither release could start on that machine.

**Cause.** The command checked and converted one argument after the other.

**Fix.** It locks and checks all directories first: the owner, the lock and the space. If one fails, it changes none. Each store is still compared with the free space alone,
because its old files are deleted before the next one is copied.

**Tests.** `TestFullDiskIsRefusedBeforeAnyChange` also names a manager's directory. `TestBadArgumentsAreRefused` required that a valid directory is converted beside an invalid one, and now requires that it is unchanged.
