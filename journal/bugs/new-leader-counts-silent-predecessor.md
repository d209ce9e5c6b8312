# `manager remove` took the quorum just after the leader had gone silent

**Found by** an independent test of [the fix of a wrong refusal](new-leader-refuses-member-removal.md), in 4 of 4 runs. Within 1 s after the leader was paused,
its successor removed the third member, and the manager stopped until the first returned.

**Cause.** The last message of the former leader still counted as contact.

**Fix.** In its first second, a leader counts only contact from its own term. It has no further cost.

**Test.** `TestRemovalCountsNoContactFromEarlierTerm` fails without the fix.
