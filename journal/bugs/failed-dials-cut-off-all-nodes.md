# Failed dials could cut off all nodes at once

**Found by** an independent test of the manager, before the release of the link reports.

**How it showed.** 6 s into an outage of the name server, all 6 nodes failed `/readyz`, although their connections worked.

**Cause.** Each watcher's dial failed, and accused its subject. Nothing bounded the share of such verdicts, so a full connection tracking table
or a firewall for new connections would do the same.

**Fix.** A name server that does not answer accuses no node. The manager also ignores all refusals while more than half of the reachable nodes have one.

**Test.** `TestFailureOfMostDialsCutsOffNoNode`.

**Cost.** While most nodes refuse connections, the status names none. The reports arrive up to 5 s apart, so up to half of the nodes can have the verdict for that long.
