# A workflow answered no call for over 30 s behind a backlog of messages

The promise check on busy nodes saw it twice, on 4 cores instead of 6 (promise-check.md). The partition had its primary after a wait of 20 s. The
workflow then ran 525 and 287 messages that had queued meanwhile.

The 30 s are promised for the primary, and were met. A workflow is promised to run one step at a time, oldest work first, so a call sees each
message that was acknowledged before it. With 10,000 messages and handlers of any duration, no bound on its latency is possible.

| Considered | Why not |
|---|---|
| The call overtakes the messages | A query after an acknowledged `Send` would miss it: a wrong answer. |
| It overtakes only those of other workflows | A caller can see such a message stored, in a description, before it calls. |
| Slow the transfers after a failover | It only delays messages, and a backlog of `Send`s has the same effect. |
| Accept transfers only while the inbox has fewer than about 32 messages | The inbox then stays at that length until the outboxes are empty. The check's calls time out after at most 5 s, and its busy nodes ran as few as 1 to 5 steps a second, so they would still fail. A held transfer occupies a budget that other receivers share, and a refused one makes all senders poll. |

One wait was avoidable: those messages also queued for a budget behind other workflows' messages. message-budget-deadlock.md removes it, so a call now
waits only for its own workflow. `TestCallFollowsEarlierMessages` has the order. The busy test was not repeated on 4 cores.

`TestCallBehindMessageBacklogEndsWithin30Seconds` reproduces the wait at unit level with 525 handlers of 60 ms, and is expected to fail. Their durations
alone exceed 30 s, so it can pass only if the promise of order changes.
