# An interrupted finalization took effect in the middle of a rollback

**Found by** an independent test of upgrades. The leader died just after it had stored the new version. The status said "not finalized", and the operator rolled back.
The member then returned, and raised the remaining nodes, which disconnected from the others.

**Cause.** The leader's own directory was the commit point, and [every message spreads the version](../cluster-version.md).

**Fix.** The leader first commits the version in the manager's log, and each member raises its directory when it applies that command. A later leader either has the
command, and its status shows the version, or has replaced it for good. The field exists in every release, and nothing else uses the new formats before the commit.

A separate record of the intent, which the next leader would complete, would need a field that earlier releases refuse.

**Cost.** One more Raft round in a finalization.

**Test.** `TestFinalizationThatNextLeaderLacksNeverTakesEffect`. The script that showed the bug waits for version 5, so it ran with that number changed to 6.

## A remaining window

An independent test of this fix found a window of up to 2.5 s. A new leader kept the call until it had heard from every running node, and answered the status meanwhile. The call now fails at once with `unavailable`,
which the client repeats while it runs. The test found a second window: a status that was made between the proposal and its commit was sent after that commit, with the old version. It now fails with `unavailable` too.
`TestFinalizationDoesNotFollowStatusWithOldVersion` has both cases.

An unrelated change shifted the simulator's random numbers, and that test then found a third window, in 4 of 101 seeds. A member attempted the call only at the end of its batch of events, but answered a later status of the same batch at once.
It now attempts the waiting calls before it makes a status. All 101 seeds pass.

## A call in a paused node

A third independent test paused the node that had the call, interrupted the command, read the status and began the rollback. The node resumed and forwarded the call. Five of six servers then refused to start.

The command now reads a token from a status and sends it with its call, which has no effect unless that leader has issued the token in the last 3 s. The operator waits 5 s before the status that permits a rollback.
A status also fails with `unavailable` while a finalization is proposed. A call without a token, as from an earlier command or a script, is not protected. `TestFinalizationNeedsRecentToken` checks it.

**The first fix was worse.** Each status replaced the token, so that the operator needed no wait. An independent test then ran 12 dashboards and a round trip of 150 ms, and the command never succeeded.
It also finalized while a status waited for a commit.
