# A voter that was cut off from its peers counted as healthy

**Found by** an independent test of placement, on real processes.

**Symptom.** One of 6 nodes reached the manager but no other node. After 4.5 times `--replace-delay`, 6 of 12 partitions were "healthy" with a voter that had
received no write, and the status had no warning. Beside a single cut link, `node upgrade` restarted the third voter, and up to 5 of 20 partitions took no write
until it was back.

**Cause.** Health, repairs, drains and the upgrade's plan used only the manager's own link to a node.

**Fix.** Nodes report silent peers, and one predicate in `view/working.go` serves all these decisions ([design](../working-voters.md)).

**Cost.** One probe for each link that has been idle for 5 s. An upgrade now waits beside a cut link, and a node that is cut off fails `/readyz`.

**Tests.** `TestCutOffNodeIsReportedAndReplaced`, `TestCutLinkBetweenSecondariesProtectsPrimary`, `TestReplacementOfDisconnectedVoterSurvivesLeaderChange`,
`TestCutLinkIsReportedUntilPeerAnswers`, and the simulator's `-impairments`.
