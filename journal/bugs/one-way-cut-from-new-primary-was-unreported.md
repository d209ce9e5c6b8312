# A one-way cut from a new primary left its partition healthy in the status

**Found by** two simulator seeds with `-impairments`, 91001099277 and 91001104037. A node became a voter and the primary, and its messages to another voter were dropped. The status called the partition healthy for the 45 s that were observed, and nothing was repaired.

**Cause.** A node monitored the voters of its replicas' configurations. The cut voter never got the new one, so it did not monitor the primary. The primary still received that node's bytes.

**Fix.** A secondary also monitors the primary that its routing names, if that lists it as a voter. No message has changed.

**Cost.** One lookup of a route for each secondary, with each probe of the quorums. It is not timed.

**Test.** `TestVoterReportsCutFromPrimaryOfUnknownConfiguration`. Both seeds pass.
