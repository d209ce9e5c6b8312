# `workflow list --stuck` missed dead letters from before cluster version 3

A reading of the documents against the promises found it; it was recorded as a limit.

**Cause.** The list used a flag in the listing entry, which only version 3 writes. An older entry looks like that of a workflow without
dead letters.

**Fix.** The list reads each workflow's control record. A migration of the entries would have kept it cheaper, but needs a marker in every
partition and a read at each failover, and the list would be wrong until it ends.

**Cost.** One point read for each workflow, for this command only. A page passes 1,000 workflows instead of 10,000.

**Test.** `TestDeadLettersOfVersion2AreListed` fails without the fix.
