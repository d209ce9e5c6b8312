# The promise check gains call options, automatic splits and the other SDKs, and loses two easings

[The check](promise-check-features.md) omitted features that users have, four mutants passed it, and two of its workloads had been reduced after failures.
The model that extended it also wrote the three fixes of backups below.

## New rules

| Rule | Planted violations | Mutant in real servers |
|---|---|---|
| A read-only call commits nothing, is refused if its step has changes, and has no unknown outcome | 6 | The refusal removed: 497 violations |
| `require_existing` runs no handler of an absent workflow, and finds one that exists, from its first step until a purge. An isolated node never reports an absence | 6 | The option ignored: 182 violations |
| A step has the metadata of one attempt of its call, or of the step behind its timer, message, request or reply. Effects have that of their step | 10 | Timers lose it: 47 violations |
| At `--split-bytes 1MiB`, no partition keeps over 2 MiB of values, and no split is undone | 2 | The threshold ignored: detected by the timeout |
| After a reboot with fast clocks, the time is ahead by exactly their error, and only until the correction | 7 | None |

The restricted calls are an additional loop on each key, so no earlier load is lower. Splits by load need 5 minutes, and are not checked here.

**TypeScript and Python.** Each has a client process and a worker that mirror those in Go, so all checks apply, with backups, restores and purges. The conformance workers could not
be reused: they store no record of a step. These clients return no activation number and no page token. TypeScript's times have no microseconds, and its sinks no deadline.
Both can report `resource_exhausted` as an unknown outcome, which the check permits only for them. The two runs took 69 s together on 4 cores of a loaded machine.
After the corrections below, both passed 3 times of 3.

## The four mutants

The random load reaches their cases rarely or never, so `TestFixedSchedules/RareCasesOfWorkflows` forces them in 2 s. Each was built into real servers, and failed its own subtest.

| Mutant | Case |
|---|---|
| `feed-delivers-purged-changes` | A key is put and purged inside the handler of the preceding delivery, so the next one precedes the erasure |
| `expired-request-leaves-inbox` | A request times out behind a step of 1.2 s. The mutant's receiver then answered no call for 30 s |
| `failed-request-commits` | A worker without an SDK returns an error together with a state and an item |
| `history-page-skips-record` | Pages of 1 to 3 records in both directions |

## The easings

**Reboots with clocks that are an hour ahead and count as synchronized** run again. Without any exemption, one round had 16 violations, in four checks of time.
They are the README's known issue, and the comparisons of times across the correction. `TestFastClocksAtRebootMoveNoTime` subtracts exactly that hour, and expects only the
forward jump and the delays that span it to fail. Its round of 39,547 operations had 8 such violations, and no other. The bug stays: a fix needs a wait after every power loss.

**The clusters that exceed memory have a feed backlog again,** with about 700 MB on each node and the same timeouts. The repairs that had timed out passed. `LifecycleWithStorage` did not:

| Servers | Result | Cause |
|---|---|---|
| Unchanged, twice | No backup in 4 minutes | [It read the backlog, and waited for the pauses of copies](bugs/backup-read-feed-backlog.md) |
| With those fixes, twice | No backup in 4 minutes; no call on a workflow for 30 s | [It lost its log within a round](bugs/backup-lost-its-log-within-a-round.md); see the last row |
| With all three, beside a whole CI run | No backup in 4 minutes | Jobs took 159 and 107 s, mostly for comparisons after outages. Each command has 30 s and waits for a job of its own, so none saw its job end |
| With all three | No call on a workflow for 30 s. Jobs had taken about 36, 129 and 36 s | The workflow committed 20 to 25 steps a second throughout, nearly all of them stored messages. That is the known issue `TestCallBehindMessageBacklogEndsWithin30Seconds` |

**So `LifecycleWithStorage` passed in none of 6 runs.** No limit was changed. All had 4 cores, most of them shared with another cluster, at load averages of 100 to 280. It has not run on idle cores.
Two observations were not followed up. A split stages the whole backlog, which took 59 s once, and each fault starts that again. Purges keep an erasure passing over the backlog, which may be why commits took 40 to 70 ms.

## The long checks

| Check | Rounds | Operations | Result |
|---|---|---|---|
| `StorageOn3Nodes`, `StorageOn5Nodes`, with the backlog | 4 | 319,152 | Passed |
| `RecoveriesOn3Nodes` | 9 | 153,066 | Passed |
| `Clocks` | 2 | 54,461 | One violation, which was the check's: see below |
| `TestPromisesHoldOnBusyNodes`, all three, on 4 cores instead of 6 | 3 | 636,822 | Passed |
| `TestTableGrowsUnderFaults`, with 48 faults | | 219,525 | Passed |
| `TestSizeSplitsAllButOneLargeKey` | | | Passed |

The storage runs preceded the new rules. The other 15 combined clusters, among them the long form of `AutomaticSplits`, did not run. Neither did the 18 single scenarios,
the long form for the SDKs, `TestPauses` and `TestLoadSplitsSaturatedPartition`.

## Wrong guesses

- `not_found` arrived 83 ms after a workflow's first step, which looked like a stale read. It was the stored first result of a repeated request ID. The rule now uses an operation's first attempt.
- A restored table lacked a workflow, and the check waited for it. The backup had begun with the round, and a slow Python worker had not created it. A restored workflow that is absent and has no stored step now counts as idle, and the record's checks decide.
