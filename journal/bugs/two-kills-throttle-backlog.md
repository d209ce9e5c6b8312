# Two kills of a worker limited a backlog to 64 steps at a time until its end

**Found by** an independent test of workers, on real processes.

**Symptom.** Of 4,800 messages of 10 s, 832 had committed 135 s after the second kill, on an idle worker. After one kill, all had after 13 s.

**Cause.** Each step kept its limit of 64 until its own result, however long the worker had survived.

**Fix.** A message or a timer that has waited for 30 s at that limit gets a *waiver*: one attempt without a limit. All now commit after 43 s. Only the node changes, so it applies to every SDK and release.

The backlog may contain a message that ends its worker. Three rules keep its cost:

- A loss with a waiver returns the step to the limit of 64, without a second waiver. Otherwise thousands would run one at a time.
- The same holds for a step that is lost 25 s or more after it was sent, because it may have run beside the waivers of another shard.
- That loss replaces one of the five that park a workflow, so the number of exits stays.

| Alternative, not built | Why not |
|---|---|
| The worker doubles the limit, as for `Run` functions | An exit then isolates up to half of the backlog. Telling the node which steps had exceeded the limit needs a new field in each SDK |
| Each success releases two waiting steps | A shard sees only its own successes, and the worker's queue reaches the shards one after another |

**Results** in the engine's tests, for 640 messages of 10 s of which one ends its worker. Each such message parked, and no other did.

| Its index, and its delay before the exit | Exits, before and after | Workflows that ran in isolation | The others have committed after |
|---|---|---|---|
| 0, at once | 9, 9 | 128, 128 | 1,273 s, 1,273 s |
| 130, 5 s | 13, 13 | 128, 64 | 1,303 s, 669 s |
| 400, at once | 9, 9 | 64, 64 | 693 s, 694 s |
| 639, 5 s | 13, 13 | 64, 64 | 727 s, 733 s |

**Cost.** If an attempt with a waiver ends the worker, the backlog loses the time of that attempt and of one restart, and a workflow then parks after four prompt losses instead of five.
A waiver starts a new activation, so a resident's `Run` function restarts once.

**The first fix** gave requests from workflows no waiver, because their timeouts end their wait. A timeout can be long, though: in an independent test of backlogs, 4,160 of 4,800 requests reached theirs of 2 minutes beside an idle worker.
That exception is gone, and all commit after 43 s.

## What is left

The 64 steps that run at a third kill still run one at a time: 640 s for steps of 10 s. They include any message that has ended the worker three times, so a waiver would need a further exit
in every search. A kill during the waivers leaves the whole backlog at 64. Calls get no waiver, nor does a message without a peer of its type on its shard.

**Tests.** `TestBacklogEndsSoonAfterTwoKills`, `TestBacklogOfRequestsEndsSoonAfterTwoKills` and `TestMessageThatEndsItsWorkerInLongBacklogParksAlone`. `TestBacklogEndsSoonAfterThreeKills` is expected to fail.
