# A second `cluster init` beside silent nodes creates an empty cluster

A review of the assumptions listed it. It is open.

**Why no rule closes it.** Take a cluster whose manager members and some nodes have lost their disks, while all other nodes are silent. Every running process then has the disk, the flags and the messages that it had at the first installation. A rule that refuses this `cluster init` refuses the first one too. Only an input from outside those machines differs, and `--cluster-id` is that input.

**Tried.** A mandatory `--cluster-id` does not help if it is set before the first `cluster init`, because both runs then have it. Requiring it at the second start fails for the same reason as above: an emptied member does not know that it has started before. `cluster init` now tells the operator to add the flag.

**Test.** `TestInitCreatesNoSecondClusterWithoutClusterID`, expected to fail.
