# A primary without a quorum was never replaced while one of its links lost packets

**Found by** an independent test of overload control, before the release.

With five replicas, a primary was cut off from three voters, and its link to the fourth lost 3% of the packets. Its partitions served nothing for the 50 s of the run, and the status was healthy. That breaks the promise of 30 s.

**Cause.** A primary [withheld its stall report](../overload-signals.md) while the link to any one voter was congested. The fallback, a lower weight, moves a primary only through a quorum that it reaches.

**Fix.** It withholds the report only while the links to most voters deliver and are congested, so a primary without a quorum always reports. The longest gap between writes was then 2.9 s. `TestCongestedMinorityExplainsNoStall` shows it.
The overloads of the journal's first table were not measured again; a primary with one congested link and one in a retransmission timeout can now be replaced.
